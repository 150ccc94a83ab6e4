package feedshift.gateway.export;

import feedshift.core.api.Cut;
import feedshift.core.config.Layout;
import feedshift.core.event.ExportStamp;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.Freshness;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.Session;
import feedshift.gateway.node.VisibleCuts;
import feedshift.gateway.query.Parameters;
import feedshift.gateway.read.ReadContext;
import feedshift.gateway.routing.LogPoll;
import feedshift.gateway.token.ExportPosition;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/admin/export}. It asks the logs how far they have saved, waits for a cut that
 * holds all of that, and only then answers with an {@link ExportStream}. If it cannot, it answers
 * 503.
 */
public final class Export implements VisibleCuts.Reader {
  public static final String PATH = "/v1/admin/export";
  public static final List<String> PARAMETERS = List.of("dc", "since", "scope");

  public static final String HELD_BACK_HEADER = "Feedshift-Held-Back";

  private static final Duration CUT_DEADLINE = Duration.ofSeconds(5);

  private final ReadContext reads;
  private final GatewayNode node;
  private final Layout layout;
  private final Exchange exchange;
  private final BooleanSupplier hasToken;
  private final @Nullable ExportPosition since;
  private final boolean isLocal;
  private final long startMillis;
  private final Freshness.Start start;

  /** How far each stream was saved when the export began. */
  private final long[] saved;

  private boolean waitsForCut;

  /** {@code hasToken} is asked on the exchange's loop, for as long as the export lasts. */
  public Export(
      ReadContext reads, Exchange exchange, Parameters parameters, BooleanSupplier hasToken) {
    this.reads = reads;
    this.exchange = exchange;
    this.hasToken = hasToken;
    node = reads.node;
    layout = node.layout();
    startMillis = node.host().wallMillis();
    start = node.freshness().startRead();
    saved = new long[layout.streams()];
    String position = parameters.single("since");
    since = position == null ? null : ExportPosition.decode(layout, position);
    if (since != null && since.dc() != node.dc()) {
      throw Problem.invalid("since", "comes from " + since.dc() + ", and works only there");
    }
    isLocal = parameters.choice("scope", "all", "local").equals("local") || node.isAlone();
  }

  public void start() {
    exchange.requireValidSession();
    LogPoll poll = new LogPoll(layout, reads.loop);
    poll.addSaved(isLocal ? List.of(node.dc()) : List.of(node.dc(), node.dc().other()), saved);
    long deadline = node.host().nanoTime() + CUT_DEADLINE.toNanos();
    poll.run(() -> awaitCut(deadline), silent -> giveUp(silent + " did not say what it has saved"));
  }

  @Override
  public boolean isOver() {
    return !waitsForCut;
  }

  @Override
  public void offer(Cut cut) {
    if (since != null && !holds(cut, since.positions())) {
      // The position was once this data center's visible cut, and that only rises.
      waitsForCut = false;
      refuseForeignPosition();
    } else if (holds(cut, saved) && exchange.session().isMetBy(cut, node.dc(), Session.NOBODY)) {
      reads.cuts.whenSafe(this, cut, () -> exportThrough(cut));
    } else if (node.freshness().disproves(exchange.session(), start.nanos(), cut)) {
      waitsForCut = false;
      exchange.fail(exchange.session().startOverAt(cut));
    } else {
      reads.cuts.poll(this);
    }
  }

  private void awaitCut(long deadlineNanos) {
    waitsForCut = true;
    reads.cuts.fetch(this);
    reads.loop.schedule(
        Duration.ofNanos(Math.max(0, deadlineNanos - node.host().nanoTime())),
        () -> {
          if (waitsForCut) {
            waitsForCut = false;
            giveUp("the saved events did not all become visible in time");
          }
        });
  }

  private void exportThrough(Cut cut) {
    waitsForCut = false;
    Runnable answer = () -> withChecksum(cut.positions(), checksum -> answer(cut, checksum));
    ExportPosition last = since;
    if (last == null) {
      answer.run();
      return;
    }
    withChecksum(
        last.positions(),
        checksum -> {
          if (checksum == last.checksum()) {
            answer.run();
          } else {
            refuseForeignPosition();
          }
        });
  }

  private void withChecksum(long[] positions, LongConsumer next) {
    LogChecksum.ask(
        node,
        reads.loop,
        positions,
        next,
        silent -> exchange.fail(new Problem(503, silent + " did not answer")));
  }

  private void answer(Cut cut, long checksum) {
    String position = new ExportPosition(node.dc(), cut.positions(), checksum).encode();
    long[] from = since == null ? new long[layout.streams()] : since.positions();
    int follows =
        since == null ? ExportStamp.FROM_THE_START : ExportStamp.fingerprint(since.encode());
    ExportLines lines = new ExportLines(new ExportStamp.Start(follows, position, startMillis));
    exchange.session().saw(cut);
    ExportStream body =
        new ExportStream(node, exchange.loop(), from, cut, checksum, lines, hasToken);
    Response response =
        Response.streamed("application/x-ndjson", body)
            .with("Feedshift-Cut", Long.toString(cut.number()))
            .with("Feedshift-Position", position);
    long heldBack = node.heldBackBy(cut);
    if (heldBack > 0) {
      response = response.with(HELD_BACK_HEADER, Long.toString(heldBack));
    }
    exchange.send(isLocal ? node.freshness().mark(response, start) : response);
  }

  private void giveUp(String why) {
    String advice =
        isLocal
            ? ""
            : "; if the %s is down or cut off, scope=local (export --local) does without its latest events"
                .formatted(node.dc().other());
    exchange.fail(new Problem(503, why + advice));
  }

  private void refuseForeignPosition() {
    exchange.fail(
        Problem.invalid(
            "since",
            "comes from another cluster, or this one has lost events: take a full export"));
  }

  private static boolean holds(Cut cut, long[] positions) {
    return IntStream.range(0, positions.length).allMatch(i -> cut.positions()[i] >= positions[i]);
  }
}
