package feedshift.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Connection connection =
      new Connection(null, channel) {
        @Override
        protected void onHandshakeFrame(ByteReader frame) {}

        @Override
        protected void onFrame(ByteReader frame) {}

        @Override
        protected void onHeard() {}

        @Override
        protected void onBroken(Throwable cause) {}
      };

  /** Its owner hears of the end a moment later, and must take no call for overload meanwhile. */
  @Test
  void oneThatHasJustClosedIsNotBackedUp() {
    connection.establish();
    var _ = channel.close();

    assertThat(connection.isBackedUp()).isFalse();
  }

  @Test
  void oneWhoseSocketTakesNothingIsBackedUp() {
    connection.establish();
    assertThat(connection.isBackedUp()).isFalse();
    var _ = channel.write(Unpooled.wrappedBuffer(new byte[Connection.BACKLOG_BYTES + 1]));

    assertThat(connection.isBackedUp()).isTrue();
  }
}
