package feedshift.gateway.admin;

import feedshift.core.api.CommandOrder;
import feedshift.core.api.ControlApi;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.DcState;
import feedshift.core.api.VersionApi;
import feedshift.core.config.Role;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.status.StatusBoard;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code /v1/admin/migration}: the move's status and commands. */
public final class MigrationEndpoint {
  public static final String PATH = "/v1/admin/migration";
  public static final String AFTER = "after";
  public static final String LAST_COMMAND = "last_command";

  private static final String NONCE = "nonce";
  private static final int MAX_COMMAND_BYTES = 256 * 1024;

  private final GatewayNode node;
  private final Loop loop;

  /** Like the parser of events, it keeps no table of the field names that clients send. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  public MigrationEndpoint(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void status(Exchange exchange) {
    node.status().refresh(loop, () -> exchange.send(statusAnswer(200)));
  }

  public void command(Exchange exchange, Action action, String sender) {
    ControlApi.Command command = parse(exchange.request(), action, sender);
    if (action != Action.START || !awaitsOpening()) {
      send(exchange, command);
      return;
    }
    node.status()
        .refresh(
            loop,
            () -> {
              if (awaitsOpening()) {
                exchange.send(
                    new Problem(
                            503,
                            "control has not opened the move to the newest row store; copy the cluster file to every machine, and send the command again")
                        .toResponse());
              } else {
                send(exchange, command);
              }
            });
  }

  /** Whether a start could go to a move that is over, since control lacks this node's file. */
  private boolean awaitsOpening() {
    int newest = node.layout().newestRowStoreInUse(node.dc());
    StatusBoard.Seen seen = node.status().latest();
    if (seen == null) {
      return newest > 0;
    }
    Status status = seen.status();
    return status.rowStore() < newest
        && (areAll(status, ControlApi.ShardState.FINISHED)
            || (status.reshard() != null && areAll(status, ControlApi.ShardState.IDLE)));
  }

  private static boolean areAll(Status status, ControlApi.ShardState state) {
    return status.shards().stream().allMatch(shard -> shard.state() == state);
  }

  public void limit(Exchange exchange, String sender) {
    int percent = 0;
    long after = 0;
    long nonce = newNonce();
    for (Map.Entry<String, JsonNode> member : members(exchange.request().body())) {
      switch (member.getKey()) {
        case "percent" -> percent = member.getValue().isInt() ? member.getValue().intValue() : 0;
        case AFTER -> after = fromStatus(member, LAST_COMMAND);
        case NONCE -> nonce = positive(member, "a random integer above 0");
        default -> throw Problem.invalid(member.getKey(), "is not a field of this command");
      }
    }
    if (percent < 1 || percent > 100) {
      throw Problem.invalid("percent", "must be an integer from 1 to 100");
    }
    send(exchange, ControlApi.Command.limit(percent, origin(sender)).following(after, nonce));
  }

  private String origin(String sender) {
    return sender + " via " + node.layout().node(node.host().node()).name();
  }

  private void send(Exchange exchange, ControlApi.Command command) {
    new CommandDelivery(node, exchange, new OwnControl(command)).start(command.after(), true);
  }

  private final class OwnControl implements CommandDelivery.Destination {
    private final ControlApi.Command command;

    OwnControl(ControlApi.Command command) {
      this.command = command;
    }

    /** One that is out of date only costs a second try. */
    @Override
    public void lastCommand(LongConsumer onId, Consumer<Response> onFailure) {
      onId.accept(Math.max(CommandOrder.lastIn(List.of()), node.status().lastCommand()));
    }

    @Override
    public void send(long after, Consumer<Response> onAnswer) {
      node.status()
          .command(
              command.following(after, command.nonce()),
              loop,
              refusal -> {
                if (refusal == null) {
                  onAnswer.accept(statusAnswer(202));
                } else {
                  Problem problem = problemOf(refusal);
                  Runnable answer = () -> onAnswer.accept(problem.toResponse());
                  if (problem.status() == CommandDelivery.OVERTAKEN) {
                    node.status().refresh(loop, answer);
                  } else {
                    answer.run();
                  }
                }
              });
    }
  }

