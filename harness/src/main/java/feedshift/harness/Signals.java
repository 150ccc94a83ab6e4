package feedshift.harness;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;

/** Sends signals through one shell, since Java can only end a process. */
public final class Signals implements AutoCloseable {
  private final Process shell;
  private final Writer commands;

  public Signals() {
    try {
      shell = new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException e) {
      throw new RunFailed("cannot start a shell to send signals", e);
    }
    commands = shell.outputWriter(StandardCharsets.US_ASCII);
  }

  /** Sends one such as STOP or CONT, unless the process has ended and its id may be another's. */
  public void send(String name, ProcessHandle process) {
    try {
      if (process.isAlive()) {
        commands.write("kill -" + name + " " + process.pid() + "\n");
        commands.flush();
      }
    } catch (IOException e) {
      throw new RunFailed("cannot send a signal", e);
    }
  }

  /** Returns once all signals have been sent. */
  @Override
  public void close() {
    try {
      commands.close();
    } catch (IOException e) {
      throw new RunFailed("cannot send a signal", e);
    }
    var _ = shell.onExit().join();
  }
}
