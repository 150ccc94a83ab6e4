package feedshift.host.tls;

import feedshift.core.config.ClusterFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and keys as text. */
public final class Pem {
  /** One file often has both a certificate and its key. */
  private static final Pattern OTHER_BLOCK =
      Pattern.compile("(?s)-----BEGIN ([A-Z ]*(KEY|PARAMETERS))-----.*?-----END \\1-----\\s*");

  private Pem() {}

  /** The first certificate in the text. */
  public static X509Certificate certificate(String text) {
    return certificates(text).getFirst();
  }

  /** The text's certificates written anew, without any key or note that stood beside them. */
  public static String onlyCertificates(String text) {
    StringBuilder all = new StringBuilder();
    try {
      for (X509Certificate each : certificates(text)) {
        all.append(encode("CERTIFICATE", each.getEncoded()));
      }
    } catch (CertificateException | IOException e) {
      throw new IllegalStateException(e);
    }
    return all.toString();
  }

  /** Every certificate in the text, which must have at least one. */
  public static List<X509Certificate> certificates(String text) {
    try {
      List<X509Certificate> all =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(stream(OTHER_BLOCK.matcher(text).replaceAll("")))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (all.isEmpty()) {
        throw new CertificateException("no certificate");
      }
      return all;
    } catch (CertificateException e) {
      throw new ClusterFile.Invalid("the cluster file has a certificate that cannot be read");
    }
  }

  /** The first key in the text, in PKCS #8 or in OpenSSL's older forms. */
  static PrivateKey privateKey(String text, String algorithm)
      throws IOException, GeneralSecurityException {
    try (PEMParser blocks = new PEMParser(new StringReader(text))) {
      for (Object block = blocks.readObject(); block != null; block = blocks.readObject()) {
        Object content = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (content instanceof PrivateKeyInfo key) {
          return KeyFactory.getInstance(algorithm)
              .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
        }
      }
      throw new IOException("no private key");
    }
  }

  static boolean isKeyOf(String text, X509Certificate certificate) {
    try {
      PrivateKey key = privateKey(text, certificate.getPublicKey().getAlgorithm());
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

  static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII));
  }

  static String encode(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
