package feedshift.host.tls;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Tls;
import feedshift.core.config.ClusterFile;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A process's TLS, on BoringSSL. New certificates apply to new connections, and leave open ones
 * alone.
 */
public final class Encryption {
  private static final String TLS_1_3 = "TLSv1.3";

  private record Contexts(
      ClusterConfig config,
      @Nullable SslContext caller,
      @Nullable SslContext server,
      @Nullable SslContext http) {}

  private volatile Contexts contexts;

  /** An unusable certificate for gateways keeps only a process that serves HTTPS from starting. */
  public Encryption(ClusterConfig config, boolean servesHttps) {
    contexts = contexts(config);
    if (config.tls() != null) {
      new CertificateCheck("tls", config.tls()).requireUsable();
    }
    if (config.gatewayTls() != null && servesHttps) {
      new CertificateCheck("gateway_tls", config.gatewayTls()).requireUsable();
    }
  }

  /**
   * Switches to a file's certificates, unless they are unusable or {@code accept} throws. One that
   * is already in use is not checked again, so that its end blocks no other change.
   */
  public void follow(ClusterConfig next, Runnable accept) {
    ClusterConfig current = contexts.config();
    boolean samePeers = Objects.equals(next.tls(), current.tls());
    boolean sameGateways = Objects.equals(next.gatewayTls(), current.gatewayTls());
    Contexts fresh = samePeers && sameGateways ? contexts : contexts(next);
    if (!samePeers && next.tls() != null) {
      requireFitForMembers(next.tls(), fresh);
    }
    if (!sameGateways && next.gatewayTls() != null) {
      requireFitForApps(next.gatewayTls(), fresh);
    }
    accept.run();
    contexts = fresh;
  }

  private static void requireFitForMembers(Tls tls, Contexts contexts) {
    CertificateCheck check = new CertificateCheck("tls", tls);
    check.requireUsable();
    TrialHandshake.require(
        handler(contexts.caller()),
        handler(contexts.server()),
        check.unusable(
            "the certificate is not for use between nodes, which need serverAuth, clientAuth and an RSA, P-256 or P-384 key"));
  }

  private static void requireFitForApps(Tls tls, Contexts contexts) {
    CertificateCheck check = new CertificateCheck("gateway_tls", tls);
    check.requireUsableForApps();
    SslContext app =
        build(
            "gateway_tls",
            () ->
                SslContextBuilder.forClient()
                    .trustManager(Pem.stream(tls.authority()))
                    .sslProvider(SslProvider.JDK));
    for (String host : contexts.config().httpsHosts()) {
      TrialHandshake.require(
          app.newHandler(ByteBufAllocator.DEFAULT, host, -1),
          handler(contexts.http()),
          check.unusable("no app could connect to " + host));
    }
  }

  private static SslHandler handler(@Nullable SslContext context) {
    return Objects.requireNonNull(context).newHandler(ByteBufAllocator.DEFAULT);
  }

  public void secureCaller(Channel channel) {
    securePeer(channel, contexts.caller());
  }

  public void secureServer(Channel channel) {
    securePeer(channel, contexts.server());
  }

  public void secureHttp(Channel channel) {
    channel
        .pipeline()
        .addFirst(Objects.requireNonNull(contexts.http()).newHandler(channel.alloc()));
  }

  public void register(PrometheusRegistry metrics) {
    GaugeWithCallback.builder()
        .name("feedshift_certificate_expiry_seconds")
        .help("When the first of the certificates ends, as Unix time")
        .callback(out ->
            Stream.concat(
                    Stream.ofNullable(contexts.config().tls())
                        .map(tls -> new CertificateCheck("tls", tls)),
                    Stream.ofNullable(contexts.config().gatewayTls())
                        .map(tls -> new CertificateCheck("gateway_tls", tls)))
                .mapToLong(check -> check.firstEnd().getEpochSecond())
                .min()
                .ifPresent(end -> out.call((double) end)))
        .register(metrics);
  }

  private static void securePeer(Channel channel, @Nullable SslContext context) {
    if (context != null) {
      channel.pipeline().addFirst(context.newHandler(channel.alloc()), new CloseAtOnce());
    }
  }

  private static Contexts contexts(ClusterConfig config) {
    Tls peers = config.tls();
    Tls gateway = config.gatewayTls();
    return new Contexts(
        config,
        peers == null
            ? null
            : build(
                "tls",
                () ->
                    SslContextBuilder.forClient()
                        .sslProvider(SslProvider.OPENSSL)
                        .keyManager(Pem.stream(peers.certificate()), Pem.stream(peers.key()))
                        .trustManager(Pem.stream(peers.authority()))
                        // Members share a certificate. Which one has answered is for Handshake to
                        // check.
                        .endpointIdentificationAlgorithm(null)
                        .protocols(TLS_1_3)),
        peers == null
            ? null
            : build(
                "tls",
                () ->
                    server(peers)
                        .trustManager(Pem.stream(peers.authority()))
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(TLS_1_3)),
        gateway == null
            ? null
            : build("gateway_tls", () -> server(gateway).protocols(TLS_1_3, "TLSv1.2")));
  }

  private static SslContextBuilder server(Tls tls) {
    InputStream certificate = Pem.stream(tls.certificate());
    return SslContextBuilder.forServer(certificate, Pem.stream(tls.key()))
        .sslProvider(SslProvider.OPENSSL);
  }

  private static SslContext build(String field, Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ClusterFile.Invalid(field + " in the cluster file is unusable: " + e.getMessage());
    }
  }

  /**
   * Skips TLS's farewell, which would keep a connection to a frozen peer open and readable for
   * seconds. A frame that is cut short is never acted on anyway.
   */
  private static final class CloseAtOnce extends ChannelOutboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      Objects.requireNonNullElse(context.pipeline().context(SslHandler.class), context)
          .close(promise);
    }
  }
}
