package feedshift.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
  @ParameterizedTest
  @CsvSource({
    "\"10.1.0.1\", 10.1.0.1",
    "[fd00:1::2], fd00:1::2",
    "feeds_east_2, feeds_east_2",
    "e1.example.test., e1.example.test",
    "münchen.example.test, xn--mnchen-3ya.example.test"
  })
  void aHostGetsItsPlainSpelling(String text, String plain) {
    assertThat(Hosts.parse(text)).isEqualTo(plain);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "10.1.1",
        "10.1.0.300",
        "010.1.0.1",
        "0.0.0.0",
        "::",
        "e1:7400",
        "[::1]:7400",
        "fe80::1%eth0",
        "http://e1",
        "a..b",
        "\"e1"
      })
  void anythingElseIsNamed(String text) {
    assertThatThrownBy(() -> Hosts.parse(text))
        .isInstanceOf(ClusterFile.Invalid.class)
        .hasMessageEndingWith("unlike " + text);
  }

  @Test
  void anyTextIsRefusedOrGivesAHostThatStaysAndFitsAUrl() {
    List<String> pieces =
        List.of("1", "0", "fd", "x", ".", ".", ":", "::", "[", "]", "\"", "-", "é", "%", "\0");
    Random random = new Random(47);
    int accepted = 0;
    for (int i = 0; i < 20_000; i++) {
      String text =
          random
              .ints(random.nextInt(9), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      String host;
      try {
        host = Hosts.parse(text);
      } catch (ClusterFile.Invalid e) {
        assertThat(e.getMessage()).matches("host must be [ -~]*");
        continue;
      }
      accepted++;
      String authority = (host.contains(":") ? "[" + host + "]" : host) + ":1";
      assertThat(Hosts.parse(host)).isEqualTo(host);
      assertThat(URI.create("http://" + authority)).hasAuthority(authority);
    }
    assertThat(accepted).isGreaterThan(1000);
  }
}
