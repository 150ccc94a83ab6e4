package feedshift.gateway.parse;

import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.Loop;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inflates and parses the bodies of one loop's writes. Large ones wait for a worker, the smallest
 * first and for a limited time, so a heavy writer holds up only writes that are as heavy.
 *
 * <p>A gzip body's own word on its size cannot be trusted. It is inflated up to an allowance, and
 * if it is larger, it queues again with a larger one.
 */
public final class BodyParser {
  private static final Logger LOG = LoggerFactory.getLogger(BodyParser.class);

  /** A larger body would hold the loop's pages up for longer than a hop to a worker takes. */
  private static final int INLINE_BYTES = 16 * 1024;

  private static final int ALLOWANCE_GROWTH = 8;

  /** A gateway has a loop for every two workers. */
  private static final int MOST_RUNNING = 2;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);
  private static final Duration MEMORY_POLL = Duration.ofMillis(5);

  private final class Job {
    final long number = jobs++;
    final byte[] body;
    final boolean isGzip;
    final Function<byte[], EventBatch> parse;
    final Consumer<EventBatch> onParsed;
    final Consumer<Problem> onProblem;

    /** The most bytes that its next turn works on. */
    int allowance;

    Loop.Timer deadline = () -> {};
    boolean isOverdue;

    Job(
        byte[] body,
        boolean isGzip,
        Function<byte[], EventBatch> parse,
        Consumer<EventBatch> onParsed,
        Consumer<Problem> onProblem) {
      this.body = body;
      this.isGzip = isGzip;
      this.parse = parse;
      this.onParsed = onParsed;
      this.onProblem = onProblem;
      allowance = Math.max(body.length, INLINE_BYTES);
    }

    /** The events, unless the body inflates past the allowance. */
    Optional<EventBatch> run() {
      byte[] plain = isGzip ? inflate(body, allowance + 1) : body;
      if (plain.length > Request.MAX_BODY_BYTES) {
        throw Problem.bodyTooLarge();
      }
      return plain.length > allowance ? Optional.empty() : Optional.of(parse.apply(plain));
    }

    void allowMore() {
      allowance = Math.min(ALLOWANCE_GROWTH * allowance, Request.MAX_BODY_BYTES);
    }
  }

  private final GatewayNode node;
  private final Loop loop;
  private final NavigableSet<Job> waiting =
      new TreeSet<>(
          Comparator.<Job>comparingInt(job -> job.allowance).thenComparingLong(job -> job.number));
  private long jobs;
  private int running;
  private boolean awaitsMemory;

  public BodyParser(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Calls one of the two on the loop, or throws a small body's {@link Problem}. */
  public void parse(
      byte[] body,
      boolean isGzip,
      Function<byte[], EventBatch> parse,
      Consumer<EventBatch> onParsed,
      Consumer<Problem> onProblem) {
    Job job = new Job(body, isGzip, parse, onParsed, onProblem);
    if (body.length <= INLINE_BYTES) {
      Optional<EventBatch> batch = job.run();
      if (batch.isPresent()) {
        onParsed.accept(batch.get());
        return;
      }
    }
    if (isGzip) {
      job.allowMore();
    }
    job.deadline =
        loop.schedule(
            LONGEST_WAIT,
            () -> {
              job.isOverdue = true;
              if (waiting.remove(job)) {
                refuse(job);
              }
            });
    waiting.add(job);
    startNext();
  }

  private void startNext() {
    while (running < MOST_RUNNING && !waiting.isEmpty()) {
      int bytes = waiting.getFirst().allowance;
      if (!node.parsing().tryTake(bytes, bytes)) {
        awaitMemory();
        return;
      }
      Job job = waiting.removeFirst();
      running++;
      loop.offload(
          node.host().workers(),
          job::run,
          batch -> ran(job, batch),
          failure -> failed(job, failure));
    }
  }

  /** Another loop may be the one that gives it back. */
  private void awaitMemory() {
    if (!awaitsMemory) {
      awaitsMemory = true;
      loop.schedule(
          MEMORY_POLL,
          () -> {
            awaitsMemory = false;
            startNext();
          });
    }
  }

  private void ended(Job job) {
    running--;
    node.parsing().giveBack(job.allowance);
  }

  private void ran(Job job, Optional<EventBatch> batch) {
    ended(job);
    if (batch.isPresent()) {
      job.deadline.cancel();
      job.onParsed.accept(batch.get());
    } else if (job.isOverdue) {
      refuse(job);
    } else {
      job.allowMore();
      waiting.add(job);
    }
    startNext();
  }

  private void failed(Job job, RuntimeException failure) {
    ended(job);
    job.deadline.cancel();
    if (failure instanceof Problem problem) {
      job.onProblem.accept(problem);
    } else {
      LOG.error("Could not parse a write", failure);
      job.onProblem.accept(Problem.ownFault());
    }
    startNext();
  }

  private void refuse(Job job) {
    node.metrics().overLimit.labelValues("parsing").inc();
    job.onProblem.accept(Problem.busy());
  }

  /** The JDK's decoder would ignore whatever follows a member and is not another. */
  private static byte[] inflate(byte[] body, int mostBytes) {
    try (InputStream in =
        GzipCompressorInputStream.builder()
            .setInputStream(new ByteArrayInputStream(body))
            .setDecompressConcatenated(true)
            .get()) {
      return in.readNBytes(mostBytes);
    } catch (IOException e) {
      throw new Problem(
          400,
          "the body is not valid gzip: "
              + Objects.requireNonNullElse(e.getMessage(), "it is cut short"));
    }
  }
}
