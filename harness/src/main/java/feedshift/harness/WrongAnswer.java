package feedshift.harness;

/** An answer that breaks a promise of the API. */
final class WrongAnswer extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String rule;

  WrongAnswer(String rule, String detail) {
    super(detail, null, false, false);
    this.rule = rule;
  }

  String rule() {
    return rule;
  }
}
