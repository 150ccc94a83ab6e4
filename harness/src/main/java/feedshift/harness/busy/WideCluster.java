package feedshift.harness.busy;

import feedshift.harness.RunFailed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A local cluster with one role in each process, and enough of each role to choose from. It is
 * written as a cluster file of format 3, so that earlier releases can be measured on it too.
 */
final class WideCluster {
  /** With 30 nodes, this is as many as a local cluster has ports for. */
  private static final Map<String, Integer> COUNTS =
      Map.of("gateway", 4, "log", 3, "control", 3, "row", 3, "list", 2, Machine.LOAD, 3);

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final String HOST = "127.0.0.1";

  private WideCluster() {}

  /** The nodes, and the load generators. */
  static List<Machine> machines() {
    List<Machine> machines = new ArrayList<>();
    for (String dc : Machine.DCS) {
      for (String role : Machine.ROLES) {
        for (int number = 0; number < Objects.requireNonNull(COUNTS.get(role)); number++) {
          machines.add(new Machine(dc, role, number));
        }
      }
    }
    return machines;
  }

  /** {@code local up} then chooses the ports, and shares out the memory. */
  static void write(Path file, int listCopies) {
    ObjectNode cluster = JsonMapper.shared().createObjectNode().put("format", 3);
    for (String secret : List.of("id", "app_token", "admin_token", "secret")) {
      cluster.put(secret, UUID.randomUUID().toString());
    }
    cluster.put("partitions", 4).put("shards", 16).put("row_copies", 3).put("cut_interval_ms", 50);
    cluster.put("list_latency_micros", 200).put("row_latency_micros", 2000);
    if (listCopies > 1) {
      cluster.put("list_copies", listCopies);
    }
    ArrayNode nodes = cluster.putArray("nodes");
    for (Machine machine : machines()) {
      if (!machine.role().equals(Machine.LOAD)) {
        describe(machine, nodes.addObject(), 3 * nodes.size(), file.resolveSibling("data"));
      }
    }
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(file, cluster.toString());
    } catch (IOException e) {
      throw new RunFailed("cannot write " + file, e);
    }
  }

  private static void describe(Machine machine, ObjectNode node, int port, Path data) {
    node.put("name", machine.name()).put("dc", machine.dc()).putArray("roles").add(machine.role());
    node.put("host", HOST).put("port", port).put("relay_port", port + 1).put("pid", 0);
    node.put("data_dir", data.resolve(machine.name()).toString()).put("heap_mb", 256);
    node.put("cores", Math.clamp(CORES / 8, 1, machine.role().equals("control") ? 2 : 4));
    if (machine.role().equals("gateway")) {
      node.put("url", "http://" + HOST + ":" + (port + 2));
    }
  }
}
