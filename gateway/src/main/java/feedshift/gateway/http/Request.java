package feedshift.gateway.http;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request, apart from its transport.
 *
 * @param headers gives a header's value by its lower-case name, or null
 * @param client who sent it, for the audit trail
 * @param isAbandoned whether the client has closed its side of the connection by now
 * @param heldNanos how long it is known to have been on its way: since its head came, or since the
 *     connection was opened if it is the first on that
 */
public record Request(
    String method,
    String uri,
    Function<String, @Nullable String> headers,
    byte[] body,
    String client,
    BooleanSupplier isAbandoned,
    long heldNanos) {
  public static final int MAX_BODY_BYTES = 8 * 1024 * 1024;

  public static final String SESSION_HEADER = "Feedshift-Session";

  /** A request that has no connection of its own. */
  public Request(
      String method,
      String uri,
      Function<String, @Nullable String> headers,
      byte[] body,
      String client) {
    this(method, uri, headers, body, client, () -> false, 0);
  }

  public @Nullable String header(String name) {
    return headers.apply(name);
  }

  /** The Unix time by the app's own clock, or {@link Long#MAX_VALUE} if it does not say. */
  public long appMillis() {
    String told = header("feedshift-time");
    long millis = told == null ? Long.MAX_VALUE : Decimals.parse(told);
    if (millis == Decimals.INVALID) {
      throw Problem.invalid("Feedshift-Time", "must be an integer of Unix milliseconds");
    }
    return millis;
  }

  public Request withBody(byte[] body, long heldNanos) {
    return new Request(method, uri, headers, body, client, isAbandoned, heldNanos);
  }
}
