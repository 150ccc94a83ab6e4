package feedshift.host.net;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of frames after the handshake. An empty one is a sign of life. The writers returned
 * belong to the thread, and are good until it encodes the next frame.
 */
public final class Frames {
  public static final int MAX_BYTES = 64 << 20;

  /** The call id of a request that wants no answer. */
  public static final long ONE_WAY = 0;

  private static final int KEPT_SCRATCH_BYTES = 1 << 20;
  private static final int MAX_DETAIL_CHARS = 4096;
  private static final Codec<Refusal> REFUSAL = Codec.of(Refusal.class);
  private static final FastThreadLocal<ByteWriter> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected ByteWriter initialValue() {
          return new ByteWriter(4096);
        }
      };

  private record Refusal(Refused.Reason reason, int leader, String detail) {}

  private Frames() {}

  public static ByteWriter signOfLife() {
    return scratch();
  }

  public static <Q> ByteWriter request(long callId, Method<Q, ?> method, Q request) {
    ByteWriter out = scratch().putVarLong(callId).putVarLong(method.id());
    method.request().write(request, out);
    return out;
  }

  public static <R> ByteWriter answer(long callId, Method<?, R> method, R answer) {
    return answer(callId, method, answer, scratch());
  }

  /** A frame of its own, which shares the answer's large arrays. */
  public static <R> ByteWriter bulkAnswer(long callId, Method<?, R> method, R answer) {
    ByteWriter out = answer(callId, method, answer, ByteWriter.borrowing());
    return out.equals(SCRATCH.get()) ? detach(out) : out;
  }

  private static <R> ByteWriter answer(long callId, Method<?, R> method, R answer, ByteWriter out) {
    method.answer().write(answer, out.putVarLong(callId).putByte(0));
    return out.length() > MAX_BYTES ? refusal(callId, tooLarge(method)) : out;
  }

  public static ByteWriter refusal(long callId, Refused refusal) {
    ByteWriter out = scratch().putVarLong(callId).putByte(1);
    String detail = String.valueOf(refusal.getMessage());
    detail = detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS));
    REFUSAL.write(new Refusal(refusal.reason(), refusal.leader(), detail), out);
    return out;
  }

  /** Reads what follows an outcome's call id: the refusal, or null if the answer comes next. */
  public static @Nullable Refused readRefusal(ByteReader in) {
    if (in.getByte() == 0) {
      return null;
    }
    Refusal refusal = REFUSAL.read(in);
    return new Refused(refusal.reason(), refusal.detail(), refusal.leader());
  }

  /** The frame, for another thread or a later turn. A large writer is never used again anyway. */
  public static ByteWriter detach(ByteWriter frame) {
    if (frame.array().length > KEPT_SCRATCH_BYTES) {
      SCRATCH.remove();
      return frame;
    }
    return new ByteWriter(frame.size()).put(frame.array(), 0, frame.size());
  }

  public static Refused tooLarge(Method<?, ?> method) {
    return new Refused(Refused.Reason.FAILED, "a " + method.name() + " message exceeds 64 MiB");
  }

  private static ByteWriter scratch() {
    if (SCRATCH.get().array().length > KEPT_SCRATCH_BYTES) {
      SCRATCH.remove();
    }
    return SCRATCH.get().clear();
  }
}
