package feedshift.harness;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What earlier runs sent to a cluster: with the seed, enough to regenerate every event.
 *
 * @param cluster a fingerprint that tells this cluster from others
 * @param loadS how long the history took, or 0 if it is not all in
 */
record RunState(
    long cluster, long seed, Scale scale, Shape shape, double loadS, List<Round> rounds) {
  private static final int FORMAT = 2;

  /** A state file of format 1 names no shape. */
  RunState {
    shape = Objects.requireNonNullElse(shape, Shape.STANDARD);
  }

  private record Stored(int format, long crc32c, RunState state) {}

  /** The file's state, or a fresh one if it is absent or about another cluster or workload. */
  static RunState read(Path file, ClusterFile cluster, Plan plan) {
    RunState fresh =
        new RunState(
            crc(cluster.appToken()), plan.seed(), plan.scale(), plan.shape(), 0, List.of());
    if (!Files.exists(file)) {
      return fresh;
    }
    try {
      JsonNode json = Json.MAPPER.readTree(file);
      if (json.path("format").asInt(0) > FORMAT) {
        throw new RunFailed(file + " was written by a newer version");
      }
      Stored stored = Json.MAPPER.treeToValue(json, Stored.class);
      if (stored == null || stored.crc32c() != crc(json.path("state").toString())) {
        throw new RunFailed(file + " is damaged");
      }
      RunState state = stored.state();
      boolean same =
          state.cluster == fresh.cluster
              && state.seed == fresh.seed
              && state.shape.hasEventsOf(fresh.shape)
              && state.scale.equals(fresh.scale);
      return same ? state : fresh;
    } catch (JacksonException e) {
      throw new RunFailed(file + " is damaged", e);
    }
  }

  void write(Path file) {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Stored stored = new Stored(FORMAT, crc(Json.MAPPER.writeValueAsString(this)), this);
      Files.writeString(draft, Json.MAPPER.writeValueAsString(stored));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new RunFailed("cannot write " + file, e);
    }
  }

  boolean hasHistory() {
    return loadS > 0;
  }

  Workload workload() {
    return new Workload(seed, scale, shape, rounds);
  }

  RunState withLoad(double seconds) {
    return new RunState(cluster, seed, scale, shape, seconds, rounds);
  }

  RunState with(Round round) {
    List<Round> more = new ArrayList<>(rounds);
    more.add(round);
    return new RunState(cluster, seed, scale, shape, loadS, more);
  }

  RunState withoutLastRound() {
    return new RunState(cluster, seed, scale, shape, loadS, rounds.subList(0, rounds.size() - 1));
  }

  private static long crc(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(StandardCharsets.UTF_8));
    return crc.getValue();
  }
}
