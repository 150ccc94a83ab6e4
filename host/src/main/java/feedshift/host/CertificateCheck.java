package feedshift.host;

import feedshift.core.ClusterConfig.Tls;
import feedshift.core.ClusterFile;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CertificateParsingException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/**
 * Finds the mistakes in a certificate that a TLS library accepts, and that would then fail every
 * new connection.
 *
 * @param field the certificate's name in the cluster file
 */
public record CertificateCheck(String field, Tls tls) {
  /** Throws {@link ClusterFile.Invalid} unless it is valid now, and has its key and its issuer. */
  void requireUsable() {
    X509Certificate own = Pem.certificate(tls.certificate());
    Instant start = own.getNotBefore().toInstant();
    Instant end = endOf(own);
    Instant now = Instant.now();
    require(
        !now.isAfter(end), "the certificate ended at " + end + "; " + Authority.howToRenew(tls));
    require(!now.isBefore(start), "the certificate starts only at " + start + "; check the clock");
    require(hasKeyOf(own), "the key does not belong to the certificate");
    require(
        pathToAuthority().isPresent(),
        "the certificate was not issued by the authority, or one that issued it has ended");
  }

  /** When the certificate ends, or an intermediate that it needs. No node starts with it then. */
  public Instant chainEnd() {
    return pathToAuthority()
        .map(path -> path.getCertPath().getCertificates().stream().map(X509Certificate.class::cast))
        .orElseGet(() -> Pem.certificates(tls.certificate()).stream())
        .map(CertificateCheck::endOf)
        .reduce(endOf(Pem.certificate(tls.certificate())), CertificateCheck::earlier);
  }

  /** The same, or when its root ends if that is sooner. Java ignores that, but most apps do not. */
  Instant firstEnd() {
    return pathToAuthority().stream()
        .map(path -> endOf(path.getTrustAnchor().getTrustedCert()))
        .reduce(chainEnd(), CertificateCheck::earlier);
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static Instant earlier(Instant one, Instant other) {
    return one.isBefore(other) ? one : other;
  }

  /** A node presents its certificate both as a server and as a client. */
  void requireFitForMembers() {
    try {
      List<String> purposes = Pem.certificate(tls.certificate()).getExtendedKeyUsage();
      require(
          purposes == null
              || (purposes.contains(KeyPurposeId.id_kp_serverAuth.getId())
                  && purposes.contains(KeyPurposeId.id_kp_clientAuth.getId())),
          "the certificate is not for use between nodes, which need serverAuth and clientAuth");
    } catch (CertificateParsingException e) {
      require(false, "the certificate's purposes cannot be read");
    }
  }

  private boolean hasKeyOf(X509Certificate certificate) {
    try {
      PrivateKey key = Pem.privateKey(tls.key(), certificate.getPublicKey().getAlgorithm());
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException | IOException e) {
      return false;
    }
  }

  private Optional<PKIXCertPathBuilderResult> pathToAuthority() {
    List<X509Certificate> chain = Pem.certificates(tls.certificate());
    X509CertSelector target = new X509CertSelector();
    target.setCertificate(chain.getFirst());
    try {
      PKIXBuilderParameters path =
          new PKIXBuilderParameters(
              Pem.certificates(tls.authority()).stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              target);
      path.setRevocationEnabled(false);
      path.addCertStore(
          CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
      return Optional.of(
          (PKIXCertPathBuilderResult) CertPathBuilder.getInstance("PKIX").build(path));
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ClusterFile.Invalid(field + " in the cluster file is unusable: " + otherwise);
    }
  }
}
