package feedshift.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the control nodes have told a gateway of the tokens that their files have lost by hand
 * edits. It takes two of them to end a token, since one node's file may be a stray copy.
 */
final class DroppedTokens {
  private static final int NEEDED = 2;

  private record Report(long generation, List<String> fingerprints) {}

  private final Map<Integer, Report> reports = new HashMap<>();

  void heard(int node, long generation, List<String> fingerprints) {
    reports.put(node, new Report(generation, fingerprints));
  }

  /** The fingerprints of the file's tokens that are out. */
  List<String> outOf(ClusterConfig file) {
    return Token.acceptedBy(file).stream()
        .filter(token -> votesAgainst(token, file) >= NEEDED)
        .map(Token::fingerprint)
        .toList();
  }

  /** Whether no token of the file is in doubt: none has one vote and too few against that. */
  boolean settles(ClusterConfig file) {
    return reports.size() > NEEDED
        || Token.acceptedBy(file).stream()
            .mapToLong(token -> votesAgainst(token, file))
            .allMatch(votes -> votes == 0 || votes >= NEEDED);
  }

  /** A file of a higher generation may bring a token back. */
  private long votesAgainst(Token token, ClusterConfig file) {
    String fingerprint = token.fingerprint();
    return reports.values().stream()
        .filter(report -> report.generation() >= file.generation())
        .filter(report -> report.fingerprints().contains(fingerprint))
        .count();
  }
}
