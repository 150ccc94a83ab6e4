package feedshift.harness;

import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What every node had used at one moment. */
record Usage(long nanos, Map<String, JsonNode> nodes) {
  static Usage read(Admin admin) {
    Map<String, JsonNode> nodes = admin.nodesIfAny();
    return new Usage(System.nanoTime(), nodes);
  }

  /** What was used since an earlier moment, by each set of roles that share a process. */
  ObjectNode since(Usage earlier, ClusterFile cluster) {
    double seconds = (nanos - earlier.nanos) / 1e9;
    ObjectNode byRoles = Json.MAPPER.createObjectNode();
    for (ClusterFile.Node node : cluster.nodes()) {
      JsonNode now = nodes.get(node.name());
      JsonNode then = earlier.nodes.get(node.name());
      if (now != null && then != null && isUp(now) && isUp(then)) {
        ObjectNode sums = byRoles.withObjectProperty(String.join("+", node.roles()));
        double cores = rise(then, now, "cpu_ms") / 1000 / seconds;
        add(sums, "nodes", 1);
        add(sums, "cores_used", cores);
        sums.put(
            "busiest_node_cores",
            Math.max(Report.round(cores), sums.path("busiest_node_cores").asDouble(0)));
        add(sums, "messages_per_s", rise(then, now, "messages") / seconds);
        add(sums, "network_mb_per_s", rise(then, now, "network_bytes") / 1e6 / seconds);
        add(sums, "resident_mb", now.path("resident_bytes").asDouble(0) / 1e6);
        add(sums, "disk_mb", now.path("disk_bytes").asDouble(0) / 1e6);
      }
    }
    return byRoles;
  }

  static boolean isUp(JsonNode node) {
    return node.path("up").asBoolean(false);
  }

  /** A restarted node counts from zero again. */
  static double rise(JsonNode then, JsonNode now, String field) {
    double total = now.path(field).asDouble(0);
    double before = then.path(field).asDouble(0);
    return total >= before ? total - before : total;
  }

  private static void add(ObjectNode sums, String field, double amount) {
    sums.put(field, Report.round(sums.path(field).asDouble(0) + amount));
  }
}
