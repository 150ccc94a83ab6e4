package feedshift.host.net;

import feedshift.core.config.ClusterVersion;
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
 * <p>The server offers its newest version of the protocol at the end of its nonce, where the proofs
 * cover it. The caller's frame has the version of the connection, which is the newest that both
 * have. Versions are {@link ClusterVersion}s.
 */
public final class Handshake {
  /** The server's frames have this mark, so that every release can read an objection. */
  private static final int SERVER_MARK = 1;

  private static final int MAGIC = 0x68736466;
  private static final int NONCE_BYTES = 16;
  private static final String HMAC = "HmacSHA256";
  private static final Codec<Challenge> CHALLENGE = Codec.of(Challenge.class);
  private static final Codec<Hello> HELLO = Codec.of(Hello.class);
  private static final Codec<Caller> CALLER = Codec.of(Caller.class);
  private static final Codec<Verdict> VERDICT = Codec.of(Verdict.class);

  public record Challenge(byte[] nonce) {}

  /**
   * Who calls whom. {@code loop} is the same for all connections that one loop ever makes. {@code
   * machine} is the caller's {@link Transport#ownMachine}.
   */
  public record Caller(int from, long machine, int to, long loop, String shape, byte[] nonce) {}

  /** A caller that knows the secret, and the version of its connection. */
  public record Proven(Caller caller, ClusterVersion version) {}

  private record Hello(Caller caller, byte[] proof) {}

  private record Verdict(String objection, byte[] proof) {}

  private enum Side {
    CALLER,
    SERVER
  }

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;
  private final ClusterVersion newest;

  Handshake(String secret, ClusterVersion newest) {
    this.newest = newest;
    key = new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), HMAC);
  }

  public long newLoopId() {
    return random.nextLong();
  }

  public byte[] newNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  public Challenge newChallenge() {
    byte[] nonce = Arrays.copyOf(newNonce(), NONCE_BYTES + 1);
    nonce[NONCE_BYTES] = (byte) newest.number();
    return new Challenge(nonce);
  }

  public static ByteWriter challenge(Challenge challenge) {
    return frame(SERVER_MARK, CHALLENGE, challenge);
  }

  public static Challenge readChallenge(ByteReader in) {
    readMark(in, SERVER_MARK, SERVER_MARK);
    return CHALLENGE.read(in);
  }

  /** The version of the connection to a server that has sent this. */
  public ClusterVersion versionFor(Challenge challenge) {
    byte[] nonce = challenge.nonce();
    int offered = nonce.length > NONCE_BYTES ? nonce[NONCE_BYTES] : 0;
    return ClusterVersion.of(Math.min(offered, newest.number()));
  }

  public ByteWriter hello(Challenge challenge, Caller caller) {
    Proven self = new Proven(caller, versionFor(challenge));
    return frame(
        self.version().number(), HELLO, new Hello(caller, proof(Side.CALLER, challenge, self)));
  }

  /** Throws {@link DamagedData} with the objection, unless the caller is proven. */
  public Proven checkHello(Challenge challenge, int self, ByteReader in) {
    int version = readMark(in, ClusterVersion.OLDEST.number(), newest.number());
    Hello hello = HELLO.read(in);
    Proven proven = new Proven(hello.caller(), ClusterVersion.of(version));
    checkProof(hello.proof(), Side.CALLER, challenge, proven);
    if (hello.caller().to() != self) {
      throw new DamagedData(
          "the address of node " + hello.caller().to() + " leads to node " + self);
    }
    return proven;
  }

  public ByteWriter welcome(Challenge challenge, Proven caller) {
    return frame(SERVER_MARK, VERDICT, new Verdict("", proof(Side.SERVER, challenge, caller)));
  }

  public static ByteWriter objection(String text) {
    return frame(SERVER_MARK, VERDICT, new Verdict(text, new byte[0]));
  }

  public void checkVerdict(Challenge challenge, Caller caller, ByteReader in) {
    readMark(in, SERVER_MARK, SERVER_MARK);
    Verdict verdict = VERDICT.read(in);
    if (!verdict.objection().isEmpty()) {
      throw new DamagedData(verdict.objection().replaceAll("\\P{Print}", "?"));
    }
    checkProof(verdict.proof(), Side.SERVER, challenge, new Proven(caller, versionFor(challenge)));
  }

  private void checkProof(byte[] given, Side side, Challenge challenge, Proven caller) {
    if (!MessageDigest.isEqual(given, proof(side, challenge, caller))) {
      throw new DamagedData("the two ends have different cluster secrets");
    }
  }

  private byte[] proof(Side side, Challenge challenge, Proven caller) {
    ByteWriter signed =
        new ByteWriter()
            .putByte(side.ordinal())
            .putInt(caller.version().number())
            .putSized(challenge.nonce());
    CALLER.write(caller.caller(), signed);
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

  private static int readMark(ByteReader in, int least, int most) {
    if (in.getInt() != MAGIC) {
      throw new DamagedData("the other end is not a Feedshift node");
    }
    int version = in.getInt();
    if (version < least || version > most) {
      throw new DamagedData(
          "protocol versions "
              + version
              + " and "
              + ClusterVersion.NEWEST.number()
              + " do not mix");
    }
    return version;
  }
}
