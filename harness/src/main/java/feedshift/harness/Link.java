package feedshift.harness;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** JSON messages between two load machines that have each proved they know the admin token. */
final class Link implements AutoCloseable {
  private static final int HANDSHAKE_MS = 10_000;
  private static final int PROOF_BYTES = 32;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  Link(Socket socket, String token, boolean listening) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(HANDSHAKE_MS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    byte[] challenge = new byte[PROOF_BYTES];
    new SecureRandom().nextBytes(challenge);
    byte[] theirProof = swap(proof(token, listening, swap(challenge)));
    if (!MessageDigest.isEqual(theirProof, proof(token, !listening, challenge))) {
      throw new RunFailed(socket.getRemoteSocketAddress() + " has another admin token");
    }
    socket.setSoTimeout(0);
  }

  void send(Object message) {
    try {
      byte[] bytes = Json.MAPPER.writeValueAsBytes(message);
      out.writeInt(bytes.length);
      out.write(bytes);
      out.flush();
    } catch (IOException e) {
      throw lost(e);
    }
  }

  <T> T receive(Class<T> type) {
    try {
      return Json.MAPPER.readValue(
          in.readNBytes(Math.clamp(in.readInt(), 0, MAX_MESSAGE_BYTES)), type);
    } catch (IOException e) {
      throw lost(e);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw lost(e);
    }
  }

  private RunFailed lost(IOException cause) {
    return new RunFailed("lost the load machine at " + socket.getRemoteSocketAddress(), cause);
  }

  private byte[] swap(byte[] mine) throws IOException {
    out.write(mine);
    out.flush();
    return in.readNBytes(PROOF_BYTES);
  }

  /** Each side signs its role too, so that a proof cannot be reflected. */
  private static byte[] proof(String token, boolean listening, byte[] challenge) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
      mac.update((byte) (listening ? 1 : 0));
      return mac.doFinal(challenge);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
