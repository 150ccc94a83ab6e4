package feedshift.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.gateway.AdminRelay;
import feedshift.gateway.Gateway;
import feedshift.gateway.Request;
import feedshift.gateway.Response;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Carries requests to a gateway over the simulated network, in the place of sockets. */
public final class Http {
  static final Method<Call, Reply> METHOD = Method.of(100, "http", Call.class, Reply.class);
  static final Reply NO_ANSWER = new Reply(0, List.of(), new byte[0]);

  /** A request. Its body, if any, is lines of JSON. */
  public record Call(
      String method, String uri, String token, @Nullable String session, byte[] body) {
    private @Nullable String header(String name) {
      return switch (name) {
        case "authorization" -> "Bearer " + token;
        case "content-type" -> "application/x-ndjson";
        case "feedshift-session" -> session;
        default -> null;
      };
    }
  }

  /** A response, with its headers' names and values in turn. */
  public record Reply(int status, List<String> headers, byte[] body) {
    Map<String, String> headerMap() {
      Map<String, String> byName = new HashMap<>();
      for (int i = 0; i < headers.size(); i += 2) {
        byName.put(headers.get(i), headers.get(i + 1));
      }
      return byName;
    }

    boolean isUnknown() {
      return status == 0 || status == 429 || status == 503;
    }

    JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    String text() {
      return new String(body, UTF_8);
    }
  }

  private Http() {}

  static void serve(Host host, Loop loop, Gateway gateway) {
    AdminRelay.serve(host, loop, gateway);
    host.serve(
        METHOD,
        (_, call) -> {
          CompletableFuture<Reply> reply = new CompletableFuture<>();
          Request request =
              new Request(call.method(), call.uri(), call::header, call.body(), "simulation");
          loop.execute(() ->
              gateway.handle(
                  request,
                  response -> {
                    List<String> headers = new ArrayList<>();
                    response
                        .headers()
                        .forEach((name, value) -> Collections.addAll(headers, name, value));
                    byte[] body = new byte[response.body().remaining()];
                    response.body().get(body);
                    if (response.stream() == null) {
                      reply.complete(new Reply(response.status(), headers, body));
                    } else {
                      Response.Stream stream = response.stream();
                      var _ = reply.thenRun(stream::close);
                      pull(stream, headers, new ByteArrayOutputStream(), reply);
                    }
                  }));
          return reply;
        });
  }

  /** Reads a streamed body to its end. To an HTTP client, one that breaks off is no answer. */
  private static void pull(
      Response.Stream stream,
      List<String> headers,
      ByteArrayOutputStream body,
      CompletableFuture<Reply> reply) {
    stream.next(
        chunk -> {
          if (chunk.length == 0) {
            reply.complete(new Reply(200, headers, body.toByteArray()));
          } else {
            body.writeBytes(chunk);
            pull(stream, headers, body, reply);
          }
        },
        () -> reply.complete(NO_ANSWER));
  }
}
