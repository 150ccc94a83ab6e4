package feedshift.harness.history;

import java.util.List;
import java.util.stream.Stream;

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
    List<Fault> newLogs = Stream.concat(losses.stream(), loneRefills.stream()).toList();
    List<Exchange> doubtful =
        history.exchanges().stream()
            .filter(exchange ->
                ends.stream().anyMatch(end -> isVoidedBy(end, exchange))
                    || loneRefills.stream().anyMatch(refill -> exchange.start() <= refill.end()))
            .toList();
    return new History(
        history.exchanges().stream()
            .filter(exchange -> !isExplained(exchange, newLogs, doubtful))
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
      Exchange exchange, List<Fault> newLogs, List<Exchange> doubtful) {
    Call call = exchange.call();
    if (call.isExport()) {
      return exchange.reply().status() == 400
          && call.path().contains(ExportCheck.SINCE)
          && newLogs.stream().anyMatch(loss -> loss.hits(exchange) && loss.end() < exchange.end());
    }
    return exchange.reply().status() == 409
        && !call.isWrite()
        && doubtful.stream()
            .anyMatch(
                earlier -> continues(call, earlier.call()) && earlier.end() <= exchange.start());
  }

  /** Whether a call is of an earlier one's session, or a later page of the same refresh. */
  private static boolean continues(Call call, Call earlier) {
    Call.Chain chain = call.chain();
    Call.Chain before = earlier.chain();
    return (call.session() != null && call.session().equals(earlier.session()))
        || (chain != null
            && before != null
            && call.path().contains("cursor=")
            && chain.id() == before.id()
            && chain.keptAtMillis() == before.keptAtMillis());
  }
}
