package feedshift.gateway.throttle;

import feedshift.core.api.FlowApi.Load;
import feedshift.gateway.parse.EventBatch;
import java.util.List;

/**
 * Weighs live writes by the feed entries that their kind of event has lately made, so that a flood
 * of costly posts does not pass for the sized peak. No write waits for its weight. Use it on one
 * loop.
 */
final class LiveWeights {
  /** The weight of a post to 56 followers, which is a little above what the peak is sized for. */
  private static final double USUAL = 8;

  private static final int UNITS_BETWEEN_SAMPLES = 500;
  private static final List<Load> LOADS = List.of(Load.values());

  /** A sample of so many events counts as much as all before it. */
  private static final double MEMORY = 16;

  private final FanOutSampler sampler;
  private final double[] perLoad = new double[Load.COUNT];
  private long unsampled;
  private boolean isSampling;

  LiveWeights(FanOutSampler sampler) {
    this.sampler = sampler;
  }

  long weigh(EventBatch batch) {
    unsampled += batch.unitsOf(Load.POST) + batch.unitsOf(Load.FOLLOW);
    if (unsampled >= UNITS_BETWEEN_SAMPLES && !isSampling) {
      unsampled = 0;
      isSampling = true;
      sampler.weigh(batch, weights -> learn(batch, weights.perLoad()));
    }
    double weight = 0;
    for (Load load : LOADS) {
      weight +=
          Math.max(1, perLoad[load.ordinal()] / USUAL) * batch.unitsOf(load) * load.assumedNanos;
    }
    return (long) weight;
  }

  private void learn(EventBatch batch, double[] sampled) {
    isSampling = false;
    for (Load load : LOADS) {
      double part = batch.unitsOf(load) / (batch.unitsOf(load) + MEMORY);
      perLoad[load.ordinal()] += part * (sampled[load.ordinal()] - perLoad[load.ordinal()]);
    }
  }
}