  private static Problem problemOf(Refused refusal) {
    String why = refusal.getMessage();
    if (refusal.reason() != Refused.Reason.FAILED) {
      return new Problem(503, "control did not confirm the command (" + why + "): send it again");
    }
    return CommandOrder.OVERTAKEN.equals(why)
        ? new Problem(CommandDelivery.OVERTAKEN, why + ", so this one was not: see the status")
        : new Problem(409, "control turned the command down: " + why);
  }

  private ControlApi.Command parse(Request request, Action action, String sender) {
    int[] shards = {};
    boolean cutover = true;
    boolean throttle = true;
    long ifVersion = 0;
    long after = 0;
    long nonce = newNonce();
    for (Map.Entry<String, JsonNode> member : members(request.body())) {
      String name = member.getKey();
      if (action != Action.REBALANCE && name.equals("shards")) {
        shards = shards(member.getValue());
      } else if (action != Action.REBALANCE && name.equals("if_version")) {
        ifVersion = fromStatus(member, "version");
      } else if (name.equals(AFTER)) {
        after = fromStatus(member, LAST_COMMAND);
      } else if (name.equals(NONCE)) {
        nonce = positive(member, "a random integer above 0");
      } else if (action == Action.START && name.equals("cutover")) {
        cutover = flag(name, member.getValue());
      } else if (action == Action.START && name.equals("throttle")) {
        throttle = flag(name, member.getValue());
      } else if (action == Action.ROLLBACK && name.equals("trust_list")) {
        cutover = !flag(name, member.getValue());
      } else {
        throw Problem.invalid(name, "is not a field of this command");
      }
    }
    var command =
        new ControlApi.Command(action, shards, cutover, throttle, origin(sender), ifVersion)
            .following(after, nonce);
    return shards.length == 0 ? command.forAll(node.status().shardCount()) : command;
  }

