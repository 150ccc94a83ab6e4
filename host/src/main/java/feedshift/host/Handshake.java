package feedshift.host;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The three frames that open a connection, in which both ends prove that they know the cluster's
 * secret. The caller proves it first, so a stranger gets nothing to test guesses against.
 *
 * <p>They also agree on a version of the protocol. Release 0.1.0 accepts only frames that are
 * marked as version 1, so the server's frames keep that mark, and the server offers its own version
 * at the end of its nonce, where the proofs cover it. The caller's frame has the chosen version.
 */
final class Handshake {
  static final int VERSION = 2;

  /** That of release 0.1.0, which is spoken only between the data centers. */
  static final int FIRST_VERSION = 1;

  static final String OLD_RELEASE =
      "release 0.1.0 works with later ones only from the other data center";

  private static final int MAGIC = 0x68736466;
  private static final int NONCE_BYTES = 16;
  private static final String HMAC = "HmacSHA256";
  private static final Codec<Challenge> CHALLENGE = Codec.of(Challenge.class);
  private static final Codec<Hello> HELLO = Codec.of(Hello.class);
  private static final Codec<Caller> CALLER = Codec.of(Caller.class);
  private static final Codec<Verdict> VERDICT = Codec.of(Verdict.class);

  record Challenge(byte[] nonce) {
    /** The newest version that both the server and this process speak. */
    int commonVersion() {
      return nonce.length > NONCE_BYTES
          ? Math.clamp(nonce[NONCE_BYTES] & 0xff, FIRST_VERSION, VERSION)
          : FIRST_VERSION;
    }
  }

  /** A caller who knows the secret, and the version that it has chosen. */
  record Proven(Caller caller, int version) {}

  /**
   * Who calls whom. {@code loop} is the same for all connections that one loop ever makes. {@code
   * place} is the caller's {@link Transport#placeOf}, by its own cluster file.
   */
  record Caller(int from, long place, int to, long loop, String shape, byte[] nonce) {}

  private record Hello(Caller caller, byte[] proof) {}

  private record Verdict(String objection, byte[] proof) {}

  private enum Side {
    CALLER,
    SERVER
  }

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;

  Handshake(String secret) {
    key = new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), HMAC);
  }

  long newLoopId() {
    return random.nextLong();
  }

  byte[] newNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  Challenge newChallenge() {
    byte[] nonce = Arrays.copyOf(newNonce(), NONCE_BYTES + 1);
    nonce[NONCE_BYTES] = VERSION;
    return new Challenge(nonce);
  }

  static ByteWriter challenge(Challenge challenge) {
    return frame(FIRST_VERSION, CHALLENGE, challenge);
  }

  static Challenge readChallenge(ByteReader in) {
    readVersion(in);
    return CHALLENGE.read(in);
  }

  ByteWriter hello(Challenge challenge, Caller caller, int version) {
    return frame(
        version,
        HELLO,
        new Hello(caller, proof(Side.CALLER, challenge, new Proven(caller, version))));
  }

  /** Throws {@link DamagedData} with the objection, unless the caller is proven. */
  Proven checkHello(Challenge challenge, int self, ByteReader in) {
    int version = readVersion(in);
    Hello hello = HELLO.read(in);
    Proven proven = new Proven(hello.caller(), version);
    checkProof(hello.proof(), Side.CALLER, challenge, proven);
    if (hello.caller().to() != self) {
      throw new DamagedData(
          "the address of node " + hello.caller().to() + " leads to node " + self);
    }
    return proven;
  }

  ByteWriter welcome(Challenge challenge, Proven caller) {
    return frame(FIRST_VERSION, VERDICT, new Verdict("", proof(Side.SERVER, challenge, caller)));
  }

  static ByteWriter objection(String text) {
    return frame(FIRST_VERSION, VERDICT, new Verdict(text, new byte[0]));
  }

  void checkVerdict(Challenge challenge, Proven caller, ByteReader in) {
    readVersion(in);
    Verdict verdict = VERDICT.read(in);
    if (!verdict.objection().isEmpty()) {
      throw new DamagedData(verdict.objection().replaceAll("\\P{Print}", "?"));
    }
    checkProof(verdict.proof(), Side.SERVER, challenge, caller);
  }

  private void checkProof(byte[] given, Side side, Challenge challenge, Proven caller) {
    if (!MessageDigest.isEqual(given, proof(side, challenge, caller))) {
      throw new DamagedData("the two ends have different cluster secrets");
    }
  }

  private byte[] proof(Side side, Challenge challenge, Proven proven) {
    ByteWriter signed =
        new ByteWriter()
            .putByte(side.ordinal())
            .putInt(proven.version())
            .putSized(challenge.nonce());
    CALLER.write(proven.caller(), signed);
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(key);
      return mac.doFinal(signed.toArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> ByteWriter frame(int version, Codec<T> codec, T message) {
    ByteWriter out = new ByteWriter().putInt(MAGIC).putInt(version);
    codec.write(message, out);
    return out;
  }

  private static int readVersion(ByteReader in) {
    if (in.getInt() != MAGIC) {
      throw new DamagedData("the other end is not a Feedshift node");
    }
    int version = in.getInt();
    if (version < FIRST_VERSION || version > VERSION) {
      throw new DamagedData("protocol versions " + version + " and " + VERSION + " do not mix");
    }
    return version;
  }
}
