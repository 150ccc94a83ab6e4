package feedshift.harness.history;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Checks what pages and statuses say served them. It takes answers in the order of their ends. */
final class EpochCheck {
  private record Epoch(int dc, int shard, long number) {}

  /** Pages and statuses are watched apart, since a status may run ahead of what is served. */
  private record Watcher(String gateway, int shard, boolean pages) {}

  private final Scoreboard score;
  private final StandInCheck standIns;
  private final Map<Epoch, String> stores = new HashMap<>();

  /** Rising epochs by the time of the answer's end. */
  private final Map<Watcher, TreeMap<Long, Long>> epochs = new HashMap<>();

  EpochCheck(Scoreboard score) {
    this.score = score;
    standIns = new StandInCheck(score);
  }

  void checkPage(Exchange page) {
    Reply reply = page.reply();
    score.checked(Promise.FENCED_EPOCHS);
    check(
        page,
        Integer.parseInt(reply.header("feedshift-shard")),
        Long.parseLong(reply.header("feedshift-epoch")),
        reply.header("feedshift-store"));
    standIns.checkPage(page);
  }

  void checkStatus(Exchange status) {
    score.checked(Promise.FENCED_EPOCHS);
    standIns.checkStatus(status);
    for (JsonNode shard : status.reply().json().required("shards")) {
      check(
          status,
          shard.required("shard").intValue(),
          shard.required("epoch").longValue(),
          shard.required("serving").stringValue());
    }
  }

  private void check(Exchange exchange, int shard, long epoch, String store) {
    if (!store.equals("list") && !store.equals("row")) {
      throw new IllegalArgumentException("the store is neither list nor row");
    }
    if (!stores.computeIfAbsent(new Epoch(exchange.dc(), shard, epoch), _ -> store).equals(store)) {
      score.broken(
          Promise.FENCED_EPOCHS,
          exchange,
          "both stores served epoch " + epoch + " of shard " + shard);
    }
    TreeMap<Long, Long> seen =
        epochs.computeIfAbsent(
            new Watcher(exchange.gateway(), shard, !exchange.call().isStatus()),
            _ -> new TreeMap<>());
    Map.Entry<Long, Long> earlier = seen.lowerEntry(exchange.start());
    if (earlier != null && earlier.getValue() > epoch) {
      score.broken(
          Promise.FENCED_EPOCHS,
          exchange,
          "shard " + shard + " went back from epoch " + earlier.getValue() + " to " + epoch);
    }
    if (seen.isEmpty() || seen.lastEntry().getValue() < epoch) {
      seen.put(exchange.end(), epoch);
    }
  }
}
