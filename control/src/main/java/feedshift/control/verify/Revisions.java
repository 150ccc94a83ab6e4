package feedshift.control.verify;

import feedshift.core.api.ControlApi.CopyReport;
import feedshift.core.api.ControlApi.Revision;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Compares digests of which some may follow an earlier release's rules. Those say nothing in the
 * buckets of a {@link Revision}. All other buckets count for every copy, and all buckets for the
 * current ones.
 */
final class Revisions {
  private final int[] revised;
  private final List<CopyReport> current;
  private final List<CopyReport> all;

  Revisions(Collection<CopyReport> reports) {
    this(reports, false);
  }

  /** A strict one excuses nothing, once the digests {@linkplain #haveOneForm have one form}. */
  Revisions(Collection<CopyReport> reports, boolean isStrict) {
    all = List.copyOf(reports);
    current =
        isStrict && haveOneForm(all) ? all : all.stream().filter(Revisions::isCurrent).toList();
    revised =
        all.stream()
            .map(CopyReport::revision)
            .filter(Objects::nonNull)
            .flatMapToInt(revision -> IntStream.of(revision.buckets()))
            .distinct()
            .filter(bucket -> all.stream().allMatch(report -> bucket < report.digest().length))
            .toArray();
  }

  static boolean isCurrent(CopyReport report) {
    return report.revision() != null && report.revision().isCurrent();
  }

  /** False while a node of an earlier release takes part, which may hash equal rows otherwise. */
  static boolean haveOneForm(Collection<CopyReport> reports) {
    return reports.stream().allMatch(report -> report.revision() != null);
  }

  /** The buckets in which a sum of all the digests means nothing. */
  IntStream unsureBuckets() {
    return current.size() == all.size() ? IntStream.empty() : IntStream.of(revised);
  }

  boolean agree(CopyReport one, CopyReport other) {
    return Arrays.equals(digestOf(one), digestOf(other));
  }

  /**
   * One of a shard's digests, with the current copies' numbers where its own say nothing. If those
   * copies differ there, it keeps its own, so that it never lends its vote to a wrong one.
   */
  long[] digestOf(CopyReport report) {
    long[] model = (current.isEmpty() ? all : current).getFirst().digest();
    long[] digest = report.digest().clone();
    if (current.stream()
        .allMatch(each -> IntStream.of(revised).allMatch(at -> each.digest()[at] == model[at]))) {
      IntStream.of(revised).forEach(bucket -> digest[bucket] = model[bucket]);
    }
    return digest;
  }
}
