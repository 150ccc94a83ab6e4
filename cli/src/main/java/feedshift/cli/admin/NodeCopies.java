package feedshift.cli.admin;

import feedshift.cli.cluster.RowStoreChanges;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Role;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * A node's copies, by its data center's status.
 *
 * @param held the shards that it should hold, or -1 if there was no status
 * @param live those of them that keep up
 * @param behind those that do not and are on their way, unlike one that is paused, blocked or given
 *     up
 * @param serving those that only it can serve
 * @param placed the shards whose row copies are on it, or will be once they are built
 */
record NodeCopies(int held, int live, int behind, int serving, int placed) {
  static final NodeCopies UNKNOWN = new NodeCopies(-1, -1, 0, 0, -1);

  static NodeCopies of(ClusterConfig config, Node node, JsonNode status) {
    int rowStore = config.rowStoreOf(node);
    boolean isOfSource = rowStore == status.at("/reshard/source").asInt(-1);
    List<JsonNode> shards =
        status.at(isOfSource ? "/reshard/source_shards" : "/shards").valueStream().toList();
    Predicate<JsonNode> holds = names(config, "holders", node);
    Predicate<JsonNode> isLive = names(config, "live", node);
    boolean isList = node.roles().contains(Role.LIST);
    Predicate<JsonNode> isSeated = names(config, "rows", node);
    Predicate<JsonNode> serves =
        shard ->
            shard.path("serving").asString().equals("list") == isList
                && rowStore == status.at("/reshard/serving").asInt(0)
                && (isList || !shard.has("rows") || isSeated.test(shard));
    List<Integer> givenUp =
        status.at("/list_store/given_up").valueStream().map(JsonNode::asInt).toList();
    Predicate<JsonNode> rests =
        shard ->
            shard.path("paused").asBoolean()
                || shard.path("blocked").asBoolean()
                || (isList && givenUp.contains(shard.path("shard").asInt()));
    Predicate<JsonNode> hasStandIn =
        shard ->
            config.nodes().stream()
                .anyMatch(other ->
                    !other.equals(node)
                        && other.roles().contains(Role.LIST)
                        && names(config, "live", other).test(shard));
    boolean isRetired =
        RowStoreChanges.activeNodes(config, rowStore).stream()
            .noneMatch(other -> other.dc() == node.dc());
    return new NodeCopies(
        count(shards, holds),
        count(shards, isLive),
        count(shards, holds.and(isLive.negate()).and(serves.or(rests.negate()))),
        isList ? count(shards, holds.and(serves).and(hasStandIn.negate())) : 0,
        isRetired ? 0 : count(shards, isSeated));
  }

  boolean isKnown() {
    return held >= 0;
  }

  /** Whether no shard is on it, and a move would put none there. */
  boolean isEmptied() {
    return held == 0 && placed == 0;
  }

  @Override
  public String toString() {
    return isKnown() ? live + "/" + held : "?";
  }

  /** A gateway whose file lacks an added node gives its number. */
  static Predicate<JsonNode> names(ClusterConfig config, String field, Node node) {
    List<String> names = List.of(node.name(), "node " + config.nodes().indexOf(node));
    return shard ->
        shard.path(field).valueStream().map(JsonNode::asString).anyMatch(names::contains);
  }

  private static int count(List<JsonNode> shards, Predicate<JsonNode> test) {
    return (int) shards.stream().filter(test).count();
  }
}
