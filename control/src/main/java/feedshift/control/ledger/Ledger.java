package feedshift.control.ledger;

import feedshift.control.ledger.PeerApi.HomeCut;
import feedshift.core.api.Cut;
import feedshift.core.api.Eras;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the committed records add up to. Every replica keeps one. */
public final class Ledger {
  /** How many of the newest cuts are at hand. */
  public static final int WINDOW = 1024;

  private final Layout layout;
  private final Dc dc;
  private final Shard[] shards;
  private AuditTrail audit;
  private Probation probation;
  private int limitPercent;
  private final HomeHistory history = new HomeHistory();
  private final Cut[] recent = new Cut[WINDOW];
  private long firstKnown;
  private Cut newest;
  private long version;
  private long planVersion;
  private long soundCuts;
  private volatile @Nullable Origin origin;
  private volatile @Nullable Eras eras;
  private volatile @Nullable PeerEras peerEras;

  public Ledger(Layout layout, Dc dc, Checkpoint from) {
    this.layout = layout;
    this.dc = dc;
    shards = new Shard[from.shards().size()];
    restore(from);
  }

  /** Moves on to a later state of the same log. */
  public void restore(Checkpoint from) {
    Arrays.setAll(shards, from.shards()::get);
    audit = new AuditTrail(from.audit());
    from.history().forEach(history::add);
    newest = from.newest();
    firstKnown = newest.number();
    recent[(int) (firstKnown % WINDOW)] = newest;
    version = from.version();
    soundCuts = from.soundCuts();
    origin = from.origin();
    eras = from.eras();
    peerEras = from.peerEras();
    probation = Objects.requireNonNullElse(from.probation(), Probation.NONE);
    limitPercent = from.limitPercent() > 0 ? from.limitPercent() : 100;
    planVersion = from.shards().stream().mapToLong(Shard::version).max().orElse(0);
  }

  /** Applies a record, unless it was decided on some other state. */
  public void apply(Decision decision) {
    if (decision.version() != version + 1) {
      return;
    }
    version++;
    boolean hadMismatch = hasMismatch();
    for (Decision.Change change : decision.changes()) {
      shards[change.number()] = change.shard();
      planVersion = version;
    }
    audit.add(decision.commands());
    probation = Objects.requireNonNullElse(decision.probation(), probation);
    limitPercent = decision.limitPercent() > 0 ? decision.limitPercent() : limitPercent;
    if (decision.makesCut()) {
      long[] positions = newest.positions().clone();
      Arrays.setAll(positions, stream -> positions[stream] + decision.advance().get(stream));
      int[] epochs = Arrays.stream(shards).mapToInt(Shard::epoch).toArray();
      newest = new Cut(newest.number() + 1, positions, epochs);
      recent[(int) (newest.number() % WINDOW)] = newest;
      history.add(HomeCut.of(positions, layout, dc));
      soundCuts++;
    }
    if (hadMismatch || hasMismatch()) {
      soundCuts = 0;
    }
  }

  private boolean hasMismatch() {
    return Arrays.stream(shards).anyMatch(shard -> !shard.check().fault().isEmpty());
  }

  /** How many of the newest cuts were made after the last mismatch had been settled. */
  public long soundCuts() {
    return soundCuts;
  }

  public void apply(Origin next) {
    origin = next;
  }

  /** Null until a leader has recorded one. Safe on any thread. */
  public @Nullable Origin origin() {
    return origin;
  }

  public void apply(Eras next) {
    eras = next;
  }

  public @Nullable Eras eras() {
    return eras;
  }

  /** The newest era, or 0. Safe on any thread. */
  public long era() {
    Eras held = eras;
    return held == null ? 0 : held.newest();
  }

  public void apply(PeerEras next) {
    peerEras = next;
  }

  public @Nullable PeerEras peerEras() {
    return peerEras;
  }

  /** Safe on any thread. */
  public long peerRecords() {
    PeerEras held = peerEras;
    return held == null ? 0 : held.number();
  }

  public Checkpoint checkpoint(long index) {
    return new Checkpoint(
        index,
        version,
        newest,
        Arrays.stream(shards).map(StoredShard::of).toList(),
        audit.all(),
        history.all(),
        origin,
        probation,
        limitPercent,
        Arrays.stream(shards).map(StoredShard.Addendum::of).toList(),
        eras,
        peerEras,
        soundCuts);
  }

  public long version() {
    return version;
  }

  public long planVersion() {
    return planVersion;
  }

  public Cut newest() {
    return newest;
  }

  /** The oldest cut that {@link #cut} can give. */
  public long oldest() {
    return Math.max(firstKnown, newest.number() - WINDOW + 1);
  }

  public Cut cut(long number) {
    if (number < oldest() || number > newest.number()) {
      throw new IllegalArgumentException("cut " + number + " is not at hand");
    }
    return recent[(int) (number % WINDOW)];
  }

  public Shard shard(int number) {
    return shards[number];
  }

  public List<Shard> shards() {
    return List.of(shards);
  }

  public Probation probation() {
    return probation;
  }

  /** The operator's limit on the pace of background work. */
  public int limitPercent() {
    return limitPercent;
  }

  public AuditTrail audit() {
    return audit;
  }

  public HomeHistory history() {
    return history;
  }
}
