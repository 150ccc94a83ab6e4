package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

record Answer(int status, HttpHeaders headers, String body) {
  JsonNode json() {
    return JsonMapper.shared().readTree(body);
  }

  String header(String name) {
    return headers.firstValue(name).orElseThrow(() -> new AssertionError("no header " + name));
  }

  String session() {
    return header("Feedshift-Session");
  }

  Answer is(int expected) {
    assertThat(status).as("the status of %s", body).isEqualTo(expected);
    return this;
  }

  JsonNode ok() {
    return is(200).json();
  }

  /** The RFC 9457 document of an error. */
  JsonNode problem(int expected) {
    assertThat(is(expected).header("Content-Type")).startsWith("application/problem+json");
    assertThat(json().path("status").asInt()).isEqualTo(expected);
    assertThat(json().path("detail").asString()).isNotBlank();
    return json();
  }

  /** The ids of a page's entries. */
  List<Long> ids() {
    return ok().path("entries").valueStream().map(entry -> entry.path("id").asLong()).toList();
  }
}
