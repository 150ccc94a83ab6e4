package feedshift.harness.history;

import java.util.List;

/**
 * What the loss of a data center's disks does to the promises. Its last answers are void, since
 * their events may not have reached the other side. Everything else still has to hold.
 */
public final class Losses {
  /** An event that was saved this long before the loss had reached the other side. */
  private static final long FRESH = 3 * Exchange.SECOND;

  private Losses() {}

  /** The acknowledged writes that an app has to send again after a loss. */
  public static List<Call> writesToRepeat(List<Exchange> exchanges, Fault loss) {
    return exchanges.stream()
        .filter(exchange -> exchange.call().isWrite() && isVoidedBy(loss, exchange))
        .map(exchange -> Call.post(exchange.dc(), exchange.call().body()))
        .toList();
  }

  /**
   * The history with void answers as unknown ones, and without the refusals that a loss explains.
   */
  static History applyTo(History history) {
    List<Fault> losses =
        history.faults().stream().filter(fault -> fault.reach() == Fault.Reach.LOSS).toList();
    List<Fault> ends =
        history.faults().stream()
            .filter(
                fault -> fault.reach() == Fault.Reach.LOSS || fault.reach() == Fault.Reach.REFILL)
            .toList();
    List<Fault> loneRefills =
        history.faults().stream()
            .filter(fault -> fault.reach() == Fault.Reach.LONE_REFILL)
            .toList();
    List<Exchange> doubtful =
        history.exchanges().stream()
            .filter(exchange -> ends.stream().anyMatch(end -> isVoidedBy(end, exchange)))
            .toList();
    return new History(
        history.exchanges().stream()
            .filter(exchange -> !isExplained(exchange, losses, doubtful))
            .filter(exchange ->
                loneRefills.stream()
                    .noneMatch(refill -> isOwedTo(refill, exchange, history.exchanges())))
            .map(exchange ->
                losses.stream().anyMatch(loss -> isVoidedBy(loss, exchange))
                    ? new Exchange(
                        exchange.call(),
                        exchange.gateway(),
                        exchange.start(),
                        exchange.end(),
                        Reply.none("its data center was lost"))
                    : exchange)
            .toList(),
        history.faults());
  }

  /** The time before which the data center that took a write knew all that it had acknowledged. */
  static long knownUntil(Exchange write, List<Fault> faults) {
    for (Fault loss : faults) {
      Fault.OldDisks disks = loss.oldDisks();
      if (disks != null
          && loss.hits(write)
          && write.end() >= disks.vouchedAt()
          && write.start() <= loss.end()) {
        return disks.copiedAt();
      }
    }
    return write.start();
  }

  static boolean mayBeVoidedBy(Fault loss, Exchange exchange) {
    return loss.hits(exchange)
        && exchange.end() >= loss.start() - FRESH
        && exchange.start() <= loss.end();
  }

  public static boolean isVoidedBy(Fault loss, Exchange exchange) {
    return mayBeVoidedBy(loss, exchange) && !exchange.reply().isUnknown();
  }

  /** A session that had a doubtful answer may be told so, and an export may have to start over. */
  private static boolean isExplained(
      Exchange exchange, List<Fault> losses, List<Exchange> doubtful) {
    Call call = exchange.call();
    if (call.isExport()) {
      return exchange.reply().status() == 400
          && call.path().contains(ExportCheck.SINCE)
          && losses.stream().anyMatch(loss -> loss.hits(exchange) && loss.end() < exchange.end());
    }
    return exchange.reply().status() == 409
        && !call.isWrite()
        && doubtful.stream()
            .anyMatch(
                earlier -> continues(call, earlier.call()) && earlier.end() <= exchange.start());
  }

  /** A lone refill explains the refusal only of a token that was given out before its end. */
  private static boolean isOwedTo(Fault loneRefill, Exchange refusal, List<Exchange> all) {
    Call call = refusal.call();
    if (call.isWrite() || refusal.reply().status() != (call.isExport() ? 400 : 409)) {
      return false;
    }
    List<Exchange> sources =
        all.stream()
            .filter(earlier ->
                earlier.end() <= refusal.start()
                    && !earlier.equals(refusal)
                    && gaveTokenOf(call, earlier))
            .toList();
    if (refusal.end() < loneRefill.start()
        || sources.stream().allMatch(source -> source.start() > loneRefill.end())) {
      return false;
    }
    if (call.isExport()) {
      return loneRefill.hits(refusal) && loneRefill.end() < refusal.end();
    }
    // A session starts over with its 409, and a refresh with a new first page.
    int startsOver = call.session() == null ? 200 : 409;
    return sources.stream()
        .filter(source -> source.start() > loneRefill.end() && !source.call().isWrite())
        .noneMatch(source -> loneRefill.hits(source) && source.reply().status() == startsOver);
  }

  private static boolean gaveTokenOf(Call call, Exchange earlier) {
    if (!call.isExport()) {
      return continues(call, earlier.call());
    }
    String position = earlier.reply().header(ExportCheck.POSITION_HEADER);
    return !position.isEmpty() && call.path().endsWith(ExportCheck.SINCE + position);
  }

  /** Whether a call is of an earlier one's session, or a later page of its refresh or stream. */
  private static boolean continues(Call call, Call earlier) {
    Call.Chain chain = call.chain();
    Call.Chain before = earlier.chain();
    return (call.session() != null && call.session().equals(earlier.session()))
        || (chain != null
            && before != null
            && (call.path().contains("cursor=") || call.isForStream())
            && call.isForStream() == earlier.isForStream()
            && chain.id() == before.id()
            && chain.keptAtMillis() == before.keptAtMillis());
  }
}
