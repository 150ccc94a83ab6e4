package feedshift.host.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import feedshift.core.api.StoreApi;
import feedshift.core.config.ClusterVersion;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramingTest {
  @Test
  void framesSurviveAnySplitOfTheStream() {
    Random random = new Random(1);
    Outbox outbox = new Outbox();
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(16))];
      random.nextBytes(body);
      sent.add(body);
      outbox.add(body, body.length);
    }
    FrameReader reader = new FrameReader();
    reader.trustPeer();
    List<byte[]> received = new ArrayList<>();
    outbox.drainTo(buffer -> {
      while (buffer.isReadable()) {
        ByteBuf piece = buffer.readSlice(Math.min(buffer.readableBytes(), 1 + random.nextInt(9)));
        for (byte[] frame = reader.next(piece); frame != null; frame = reader.next(piece)) {
          received.add(frame);
        }
      }
      buffer.release();
    });
    assertThat(received).containsExactlyElementsOf(sent);
  }

  @Test
  void aLargeAnswerIsCopiedOnceOnItsWayOut() {
    var gathered =
        new StoreApi.Gathered(
            new long[400],
            Collections.nCopies(200, new byte[32 << 10]),
            new long[9],
            new long[9],
            new long[0]);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteWriter first = Frames.detach(Frames.answer(1, StoreApi.GATHER, gathered));
    long before = threads.getCurrentThreadAllocatedBytes();
    ByteWriter second = Frames.detach(Frames.answer(2, StoreApi.GATHER, gathered));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(second.size() * 5L / 4);
    assertThat(new ByteReader(first.array()).getVarLong()).isEqualTo(1);
  }

  @Test
  void lengthsBeyondTheLimitAreRefusedBeforeAnyAllocation() {
    assertThatThrownBy(() ->
            new FrameReader().next(Unpooled.buffer().writeIntLE(FrameReader.HANDSHAKE_BYTES + 1)))
        .isInstanceOf(DamagedData.class);
    for (int length : new int[] {Frames.MAX_BYTES + 1, Integer.MAX_VALUE, -1}) {
      FrameReader reader = new FrameReader();
      reader.trustPeer();
      assertThatThrownBy(() -> reader.next(Unpooled.buffer().writeIntLE(length)))
          .isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void aNewerProtocolIsRefusedByItsVersion() {
    byte[] challenge = Handshake.challenge(new Handshake.Challenge(new byte[16])).toArray();
    Bytes.setInt(challenge, Integer.BYTES, 99);
    assertThatThrownBy(() -> Handshake.readChallenge(new ByteReader(challenge)))
        .hasMessage("protocol versions 99 and " + ClusterVersion.NEWEST.number() + " do not mix");
  }

  @Test
  void aProofHoldsOnlyUnchangedAndForItsOwnChallenge() {
    Handshake handshake = new Handshake("secret", ClusterVersion.NEWEST);
    var challenge = handshake.newChallenge();
    var caller = new Handshake.Caller(1, 0, 2, 3, "", handshake.newNonce());
    byte[] hello = handshake.hello(challenge, caller).toArray();
    assertThat(handshake.checkHello(challenge, 2, new ByteReader(hello)).caller().from())
        .isEqualTo(1);

    var later = handshake.newChallenge();
    assertThatThrownBy(() -> handshake.checkHello(later, 2, new ByteReader(hello)))
        .isInstanceOf(DamagedData.class);
    for (int bit = 0; bit < hello.length * 8; bit++) {
      byte[] changed = hello.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> handshake.checkHello(challenge, 2, new ByteReader(changed)))
          .isInstanceOf(DamagedData.class);
    }
    var proven = new Handshake.Proven(caller, ClusterVersion.NEWEST);
    byte[] forged =
        new Handshake("guess", ClusterVersion.NEWEST).welcome(challenge, proven).toArray();
    assertThatThrownBy(() -> handshake.checkVerdict(challenge, caller, new ByteReader(forged)))
        .isInstanceOf(DamagedData.class);
  }
}