  public static void checkSize(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new Problem(413, "a command's body is at most 256 KiB");
    }
  }

  public static Collection<Map.Entry<String, JsonNode>> members(byte[] body) {
    checkSize(body);
    try {
      JsonNode root = MAPPER.readTree(body);
      if (!root.isObject() && !root.isMissingNode()) {
        throw new Problem(400, "the body must be a JSON object");
      }
      return root.properties();
    } catch (JacksonException e) {
      throw new Problem(400, "the body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  private int[] shards(JsonNode list) {
    int count = node.status().shardCount();
    if (!list.isArray()
        || list.isEmpty()
        || !list.valueStream()
            .allMatch(
                shard -> shard.isInt() && shard.intValue() >= 0 && shard.intValue() < count)) {
      throw Problem.invalid("shards", "must list one or more integers from 0 to " + (count - 1));
    }
    return list.valueStream().mapToInt(JsonNode::intValue).distinct().sorted().toArray();
  }

  private long newNonce() {
    return loop.random().nextLong();
  }

  private static long fromStatus(Map.Entry<String, JsonNode> member, String field) {
    return positive(member, "the " + field + " of a status");
  }

  private static long positive(Map.Entry<String, JsonNode> member, String what) {
    JsonNode value = member.getValue();
    if (!(value.isInt() || value.isLong()) || value.longValue() < 1) {
      throw Problem.invalid(member.getKey(), "must be " + what);
    }
    return value.longValue();
  }

  private static boolean flag(String name, JsonNode value) {
    if (!value.isBoolean()) {
      throw Problem.invalid(name, "must be true or false");
    }
    return value.booleanValue();
  }

  private Response statusAnswer(int code) {
    StatusBoard.Seen seen = node.status().latest();
    if (seen == null) {
      return new Problem(503, "control has no leader").toResponse();
    }
    Status status = seen.status();
    JsonOut json = new JsonOut().beginObject().name("dc").string(node.dc().toString());
    writeShards(json.name("shards"), status.shards());
    ControlApi.Reshard reshard = status.reshard();
    if (reshard != null) {
      json.name("reshard").beginObject();
      json.name("source").number(reshard.source()).name("target").number(reshard.target());
      json.name("serving").number(status.visible().rowStore());
      writeShards(json.name("source_shards"), reshard.sourceShards());
      json.endObject();
    }
    if (node.hasAbandonedPeer()) {
      json.name("abandoned").string(node.dc().other().toString());
      json.name("held_back").number(node.heldBackBy(status.visible()));
    }
    writeClusterVersion(json);
    json.name("version").number(status.version());
    json.name(LAST_COMMAND).number(CommandOrder.lastIn(status.audit()));
    json.name("age_ms").number((node.host().nanoTime() - seen.atNanos()) / 1_000_000);
    json.name("pace").decimal(status.pace()).name("pace_held_by").string(status.paceHeldBy());
    json.name("limit_percent").number(status.limitPercent() > 0 ? status.limitPercent() : 100);
    if (status.secondsLeft() > 0) {
      json.name("seconds_left").decimal(status.secondsLeft());
    }
    if (status.progress() > 0) {
      json.name("progress").decimal(status.progress());
    }
    json.name("lag_ms").number(status.lagMillis());
    long behind = node.freshness().secondsBehindIfParted();
    if (behind > 0) {
      json.name("behind_seconds").number(behind);
    }
    json.name("visible_cut").number(status.visible().number());
    json.name("visible_events").number(status.visible().events());
    json.name("page_p99_ms").decimal(status.pageP99Micros() / 1000.0);
    json.name("ack_p99_ms").decimal(status.ackP99Micros() / 1000.0);
    writeListStore(json, status);
    json.name("requests").beginObject();
    HistoryEndpoint.write(json, node.status().history().recent(node.host().wallMillis()));
    json.endObject().name("audit").beginArray();
    status.audit().forEach(entry -> AuditEndpoint.write(json, entry));
    return Response.json(code, json.endArray().endObject());
  }

  private void writeClusterVersion(JsonOut json) {
    DcState state = node.dcState();
    VersionApi.Recorded told = state == null ? null : state.clusterVersion();
    json.name("cluster_version").beginObject();
    json.name("recorded").string(node.layout().version().release());
    json.name("detail").string(told == null ? "" : told.detail()).endObject();
  }

  private void writeListStore(JsonOut json, Status status) {
    json.name("list_store").beginObject();
    json.name("refusal").string(node.status().lastWordOnRoom().noRoom());
    ControlApi.ListUsage lists = status.lists();
    if (lists != null) {
      json.name("fullness").decimal(lists.fullness());
      json.name("kept_fullness").decimal(lists.keptFullness()).name("given_up").beginArray();
      Arrays.stream(lists.givenUp()).forEach(json::number);
      json.endArray();
    }
    json.endObject();
  }

  private void writeShards(JsonOut json, List<ControlApi.ShardStatus> shards) {
    json.beginArray();
    for (int shard = 0; shard < shards.size(); shard++) {
      writeShard(json, shard, shards.get(shard));
    }
    json.endArray();
  }

  private void writeShard(JsonOut json, int shard, ControlApi.ShardStatus status) {
    json.beginObject().name("shard").number(shard);
    json.name("serving").string(Role.servingIn(status.epoch()).toString());
    json.name("epoch").number(status.epoch());
    json.name("state").string(status.state().name().toLowerCase(Locale.ROOT));
    json.name("goal").string(status.goal().name().toLowerCase(Locale.ROOT));
    // A node that is down has rebuilt nothing, whatever it reported last.
    boolean isStuck = status.state() == ControlApi.ShardState.ROLLING_BACK && status.blocked();
    json.name("progress").decimal(isStuck ? 0 : status.progress());
    json.name("entries").number(status.entries());
    json.name("paused").bool(status.paused()).name("detail").string(status.detail());
    writeNames(json.name("holders"), status.holders());
    writeNames(json.name("live"), status.live());
    writeNames(json.name("rows"), status.rows());
    writeNames(json.name("unverified"), status.unverified());
    json.name("relocating").bool(status.relocating());
    json.name("mismatch").string(status.mismatch());
    json.name("blocked").bool(status.blocked()).name("verifying").bool(status.verifying());
    json.name("verified_cut").number(status.verifiedCut());
    json.endObject();
  }

  private void writeNames(JsonOut json, int[] nodes) {
    json.beginArray();
    Arrays.stream(nodes).forEach(number -> json.string(node.layout().nameOf(number)));
    json.endArray();
  }
}
