package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterConfig.Tls;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.PrivateFiles;
import feedshift.host.tls.Authority;
import feedshift.host.tls.CertificateCheck;
import feedshift.host.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The certificates in a cluster file, and the authority's key that lies beside it. */
public final class Certificates {
  private Certificates() {}

  public static Path keyFile(Path clusterFile) {
    return Path.of(clusterFile + ".authority-key");
  }

  /** Makes an authority, saves its key, and adds whichever certificates the cluster needs. */
  public static ClusterConfig create(ClusterConfig config, Path clusterFile, boolean forMembers) {
    boolean forGateways = !config.httpsHosts().isEmpty();
    if (!forMembers && !forGateways) {
      return config;
    }
    Authority authority = Authority.create();
    ClusterConfig secured =
        config.withTls(
            forMembers ? authority.issueForMembers() : null,
            forGateways ? authority.issueForGateways(config.httpsHosts()) : null);
    ClusterFile.check(secured); // before the key of an earlier cluster is replaced
    PrivateFiles.replace(keyFile(clusterFile), authority.key());
    return secured;
  }

  /** New certificates and keys from the same authority, so that old and new ones work together. */
  public static ClusterConfig renew(ClusterConfig config, Path clusterFile) {
    Tls members = config.tls();
    return renewGateways(
        members == null
            ? config
            : config.withTls(
                authority(members, clusterFile).issueForMembers(), config.gatewayTls()),
        clusterFile);
  }

  /**
   * Issues the gateways' certificate for their present urls, unless the operator has brought one.
   */
  public static ClusterConfig renewGateways(ClusterConfig config, Path clusterFile) {
    Tls gateways = config.gatewayTls();
    return gateways == null || !Authority.isOwn(gateways) || config.httpsHosts().isEmpty()
        ? config
        : config.withTls(
            config.tls(), authority(gateways, clusterFile).issueForGateways(config.httpsHosts()));
  }

  /** Why a gateway could not start with its certificate for apps. */
  public static Optional<String> troubleOf(Node node, ClusterConfig config) {
    return Optional.ofNullable(config.gatewayTls())
        .filter(tls ->
            node.servesHttps()
                && new CertificateCheck("gateway_tls", tls).chainEnd().isBefore(Instant.now()))
        .map(tls -> "the certificate for apps has ended; " + Authority.howToRenew(tls));
  }

  /** Makes this process accept the gateways' authorities, and no other. */
  static void trust(@Nullable String authority) {
    if (authority == null) {
      return;
    }
    try {
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(anchors(authority));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      HttpsURLConnection.setDefaultSSLSocketFactory(context.getSocketFactory());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  static KeyStore anchors(String authority) throws GeneralSecurityException, IOException {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    for (X509Certificate root : Pem.certificates(authority)) {
      anchors.setCertificateEntry("root-" + anchors.size(), root);
    }
    return anchors;
  }

  private static Authority authority(Tls issued, Path clusterFile) {
    try {
      return new Authority(issued.authority(), Files.readString(keyFile(clusterFile)));
    } catch (IOException e) {
      throw Failure.usage(
          "issuing a certificate needs " + keyFile(clusterFile) + ", which deploy wrote");
    }
  }
}
