package feedshift.host.tls;

import feedshift.core.config.ClusterConfig.Tls;
import feedshift.core.config.ClusterFile;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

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
    if (now.isBefore(start)) {
      throw new ClusterFile.NotYetValid(
          unusable("the certificate starts only at " + start + "; check the clock"));
    }
    require(Pem.isKeyOf(tls.key(), own), "the key does not belong to the certificate");
    require(
        pathToAuthority().isPresent(),
        "the certificate was not issued by the authority, or one that issued it has ended");
  }

  /**
   * Also checks the served intermediates that are in the authority, as an app that trusts the root
   * does. Only for a swap: at a start there is no better certificate to keep.
   */
  void requireUsableForApps() {
    requireUsable();
    Instant now = Instant.now();
    for (X509Certificate each : servedAndNeeded()) {
      String name = "the intermediate " + each.getSubjectX500Principal();
      Instant start = each.getNotBefore().toInstant();
      require(!now.isAfter(endOf(each)), name + " ended at " + endOf(each));
      require(!now.isBefore(start), name + " starts only at " + start);
    }
  }

  /**
   * When the certificate ends, or an intermediate below the authority. No gateway starts with it
   * then.
   */
  public Instant chainEnd() {
    return earliestEnd(
        pathToAuthority()
            .map(path ->
                path.getCertPath().getCertificates().stream()
                    .map(X509Certificate.class::cast)
                    .toList())
            .orElseGet(() -> Pem.certificates(tls.certificate())));
  }

  /** The same, or when its root ends if that is sooner. Java ignores that, but most apps do not. */
  Instant firstEnd() {
    return earliestEnd(needed());
  }

  private List<X509Certificate> servedAndNeeded() {
    List<X509Certificate> served = Pem.certificates(tls.certificate());
    return needed().stream().filter(each -> served.contains(each) && !isRoot(each)).toList();
  }

  /**
   * The certificate and its issuers. PKIX stops at the first that is in the authority, which may be
   * a bundle that leads on to a root.
   */
  private List<X509Certificate> needed() {
    List<X509Certificate> served = Pem.certificates(tls.certificate());
    Optional<PKIXCertPathBuilderResult> path = pathToAuthority();
    if (path.isEmpty()) {
      return served;
    }
    LinkedHashSet<X509Certificate> needed = new LinkedHashSet<>(served.subList(0, 1));
    path.get().getCertPath().getCertificates().forEach(each -> needed.add((X509Certificate) each));
    List<X509Certificate> bundle = Pem.certificates(tls.authority());
    for (int size = 0; size < needed.size() && !isRoot(needed.getLast()); ) {
      size = needed.size();
      X509Certificate last = needed.getLast();
      // Of an intermediate that was issued twice, apps see the copy that is served.
      bestIssuer(last, bundle)
          .map(known -> isRoot(known) ? known : bestIssuer(last, served).orElse(known))
          .ifPresent(needed::add);
    }
    return List.copyOf(needed);
  }

  private static Optional<X509Certificate> bestIssuer(
      X509Certificate of, List<X509Certificate> among) {
    return among.stream()
        .filter(each -> hasIssued(each, of))
        .max(Comparator.comparing(CertificateCheck::isRoot).thenComparing(CertificateCheck::endOf));
  }

  private static boolean isRoot(X509Certificate certificate) {
    return hasIssued(certificate, certificate);
  }

  private static boolean hasIssued(X509Certificate issuer, X509Certificate certificate) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private Instant earliestEnd(List<X509Certificate> issuers) {
    return issuers.stream()
        .map(CertificateCheck::endOf)
        .reduce(endOf(Pem.certificate(tls.certificate())), CertificateCheck::earlier);
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static Instant earlier(Instant one, Instant other) {
    return one.isBefore(other) ? one : other;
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
      throw new ClusterFile.Invalid(unusable(otherwise));
    }
  }

  String unusable(String why) {
    return field + " in the cluster file is unusable: " + why;
  }
}
