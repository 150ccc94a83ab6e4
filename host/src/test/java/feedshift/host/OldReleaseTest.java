package feedshift.host;

import static feedshift.host.TestCluster.ECHO;
import static feedshift.host.TestCluster.GATEWAY;
import static feedshift.host.TestCluster.PATIENCE;
import static feedshift.host.TestCluster.ROW;
import static feedshift.host.TestCluster.WEST;
import static feedshift.host.TestCluster.call;
import static feedshift.host.TestCluster.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.ClusterConfig;
import feedshift.host.TestCluster.Blob;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real host meets release 0.1.0, whose side of the protocol is written out here byte by byte. */
class OldReleaseTest {
  private static final int MAGIC = 0x68736466;
  private static final Method<Blob, Blob> SHARED = Method.of(24, "shared", Blob.class, Blob.class);

  /** Blob number 5 in version 1, where a record has no length. */
  private static final byte[] FIVE = {10, 0};

  private TestCluster cluster;
  private RealHost gateway;
  private Socket socket;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    cluster.nodes.replaceAll(OldReleaseTest::withoutRelay);
    gateway = cluster.start(GATEWAY);
    gateway.serve(SHARED, (_, blob) -> CompletableFuture.completedFuture(blob));
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
    assertThat(cluster.crashes).isEmpty();
  }

  @Test
  void anOldCallerAbroadIsAnsweredOnlyForUnchangedCalls() throws Exception {
    assertThat(greetAs(WEST)).isEmpty();

    send(new ByteWriter().putVarLong(7).putVarLong(SHARED.id()).put(FIVE, 0, 2));
    assertThat(receive().array()).containsExactly(7, 0, 10, 0);

    send(new ByteWriter().putVarLong(8).putVarLong(ECHO.id()).put(FIVE, 0, 2));
    assertThat(receive().array()).startsWith(8, 1, Refused.Reason.NOT_READY.ordinal());
  }

  @ParameterizedTest
  @ValueSource(ints = {ROW, Transport.TOOL})
  void anOldNeighbourOrToolIsTurnedAway(int caller) throws Exception {
    assertThat(greetAs(caller)).isEqualTo(Handshake.OLD_RELEASE);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void anOldServerAbroadGetsOnlyUnchangedCalls() throws Exception {
    Loop loop = gateway.newLoop("test");
    ServerSocket listener = listenAs(WEST);
    var changed = call(loop, WEST, ECHO, new Blob(5), PATIENCE);
    var shared = call(loop, WEST, SHARED, new Blob(5), PATIENCE);
    byte[] nonce = challenge(listener);

    ByteReader hello = receiveHandshake();
    ByteWriter caller =
        new ByteWriter().put(hello.array(), hello.position(), hello.remaining() - 33);
    hello.skip(caller.size());
    assertThat(hello.getSized()).isEqualTo(proof(0, nonce, caller));
    send(handshake().putSized(new byte[0]).putSized(proof(1, nonce, caller)));

    assertThat(receive().array()).containsExactly(2, SHARED.id(), 10, 0);
    send(new ByteWriter().putVarLong(2).putByte(0).put(FIVE, 0, 2));
    assertThat(shared.join().number()).isEqualTo(5);
    assertThat(refusal(changed)).hasMessageContaining("0.1.0");
    assertThat(refusal(call(loop, WEST, ECHO, new Blob(5), PATIENCE)))
        .hasMessageContaining("0.1.0");
  }

  @Test
  void anOldServerNextDoorGetsNothing() throws Exception {
    ServerSocket listener = listenAs(ROW);
    var outcome = call(gateway.newLoop("test"), ROW, SHARED, new Blob(5), PATIENCE);
    challenge(listener);

    assertThat(refusal(outcome)).hasMessageContaining(Handshake.OLD_RELEASE);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  /** Returns the server's objection. */
  private String greetAs(int node) throws Exception {
    use(new Socket(InetAddress.getLoopbackAddress(), cluster.nodes.get(GATEWAY).port()));
    byte[] nonce = receiveHandshake().getSized();
    long place =
        node < 0 ? 0 : ((long) "127.0.0.1".hashCode() << 32) | cluster.nodes.get(node).port();
    ByteWriter caller =
        new ByteWriter()
            .putSignedVarLong(node)
            .putVarLong(place)
            .putSignedVarLong(GATEWAY)
            .putVarLong(1)
            .putSized("partitions 1, shards 1, row_copies 3".getBytes(UTF_8))
            .putSized(new byte[16]);
    send(handshake().put(caller.array(), 0, caller.size()).putSized(proof(0, nonce, caller)));
    ByteReader verdict = receiveHandshake();
    String objection = new String(verdict.getSized(), UTF_8);
    assertThat(verdict.getSized())
        .isEqualTo(objection.isEmpty() ? proof(1, nonce, caller) : new byte[0]);
    return objection;
  }

  private ServerSocket listenAs(int node) throws IOException {
    return cluster.closeLater(
        new ServerSocket(cluster.nodes.get(node).port(), 1, InetAddress.getLoopbackAddress()));
  }

  private byte[] challenge(ServerSocket listener) throws IOException {
    use(listener.accept());
    byte[] nonce = new byte[16];
    send(handshake().putSized(nonce));
    return nonce;
  }

  private void use(Socket opened) throws IOException {
    socket = cluster.closeLater(opened);
    socket.setSoTimeout((int) PATIENCE.toMillis());
  }

  private byte[] proof(int side, byte[] nonce, ByteWriter caller) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(cluster.secret.getBytes(UTF_8), "HmacSHA256"));
    mac.update(new ByteWriter().putByte(side).putInt(1).putSized(nonce).toArray());
    return mac.doFinal(caller.toArray());
  }

  private static ByteWriter handshake() {
    return new ByteWriter().putInt(MAGIC).putInt(1);
  }

  private ByteReader receiveHandshake() throws IOException {
    ByteReader in = receive();
    assertThat(in.getInt()).isEqualTo(MAGIC);
    assertThat(in.getInt()).isEqualTo(1);
    return in;
  }

  private void send(ByteWriter body) throws IOException {
    socket
        .getOutputStream()
        .write(new ByteWriter().putInt(body.size()).put(body.array(), 0, body.size()).toArray());
  }

  /** The next frame that is not a sign of life. */
  private ByteReader receive() throws IOException {
    int length = Bytes.getInt(socket.getInputStream().readNBytes(Integer.BYTES), 0);
    return length == 0 ? receive() : new ByteReader(socket.getInputStream().readNBytes(length));
  }

  private static ClusterConfig.Node withoutRelay(ClusterConfig.Node node) {
    return new ClusterConfig.Node(
        node.name(),
        node.dc(),
        node.roles(),
        node.host(),
        node.port(),
        0,
        null,
        node.dataDir(),
        2,
        64,
        0);
  }
}
