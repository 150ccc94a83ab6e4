package feedshift.cli;

/** Ends a command with one line on standard error, and an exit code. */
final class Failure extends RuntimeException {
  static final int FAILED = 1;
  static final int USAGE = 2;
  static final int UNREACHABLE = 3;
  static final int SHARD_FAILED = 4;

  private final int exitCode;

  Failure(int exitCode, String message) {
    super(message, null, false, false);
    this.exitCode = exitCode;
  }

  static Failure usage(String message) {
    return new Failure(USAGE, message);
  }

  static Failure failed(String message) {
    return new Failure(FAILED, message);
  }

  int exitCode() {
    return exitCode;
  }
}
