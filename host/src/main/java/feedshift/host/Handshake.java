package feedshift.host;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The three frames that open a connection, in which both ends prove that they know the cluster's
 * secret. The caller proves it first, so a stranger gets nothing to test guesses against.
 */
final class Handshake {
  static final int VERSION = 1;
  private static final int MAGIC = 0x68736466;
  private static final int NONCE_BYTES = 16;
  private static final String HMAC = "HmacSHA256";
  private static final Codec<Challenge> CHALLENGE = Codec.of(Challenge.class);
  private static final Codec<Hello> HELLO = Codec.of(Hello.class);
  private static final Codec<Caller> CALLER = Codec.of(Caller.class);
  private static final Codec<Verdict> VERDICT = Codec.of(Verdict.class);

  record Challenge(byte[] nonce) {}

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

  static ByteWriter challenge(Challenge challenge) {
    return frame(CHALLENGE, challenge);
  }

  static Challenge readChallenge(ByteReader in) {
    return read(CHALLENGE, in);
  }

  ByteWriter hello(Challenge challenge, Caller caller) {
    return frame(HELLO, new Hello(caller, proof(Side.CALLER, challenge, caller)));
  }

  /** The proven caller. Throws {@link DamagedData} with the objection otherwise. */
  Caller checkHello(Challenge challenge, int self, ByteReader in) {
    Hello hello = read(HELLO, in);
    checkProof(hello.proof(), Side.CALLER, challenge, hello.caller());
    if (hello.caller().to() != self) {
      throw new DamagedData(
          "the address of node " + hello.caller().to() + " leads to node " + self);
    }
    return hello.caller();
  }

  ByteWriter welcome(Challenge challenge, Caller caller) {
    return frame(VERDICT, new Verdict("", proof(Side.SERVER, challenge, caller)));
  }

  static ByteWriter objection(String text) {
    return frame(VERDICT, new Verdict(text, new byte[0]));
  }

  void checkVerdict(Challenge challenge, Caller caller, ByteReader in) {
    Verdict verdict = read(VERDICT, in);
    if (!verdict.objection().isEmpty()) {
      throw new DamagedData(verdict.objection().replaceAll("\\P{Print}", "?"));
    }
    checkProof(verdict.proof(), Side.SERVER, challenge, caller);
  }

  private void checkProof(byte[] given, Side side, Challenge challenge, Caller caller) {
    if (!MessageDigest.isEqual(given, proof(side, challenge, caller))) {
      throw new DamagedData("the two ends have different cluster secrets");
    }
  }

  private byte[] proof(Side side, Challenge challenge, Caller caller) {
    ByteWriter signed =
        new ByteWriter().putByte(side.ordinal()).putInt(VERSION).putSized(challenge.nonce());
    CALLER.write(caller, signed);
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(key);
      return mac.doFinal(signed.toArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> ByteWriter frame(Codec<T> codec, T message) {
    ByteWriter out = new ByteWriter().putInt(MAGIC).putInt(VERSION);
    codec.write(message, out);
    return out;
  }

  private static <T> T read(Codec<T> codec, ByteReader in) {
    if (in.getInt() != MAGIC) {
      throw new DamagedData("the other end is not a Feedshift node");
    }
    int version = in.getInt();
    if (version != VERSION) {
      throw new DamagedData("protocol versions " + version + " and " + VERSION + " do not mix");
    }
    return codec.read(in);
  }
}
