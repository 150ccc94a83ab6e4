package feedshift.host.tls;

import feedshift.core.config.ClusterFile;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;

/**
 * Runs one handshake in memory. No list of checks can foresee every key, name and purpose that the
 * two ends refuse, and open connections would hide such a certificate until the next restart.
 */
final class TrialHandshake {
  private TrialHandshake() {}

  /** Throws {@link ClusterFile.Invalid}, with the cause after {@code trouble}, if it fails. */
  static void require(SslHandler caller, SslHandler server, String trouble) {
    EmbeddedChannel near = new EmbeddedChannel(caller);
    EmbeddedChannel far = new EmbeddedChannel(server);
    try {
      while (!near.outboundMessages().isEmpty()) {
        deliver(near, far);
        deliver(far, near);
      }
    } catch (DecoderException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new ClusterFile.Invalid(trouble + " (" + cause.getMessage() + ")");
    } finally {
      near.finishAndReleaseAll();
      far.finishAndReleaseAll();
    }
  }

  private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }
}
