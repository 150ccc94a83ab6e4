package feedshift.gateway.throttle;

import feedshift.core.api.FlowApi.Load;
import feedshift.gateway.parse.EventBatch;
import feedshift.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * Weighs live writes by the feed entries that their kind of event has lately made, so that a flood
 * of costly posts does not pass for the sized peak. Only a burst that outruns the samples waits for
 * one. Use it on one loop.
 */
final class LiveWeights {
  /** The weight of a post to 56 followers, which is a little above what the peak is sized for. */
  private static final double USUAL = 8;

  private static final int UNITS_BETWEEN_SAMPLES = 500;

  /** It takes some 25 samples of single events to bring a raised weight down again. */
  private static final int COSTLY_UNITS_BETWEEN_SAMPLES = 25;

  private static final List<Load> LOADS = List.of(Load.values());

  /** A sample of so many events counts as much as all before it. */
  private static final double MEMORY = 16;

  private final Loop loop;
  private final FanOutSampler sampler;
  private final double[] perLoad = new double[Load.COUNT];
  private final long mostUnsampledWeight;

  /** The units of each kind that have been weighed since the last sample came back. */
  private final long[] unsampled = new long[Load.COUNT];

  private boolean isSampling;

  /** A sample ends in half a second at the latest, so a second's peak never waits for one. */
  LiveWeights(Loop loop, FanOutSampler sampler, long peakWeight) {
    this.loop = loop;
    this.sampler = sampler;
    mostUnsampledWeight = UNITS_BETWEEN_SAMPLES * Load.POST.assumedNanos + peakWeight / 2;
  }

  /** Whether so much has been sent on the last estimate that more must wait for the next. */
  boolean isOutrun() {
    return isSampling && Load.weightOf(unsampled) >= mostUnsampledWeight;
  }

  /**
   * @param onSampled is called if the batch is sampled, in a later task. It gets the weight by
   *     which the writes since the last sample were too light
   */
  long weigh(EventBatch batch, LongConsumer onSampled) {
    unsampled[Load.POST.ordinal()] += batch.unitsOf(Load.POST);
    unsampled[Load.FOLLOW.ordinal()] += batch.unitsOf(Load.FOLLOW);
    if (!isSampling && isSampleDue()) {
      isSampling = true;
      sampler.weigh(
          batch, weights -> loop.execute(() -> onSampled.accept(learn(batch, weights.perLoad()))));
    }
    return weightOf(batch::unitsOf);
  }

  private boolean isSampleDue() {
    long units = 0;
    for (int load = 0; load < Load.COUNT; load++) {
      if (perLoad[load] > USUAL && unsampled[load] >= COSTLY_UNITS_BETWEEN_SAMPLES) {
        return true;
      }
      units += unsampled[load];
    }
    return units >= UNITS_BETWEEN_SAMPLES;
  }

  private long weightOf(ToLongFunction<Load> units) {
    double weight = 0;
    for (Load load : LOADS) {
      weight +=
          Math.max(1, perLoad[load.ordinal()] / USUAL)
              * units.applyAsLong(load)
              * load.assumedNanos;
    }
    return (long) weight;
  }

  private long learn(EventBatch batch, double[] sampled) {
    long before = weightOf(load -> unsampled[load.ordinal()]);
    for (Load load : LOADS) {
      double part = batch.unitsOf(load) / (batch.unitsOf(load) + MEMORY);
      perLoad[load.ordinal()] += part * (sampled[load.ordinal()] - perLoad[load.ordinal()]);
    }
    long missed = weightOf(load -> unsampled[load.ordinal()]) - before;
    Arrays.fill(unsampled, 0);
    isSampling = false;
    return Math.max(0, missed);
  }
}
