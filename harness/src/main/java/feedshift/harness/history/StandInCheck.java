package feedshift.harness.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Checks the pages that the other store answered in the serving one's place. None may be of a shard
 * that is held, paused, stopped or rolled back. It takes answers in the order of their ends.
 */
final class StandInCheck {
  /** The time that a command may take to reach the store nodes. */
  private static final long GRACE = Exchange.SECOND;

  private static final Set<String> GOALS_WITHOUT = Set.of("list", "ready", "stopped");

  private record Shard(int dc, int number) {}

  /** Statuses have shown since some time that a shard may have none, with no command between. */
  private record Ban(long since, JsonNode commands) {}

  private final Scoreboard score;
  private final Map<Shard, Ban> bans = new HashMap<>();
  private final Map<Shard, List<Exchange>> pages = new HashMap<>();

  StandInCheck(Scoreboard score) {
    this.score = score;
  }

  void checkPage(Exchange page) {
    Reply reply = page.reply();
    String standIn = reply.header("feedshift-stand-in");
    if (standIn.isEmpty()) {
      return;
    }
    if (!standIn.equals(reply.header("feedshift-store").equals("list") ? "row" : "list")) {
      score.broken(Promise.FENCED_EPOCHS, page, "the stand-in is not the other store: " + standIn);
    }
    Shard shard = new Shard(page.dc(), Integer.parseInt(reply.header("feedshift-shard")));
    pages.computeIfAbsent(shard, _ -> new ArrayList<>()).add(page);
  }

  void checkStatus(Exchange status) {
    JsonNode json = status.reply().json();
    JsonNode commands = json.path("audit");
    for (JsonNode state : json.required("shards")) {
      Shard shard = new Shard(status.dc(), state.required("shard").intValue());
      Ban ban = bans.get(shard);
      if (!GOALS_WITHOUT.contains(state.path("goal").asString(""))
          && !state.path("paused").asBoolean(false)) {
        bans.remove(shard);
      } else if (ban == null || !ban.commands.equals(commands)) {
        bans.put(shard, new Ban(status.end(), commands));
      } else {
        judge(shard, ban.since + GRACE, status.start() - GRACE);
      }
    }
  }

  private void judge(Shard shard, long from, long to) {
    List<Exchange> open = pages.computeIfAbsent(shard, _ -> new ArrayList<>());
    open.stream()
        .filter(page -> page.start() > from && page.end() < to)
        .forEach(page ->
            score.broken(
                Promise.FENCED_EPOCHS,
                page,
                "a stand-in answered for shard " + shard.number + ", which was held back"));
    open.removeIf(page -> page.end() < to);
  }
}
