package feedshift.log.seats;

import feedshift.runtime.ForwardingLoop;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;

/** One replica's use of a loop. Once it is stopped, none of its tasks, timers or replies runs. */
public final class StoppableLoop extends ForwardingLoop {
  private boolean isStopped;

  public StoppableLoop(Loop thread) {
    super(thread);
  }

  /** Call on the loop. */
  public void stop() {
    isStopped = true;
  }

  @Override
  protected Runnable wrap(Runnable task) {
    return () -> {
      if (!isStopped) {
        task.run();
      }
    };
  }

  @Override
  protected <R> Reply<R> wrap(Reply<R> reply) {
    return new Reply<>() {
      @Override
      public void answered(R answer) {
        if (!isStopped) {
          reply.answered(answer);
        }
      }

      @Override
      public void refused(Refused refusal) {
        if (!isStopped) {
          reply.refused(refusal);
        }
      }

      @Override
      public void arriving() {
        if (!isStopped) {
          reply.arriving();
        }
      }
    };
  }
}
