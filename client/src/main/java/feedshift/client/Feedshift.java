package feedshift.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cluster, as an app reaches it. Thread-safe: make one and keep it. */
public final class Feedshift {
  private static final Pattern SENDABLE = Pattern.compile("[!-~]{0,16000}");

  private final Transport transport;

  private Feedshift(Transport transport) {
    this.transport = transport;
  }

  /** Begins a client for the gateways of the nearest data center, with the cluster's app token. */
  public static Builder builder(List<URI> gateways, String token) {
    return new Builder(gateways, token);
  }

  /** A new session, such as one user's visit. */
  public Session session() {
    return resume("");
  }

  /** Goes on with a session whose {@link Session#token} the app has kept. */
  public Session resume(String token) {
    return new Session(transport, held(token));
  }

  private static HeldToken held(String token) {
    // A cookie can hold anything, and the gateway must be the one to judge it.
    return HeldToken.parse(SENDABLE.matcher(token).matches() ? token : "damaged");
  }

  /** The stream of all saved events. It needs a client with a read or admin token. */
  public EventStream stream() {
    return new EventStream(transport, Map.of());
  }

  /** Starts a batcher, which has a thread of its own until it is closed. */
  public Batcher batcher() {
    return Batcher.start(transport);
  }

  /**
   * Tells this client's batchers that it was this user whose read got status 409, so that their
   * later tokens no longer report that loss. A read through this client does that by itself if it
   * has a viewer, or is of the user's own home feed.
   *
   * @param lossReport that read's {@link RefusedException#lossReport}, from any process
   */
  public void noteLossHeard(long user, String lossReport) {
    String[] parts = lossReport.split(" ", 2);
    transport.refused().name(held(parts[0]), user, parts.length > 1 ? parts[1] : null);
  }

  /** The settings of a client. */
  public static final class Builder {
    private final List<URI> gateways;
    private final String token;
    private List<URI> fallbacks = List.of();
    private Duration attemptTimeout = Duration.ofSeconds(10);
    private Duration retryFor = Duration.ofSeconds(60);
    private @Nullable HttpClient http;

    private Builder(List<URI> gateways, String token) {
      if (gateways.isEmpty()) {
        throw new IllegalArgumentException("name at least one gateway");
      }
      // The JDK would refuse such a header later, with the token in its message.
      if (!token.matches("[!-~]+")) {
        throw new IllegalArgumentException(
            "a token is printable ASCII, without spaces or a line end");
      }
      this.gateways = checked(gateways);
      this.token = token;
    }

    /** The other data center's gateways, used only while the nearest ones fail. */
    public Builder fallbacks(List<URI> fallbacks) {
      this.fallbacks = checked(fallbacks);
      return this;
    }

    /** How long one gateway may take to answer; 10 seconds by default. */
    public Builder attemptTimeout(Duration attemptTimeout) {
      this.attemptTimeout = attemptTimeout;
      return this;
    }

    /**
     * How long a call goes on retrying; 60 seconds by default. Each gateway gets at least one try.
     */
    public Builder retryFor(Duration retryFor) {
      this.retryFor = retryFor;
      return this;
    }

    /**
     * An HTTP client of the app's own, such as one that trusts the cluster's certificate authority.
     */
    public Builder httpClient(HttpClient http) {
      this.http = http;
      return this;
    }

    public Feedshift build() {
      HttpClient client =
          http != null
              ? http
              : HttpClient.newBuilder().connectTimeout(Duration.ofSeconds(2)).build();
      return new Feedshift(
          new Transport(
              client, new Gateways(gateways, fallbacks), token, attemptTimeout, retryFor));
    }

    private static List<URI> checked(List<URI> urls) {
      for (URI url : urls) {
        if (url.getHost() == null
            || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
          throw new IllegalArgumentException(url + " is not a URL like http://host:8400");
        }
      }
      return List.copyOf(urls);
    }
  }
}
