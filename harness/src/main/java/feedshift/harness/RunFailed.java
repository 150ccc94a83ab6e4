package feedshift.harness;

/** The run cannot go on. The message is for the person who started it. */
final class RunFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  RunFailed(String message) {
    super(message);
  }

  RunFailed(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
