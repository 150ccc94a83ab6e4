package feedshift.host.tls;

import feedshift.core.config.ClusterConfig.Tls;
import feedshift.core.config.ClusterFile;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Its key stays with the operator, and no node needs it. */
public final class Authority {
  private static final X500Principal NAME = new X500Principal("CN=Feedshift cluster authority");
  private static final Duration OWN_LIFE = Duration.ofDays(30 * 365);

  /** The longest that every common client accepts from a private authority, less the backdating. */
  private static final Duration ISSUED_LIFE = Duration.ofDays(790);

  /** So that a machine whose clock is behind can still join. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private final String certificate;
  private final String key;

  /** Both as PEM text. Other authorities may stand beside its certificate, and are kept. */
  public Authority(String certificate, String key) {
    this.certificate = certificate;
    this.key = key;
  }

  public static Authority create() {
    try {
      KeyPair pair = newKeys();
      X509v3CertificateBuilder draft =
          draft(NAME, pair.getPublic(), pair.getPublic(), OWN_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, pair.getPrivate()), encode(pair.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Whether a cluster's authority issued it, and not one that the operator uses elsewhere. */
  public static boolean isOwn(Tls tls) {
    return Pem.certificate(tls.certificate()).getIssuerX500Principal().equals(NAME);
  }

  /** What to do about a certificate that has ended. */
  public static String howToRenew(Tls tls) {
    return isOwn(tls)
        ? "run feedshift tls renew"
        : "put a new one from its issuer in the cluster file";
  }

  public String certificate() {
    return certificate;
  }

  public String key() {
    return key;
  }

  /** What nodes and tools present to each other. */
  public Tls issueForMembers() {
    return issueForMembers(ISSUED_LIFE);
  }

  /** The same, for a given time from now. */
  public Tls issueForMembers(Duration life) {
    return issue(
        "CN=Feedshift member",
        life,
        List.of("member.feedshift.invalid"),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  /** What gateways present to apps, good for the given names and addresses. */
  public Tls issueForGateways(List<String> hosts) {
    // nginx matches no IP address, and only one name for all the servers of a group.
    List<String> names = Stream.concat(hosts.stream(), Stream.of("feedshift-gateway")).toList();
    return issue("CN=Feedshift gateway", ISSUED_LIFE, names, KeyPurposeId.id_kp_serverAuth);
  }

  private Tls issue(String subject, Duration life, List<String> hosts, KeyPurposeId... purposes) {
    GeneralName[] names =
        hosts.stream()
            .map(host ->
                new GeneralName(
                    IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
            .toArray(GeneralName[]::new);
    try {
      PublicKey own =
          Pem.certificates(certificate).stream()
              .filter(each -> Pem.isKeyOf(key, each))
              .findFirst()
              .orElseThrow(GeneralSecurityException::new)
              .getPublicKey();
      KeyPair pair = newKeys();
      X509v3CertificateBuilder draft =
          draft(new X500Principal(subject), pair.getPublic(), own, life)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      String issued = sign(draft, Pem.privateKey(key, "EC"));
      return new Tls(certificate, issued, encode(pair.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new ClusterFile.Invalid("the authority's key does not belong to this cluster file");
    }
  }

  @SuppressWarnings("JavaUtilDate")
  private static X509v3CertificateBuilder draft(
      X500Principal subject, PublicKey key, PublicKey issuerKey, Duration life)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            NAME,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(issuerKey));
  }

  private static String sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws OperatorCreationException, IOException {
    return Pem.encode(
        "CERTIFICATE",
        draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
  }

  private static String encode(PrivateKey key) throws IOException {
    return Pem.encode("PRIVATE KEY", key.getEncoded());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
