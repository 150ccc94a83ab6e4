package feedshift.host.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import feedshift.core.config.ArchiveConfig;
import feedshift.runtime.archive.ObjectStore.Source;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What erasure needs of a bucket, against a stand-in with one object, whose tag is its content. */
class S3ErasureTest {
  private record Upload(Headers headers, String content) {
    boolean hasCondition() {
      return headers.containsKey("If-None-Match") || headers.containsKey("If-Match");
    }
  }

  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);
  private final S3Store store;
  private volatile String object = "";
  private volatile boolean takesConditions = true;
  private volatile int statusOfVersions = 403;

  /** The code of a 400 that each upload with a condition gets, if any. */
  private volatile String refusal = "";

  S3ErasureTest() throws IOException {
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    store = new S3Store(new ArchiveConfig(64, null, endpoint, "r", "b", "a", "s"), Runnable::run);
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void anUploadThatLandsLateUndoesNoLaterOne() {
    List.of("whole", "erased", "erased-more").forEach(this::put);

    uploads.subList(0, 2).forEach(this::land);

    assertThat(object).isEqualTo("erased-more");
  }

  @Test
  void aServiceThatTakesNoConditionsStillGetsUploads() {
    takesConditions = false;

    List.of("whole", "erased").forEach(this::put);

    assertThat(object).isEqualTo("erased");
  }

  @Test
  void versionsThatCannotBeListedMayExist() {
    put("whole");

    assertThat(store.hasOldVersions("folder")).isTrue();
  }

  @Test
  void aPassingRefusalCostsNoUploadItsCondition() {
    refusal = "RequestTimeout";

    assertThatThrownBy(() -> put("whole")).hasMessageContaining("400 RequestTimeout");

    assertThat(uploads).allMatch(Upload::hasCondition);
  }

  @Test
  void aServiceMayRefuseConditionsWithA400() {
    refusal = "UnsupportedHeader";

    put("whole");

    assertThat(object).isEqualTo("whole");
  }

  @Test
  void aServiceThatCannotListVersionsHasNoneThoughItNamesThem() {
    statusOfVersions = 501;

    put("whole");

    assertThat(store.hasOldVersions("folder")).isFalse();
  }

  @Test
  void onlyTheFirstOfTwoCreationsCounts() {
    for (String content : List.of("first", "second")) {
      store.putIfAbsent("k", Source.of(content.getBytes(UTF_8)), content.length());
    }

    assertThat(object).isEqualTo("first");
    assertThat(uploads).allMatch(Upload::hasCondition);
  }

  private void put(String content) {
    byte[] bytes = content.getBytes(UTF_8);
    store.putInOrder(
        "k",
        (from, into, at, length) -> System.arraycopy(bytes, (int) from, into, at, length),
        bytes.length);
  }

  private int land(Upload upload) {
    String expected =
        upload.headers.containsKey("If-None-Match") ? "" : upload.headers.getFirst("If-Match");
    if (expected != null && !(takesConditions && expected.equals(object))) {
      return takesConditions ? 412 : 501;
    }
    object = upload.content;
    return 200;
  }

  private void answer(HttpExchange exchange) throws IOException {
    int status = 200;
    String body = "";
    if (exchange.getRequestMethod().equals("PUT")) {
      uploads.add(
          new Upload(
              exchange.getRequestHeaders(),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
      exchange.getResponseHeaders().add("x-amz-version-id", "v" + uploads.size());
      if (!refusal.isEmpty() && uploads.getLast().hasCondition()) {
        status = 400;
        body = "<Error><Code>" + refusal + "</Code></Error>";
      } else {
        status = land(uploads.getLast());
      }
    } else if (exchange.getRequestURI().toString().contains("versions")) {
      status = statusOfVersions;
    } else if (object.isEmpty()) {
      status = 404;
      body = "<Error><Code>NoSuchKey</Code></Error>";
    } else {
      body = object;
      exchange.getResponseHeaders().add("ETag", object);
    }
    exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
