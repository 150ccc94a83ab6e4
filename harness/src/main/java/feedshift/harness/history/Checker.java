package feedshift.harness.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;

/** Holds a history against every promise. */
public final class Checker {
  private static final long LONGEST_READ = Exchange.SECOND;

  /** A final read's question, without the cursor's spelling. */
  private record Question(String resource, Place top, boolean passesHotSets) {}

  private final History history;
  private final Scoreboard score = new Scoreboard();
  private final Ledger ledger = new Ledger();
  private final CatchUps catchUps;
  private final WriteCheck writes;
  private final EpochCheck epochs = new EpochCheck(score);
  private final ViewReads views;
  private final RefreshCheck refreshes;
  private final StateCheck states;
  private final ExportCheck exports;
  private final StreamCheck streams;
  private final Map<String, Place> cursors = new HashMap<>();

  /** Final answers that the other data center has yet to match. */
  private final Map<Question, Exchange> unmatched = new LinkedHashMap<>();

  private Checker(History history) {
    this.history = history;
    writes = new WriteCheck(ledger, history.faults(), score);
    history.exchanges().stream()
        .filter(exchange -> exchange.call().isWrite())
        .sorted(Comparator.comparingLong(Exchange::start))
        .forEach(writes::enter);
    views = new ViewReads(history.faults(), score);
    catchUps = new CatchUps(history);
    ledger.close(catchUps);
    refreshes = new RefreshCheck(ledger, catchUps, score);
    states = new StateCheck(ledger, catchUps, score);
    exports = new ExportCheck(ledger, score);
    streams = new StreamCheck(ledger, states, score);
  }

  /**
   * One verdict for each promise. In examples, a pair of times is east's and west's, in seconds.
   */
  public static List<Verdict> check(History history) {
    return new Checker(Losses.applyTo(history)).run();
  }

  private List<Verdict> run() {
    history.exchanges().stream()
        .filter(exchange -> exchange.call().isFinal() && exchange.reply().status() == 200)
        .filter(exchange -> !exchange.call().isExport())
        .forEach(this::noteWinners);
    for (Exchange exchange :
        history.exchanges().stream().sorted(Comparator.comparingLong(Exchange::end)).toList()) {
      checkService(exchange);
      if (!exchange.reply().isUnknown()) {
        checkAnswer(exchange);
      }
    }
    unmatched
        .values()
        .forEach(read ->
            score.broken(
                Promise.SAME_IN_THE_END, read, "the other data center gave no such answer"));
    return score.verdicts();
  }

  private void noteWinners(Exchange exchange) {
    try {
      new Read(exchange).entries.forEach(ledger::noteFinalEntry);
    } catch (JacksonException | IllegalArgumentException _) {
      // It is reported as malformed in its turn.
    }
  }

  /** With no fault to excuse it, only the move could have refused a call or held up a read. */
  private void checkService(Exchange exchange) {
    Call call = exchange.call();
    if (call.needsAdminToken()
        || call.isWatch()
        || (call.mayWaitForOtherSide() && catchUps.isInOvertime(exchange))
        || history.faults().stream().anyMatch(fault -> fault.excusesDelayOf(exchange))) {
      return;
    }
    boolean inTime = call.isWrite() || exchange.end() - exchange.start() <= LONGEST_READ;
    score.check(
        call.isWrite() ? Promise.WRITES_TAKEN : Promise.READS_SERVED,
        exchange,
        inTime && !exchange.reply().isUnknown(),
        () -> exchange.reply().isUnknown() ? exchange.reply().summary() : "took over a second");
  }

  private void checkAnswer(Exchange exchange) {
    Call call = exchange.call();
    score.check(
        Promise.WELL_FORMED,
        exchange,
        call.needsAdminToken() || !exchange.reply().header(Call.SESSION_HEADER).isEmpty(),
        () -> "no session header");
    try {
      if (call.isWrite()) {
        writes.check(exchange);
        states.sessionOf(exchange).addAll(writes.savedBy(exchange));
      } else if (call.isExport()) {
        exports.check(exchange);
      } else if (call.isForStream()) {
        streams.check(exchange);
      } else if (call.isStatus()) {
        epochs.checkStatus(exchange);
      } else if (!views.isRefused(exchange)
          && (exchange.reply().status() != 410 || !refreshes.mayBeToldToReload(exchange))) {
        checkRead(new Read(exchange));
      }
    } catch (JacksonException | IllegalArgumentException e) {
      score.broken(
          Promise.WELL_FORMED,
          exchange,
          String.valueOf(e.getMessage()).lines().findFirst().orElse("")
              + ": "
              + exchange.reply().summary());
    }
  }

  private void checkRead(Read read) {
    Place top = read.cursor.isEmpty() ? Place.TOP : cursors.get(read.resource + " " + read.cursor);
    if (top == null) {
      return; // the page that gave the cursor was malformed, and is reported
    }
    if (read.isPage) {
      checkPage(read, top);
    } else if (read.fact instanceof Read.Listing list) {
      checkOrderAndLength(read, list.items(), top);
    } else if (read.fact instanceof Read.Comments list) {
      checkOrderAndLength(read, list.items().stream().map(Place::of).toList(), top);
    }
    refreshes.check(read, top, span -> states.check(read, span));
    if (read.exchange.call().isFinal()) {
      match(read, top);
    }
  }

  private void checkPage(Read page, Place top) {
    List<Place> places = page.entries.stream().map(Place::of).toList();
    checkOrderAndLength(page, places, top);
    if (places.stream().map(Place::identity).distinct().count() < places.size()) {
      score.broken(Promise.RIGHT_ENTRIES, page.exchange, "a post appears twice in " + places);
    }
    epochs.checkPage(page.exchange);
  }

  private void checkOrderAndLength(Read page, List<Place> places, Place top) {
    Exchange exchange = page.exchange;
    if (!page.next.isEmpty() && !places.isEmpty()) {
      cursors.put(page.resource + " " + page.next, places.getLast());
    }
    boolean ordered =
        IntStream.range(0, places.size())
            .allMatch(i -> (i == 0 ? top : places.get(i - 1)).isAbove(places.get(i)));
    score.check(
        Promise.FEED_ORDER, exchange, ordered, () -> "below " + top + " it gives " + places);
    boolean full =
        places.size() == page.limit || (places.size() < page.limit && page.next.isEmpty());
    score.check(
        Promise.FULL_PAGES,
        exchange,
        full,
        () -> places.size() + " entries for a limit of " + page.limit);
  }

  private void match(Read read, Place top) {
    Question question =
        new Question(
            read.isPage ? read.resource + " " + read.viewer : read.exchange.call().path(),
            top,
            read.exchange.call().passesHotSets());
    Exchange other = unmatched.get(question);
    if (other == null || other.dc() == read.exchange.dc()) {
      unmatched.put(question, read.exchange);
      return;
    }
    unmatched.remove(question);
    Read first = new Read(other);
    boolean same =
        other.reply().status() == read.exchange.reply().status()
            && first.entries.equals(read.entries)
            && first.counters.equals(read.counters)
            && Objects.equals(first.fact, read.fact);
    score.check(
        Promise.SAME_IN_THE_END, read.exchange, same, () -> "differs from " + other.summary());
  }
}
