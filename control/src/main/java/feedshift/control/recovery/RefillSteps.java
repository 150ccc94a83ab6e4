package feedshift.control.recovery;

import feedshift.control.ledger.Origin;
import feedshift.control.ledger.PeerApi.HomeCut;
import feedshift.core.api.CutNotesApi;
import feedshift.core.api.CutNotesApi.Note;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the one cut in which a refilled side shows the events of its old logs, since this side's
 * own events would wait behind it. The steps are cuts that the other side had made before its loss,
 * so they keep its order.
 */
public final class RefillSteps {
  /** The two count as parted meanwhile, so no read waits for this. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final int MOST_UNDIVIDED_EVENTS = 512;

  private final Loop loop;
  private final Layout layout;
  private final Dc other;
  private final Supplier<@Nullable Origin> origin;

  public RefillSteps(Loop loop, Layout layout, Dc other, Supplier<@Nullable Origin> origin) {
    this.loop = loop;
    this.layout = layout;
    this.other = other;
    this.origin = origin;
  }

  /** Passes on the cuts that follow a known one, with the steps to a refill's cut among them. */
  public void insert(HomeCut known, List<HomeCut> cuts, Consumer<List<HomeCut>> then) {
    HomeCut before = known;
    for (HomeCut cut : cuts) {
      if (cut.events() - before.events() > MOST_UNDIVIDED_EVENTS && precedesCarryOver(before)) {
        new Inquiry(cuts, then).ask(new CutNotesApi.Span(before.events(), cuts.getLast().events()));
        return;
      }
      before = cut;
    }
    then.accept(cuts);
  }

  private boolean precedesCarryOver(HomeCut cut) {
    Origin known = origin.get();
    return known != null
        && known.refills().stream()
            .anyMatch(refill -> refill.dc() == other && new HomeCut(refill.kept()).holds(cut));
  }

  /** Asks every replica, since any one of them may have the only old log of its partition. */
  private final class Inquiry {
    private final List<HomeCut> cuts;
    private final Consumer<List<HomeCut>> then;
    private final Map<Note, BitSet> provenBy = new LinkedHashMap<>();
    private int awaited;

    Inquiry(List<HomeCut> cuts, Consumer<List<HomeCut>> then) {
      this.cuts = cuts;
      this.then = then;
    }

    void ask(CutNotesApi.Span span) {
      for (int partition = 0; partition < layout.partitions(); partition++) {
        var query = new CutNotesApi.ProvenQuery(partition, span);
        for (int node : layout.logReplicas(other, partition)) {
          awaited++;
          loop.call(
              node,
              CutNotesApi.PROVEN,
              query,
              TIMEOUT,
              notes -> heard(query.partition(), notes.cuts()),
              _ -> heard(query.partition(), List.of()));
        }
      }
    }

    private void heard(int partition, List<Note> notes) {
      notes.forEach(note -> provenBy.computeIfAbsent(note, _ -> new BitSet()).set(partition));
      if (--awaited > 0) {
        return;
      }
      List<HomeCut> all = new ArrayList<>(cuts);
      provenBy.forEach((note, partitions) -> {
        HomeCut step = new HomeCut(note.toArray());
        if (partitions.cardinality() == layout.partitions()
            && cuts.stream().allMatch(cut -> cut.holds(step) || step.holds(cut))) {
          all.add(step);
        }
      });
      all.sort(Comparator.comparingLong(HomeCut::events));
      then.accept(all);
    }
  }
}
