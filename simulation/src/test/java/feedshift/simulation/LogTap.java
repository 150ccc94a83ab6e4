package feedshift.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Hands each thread's log lines to the run on that thread. */
public final class LogTap extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final ThreadLocal<Consumer<ILoggingEvent>> LISTENER =
      new InheritableThreadLocal<>();

  static {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    LogTap tap = new LogTap();
    tap.setContext(context);
    tap.start();
    context.getLogger("ROOT").setLevel(Level.OFF);
    context.getLogger("feedshift").setLevel(Level.INFO);
    context.getLogger("feedshift").addAppender(tap);
  }

  private LogTap() {}

  public static void listen(Consumer<ILoggingEvent> listener) {
    LISTENER.set(listener);
  }

  @Override
  protected void append(ILoggingEvent event) {
    LISTENER.get().accept(event);
  }
}
