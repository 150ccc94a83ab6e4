package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** One gateway, and the headers to call it with. */
record Gateway(HttpClient client, URI url, Map<String, String> headers) {
  static final String JSON = "application/json";
  static final String NDJSON = "application/x-ndjson";

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static OpenApi openApi;

  Gateway(URI url, Map<String, String> headers) {
    this(HTTP, url, headers);
  }

  Gateway with(String header, String value) {
    Map<String, String> more = new TreeMap<>(headers);
    more.put(header, value);
    return new Gateway(client, url, more);
  }

  Gateway withToken(String token) {
    return with("Authorization", "Bearer " + token);
  }

  Gateway withSession(String session) {
    return with("Feedshift-Session", session);
  }

  Gateway anonymous() {
    return new Gateway(client, url, Map.of());
  }

  Answer get(String path) {
    return sendOnce("GET", path, BodyPublishers.noBody());
  }

  /** Reads as an app must, again after a 503. */
  Answer read(String path) {
    return settle(() -> get(path));
  }

  Answer post(String path, String json) {
    return with("Content-Type", JSON).sendOnce("POST", path, BodyPublishers.ofString(json));
  }

  /** Posts a body that is known to be new or invalid, so that the answer's counts are exact. */
  Answer write(String contentType, byte[] body) {
    return with("Content-Type", contentType)
        .sendOnce("POST", "/v1/events", BodyPublishers.ofByteArray(body));
  }

  Answer write(Object json) {
    return post("/v1/events", json.toString());
  }

  /** Writes as an app must, until the outcome is known. */
  Answer save(List<? extends JsonNode> events) {
    Answer answer = settle(() -> write(events));
    assertThat(answer.ok().path("saved").asInt() + answer.ok().path("duplicates").asInt())
        .isEqualTo(events.size());
    return answer;
  }

  Answer sendOnce(String method, String path, BodyPublisher body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, body)
            .timeout(Duration.ofMinutes(1));
    headers.forEach(request::header);
    try {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      Answer answer = new Answer(response.statusCode(), response.headers(), response.body());
      if (openApi == null) {
        HttpRequest fetch = HttpRequest.newBuilder(url.resolve("/openapi.json")).build();
        openApi =
            new OpenApi(
                Events.json(client.send(fetch, HttpResponse.BodyHandlers.ofString()).body()));
      }
      openApi.check(method, path, answer);
      return answer;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(method + " " + url + path + " got no answer", e);
    }
  }

  static Answer settle(Supplier<Answer> call) {
    List<Answer> answers = new ArrayList<>();
    eventually(() -> {
      answers.add(call.get());
      assertThat(answers.getLast().status()).as(answers.getLast().body()).isNotIn(429, 503);
    });
    return answers.getLast();
  }
}
