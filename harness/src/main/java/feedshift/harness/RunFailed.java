package feedshift.harness;

/** The run cannot go on. The message is for the person who started it. */
public final class RunFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RunFailed(String message) {
    super(message);
  }

  public RunFailed(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
