package feedshift.gateway.stream;

import feedshift.core.api.Cut;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.Freshness;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.Session;
import feedshift.gateway.node.VisibleCuts;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call for a page of the stream. It takes a visible cut and reads the log up to it, and repeats
 * that while it has found nothing and may still wait.
 */
final class StreamRead {
  private static final Logger LOG = LoggerFactory.getLogger(StreamRead.class);

  /** It covers the three seconds that a saved event may take to be visible. */
  static final Duration CUT_DEADLINE = Duration.ofMillis(3200);

  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * After so long a search for a first match, the answer gives the position that it has reached.
   */
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(10);

  private final StreamEndpoint streams;
  private final GatewayNode node;
  private final Exchange exchange;
  private final StreamRequest request;
  private final BooleanSupplier hasToken;
  private final long startNanos;
  private final Session position;
  private long[] reached = {};
  private boolean skipsToCut;

  StreamRead(
      StreamEndpoint streams, Exchange exchange, StreamRequest request, BooleanSupplier hasToken) {
    this.streams = streams;
    this.exchange = exchange;
    this.request = request;
    this.hasToken = hasToken;
    node = streams.node;
    startNanos = node.host().nanoTime();
    skipsToCut = request.after().equals(StreamRequest.NOW);
    position =
        skipsToCut || request.after().equals(StreamRequest.START)
            ? new Session(node.layout())
            : StreamPosition.decode(node.layout(), request.after());
    position.follow(node);
  }

  void start() {
    String outage = node.outage();
    if (outage == null) {
      streams.cuts.fetch(new CutWait());
    } else {
      exchange.fail(new Problem(503, outage));
    }
  }

  /** Waits for a fresh cut that holds both the position and the caller's session. */
  private final class CutWait implements VisibleCuts.Reader {
    private final Freshness.Start start = node.freshness().startRead();
    private final String history = node.history();
    private final Loop.Timer deadline = streams.loop.schedule(CUT_DEADLINE, this::timeOut);
    private String obstacle = "control did not answer in time";

    /** What the caller sent that the cut lacks, so that a client can try the other side. */
    private @Nullable String lackingField;

    private boolean isOver;

    @Override
    public boolean isOver() {
      return isOver;
    }

    @Override
    public void offer(Cut cut) {
      Session session = exchange.session();
      if (!position.isMetBy(cut, node.dc(), Session.NOBODY)) {
        if (node.freshness().disproves(position, startNanos, cut)) {
          fail(lostPosition());
        } else {
          waitFor("what came before this position", "after");
        }
      } else if (!session.isMetBy(cut, node.dc(), Session.NOBODY)) {
        if (node.freshness().disproves(session, startNanos, cut)) {
          end();
          exchange.send(
              session.startOverAt(cut).toResponse().with(Session.HISTORY_HEADER, node.history()));
        } else {
          waitFor("what this session has written or seen", Session.HEADER);
        }
      } else if (!node.freshness().holdsAt(cut)) {
        waitFor("what may have been saved 3 seconds ago", null);
      } else {
        streams.cuts.whenSafe(
            this,
            cut,
            () -> {
              end();
              streams.takeTurn(() -> readUpTo(cut, start, history));
            });
      }
    }

    private void waitFor(String what, @Nullable String field) {
      lackingField = field;
      obstacle = what + " is not visible in this data center yet";
      streams.cuts.poll(this);
    }

    private void timeOut() {
      fail(new Problem(503, obstacle, -1, lackingField));
    }

    private void fail(Problem problem) {
      end();
      exchange.fail(problem);
    }

    private void end() {
      isOver = true;
      deadline.cancel();
    }
  }

  private static Problem lostPosition() {
    return new Problem(
        409,
        "events before this position were lost with a data center, or are not in this cluster:"
            + " go on from an earlier position, from start or from now",
        -1,
        "after");
  }

  private void readUpTo(Cut cut, Freshness.Start start, String history) {
    reached = skipsToCut ? cut.positions().clone() : position.seen();
    if (node.host().nanoTime() - start.nanos() > LONGEST_SEARCH.toNanos()) {
      failInTurn(new Problem(503, "too many calls for the stream are waiting for the log"));
      return;
    }
    LogPass pass = new LogPass(streams, request, reached, cut.positions());
    pass.run(
        () -> {
          if (!node.history().equals(history)) {
            // Disks that were put back, or refilled, have other events at the cut's positions.
            streams.endTurn();
            start();
            return;
          }
          skipsToCut = false;
          position.saw(new Cut(cut.number(), reached, cut.epochs()));
          boolean hasMore = !Arrays.equals(reached, cut.positions());
          if (pass.isEmpty() && mayGoOnFor(hasMore ? LONGEST_SEARCH : request.patience())) {
            streams.endTurn();
            awaitNews();
          } else {
            answer(pass, hasMore, cut, start);
          }
        },
        this::failInTurn);
  }

  private boolean mayGoOnFor(Duration limit) {
    return node.host().nanoTime() - startNanos < limit.toNanos()
        && !exchange.request().isAbandoned().getAsBoolean();
  }

  /** The gateway keeps its own cut recent, so a call that waits costs no other node anything. */
  private void awaitNews() {
    if (Arrays.equals(reached, node.safeCut().positions()) && mayGoOnFor(request.patience())) {
      streams.loop.schedule(POLL, this::awaitNews);
    } else {
      start();
    }
  }

  private void answer(LogPass pass, boolean hasMore, Cut cut, Freshness.Start start) {
    if (!hasToken.getAsBoolean()) {
      failInTurn(new Problem(401, "the token has been removed"));
      return;
    }
    exchange.session().saw(cut);
    String token = StreamPosition.encode(position);
    streams.loop.offload(
        node.host().workers(),
        () -> {
          JsonOut json = new JsonOut().beginObject();
          pass.writeEvents(json.name("events"));
          json.name("position").string(token).name("more").bool(hasMore);
          return Response.json(200, json.endObject());
        },
        response -> {
          streams.endTurn();
          exchange.send(node.freshness().markIfParted(response, start));
        },
        bug -> {
          LOG.error("Could not write a page of the stream", bug);
          failInTurn(Problem.ownFault());
        });
  }

  private void failInTurn(Problem problem) {
    streams.endTurn();
    exchange.fail(problem);
  }
}
