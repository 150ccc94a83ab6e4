package feedshift.harness;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The parts of cluster.json that a client needs. */
public record ClusterFile(String appToken, String adminToken, List<ClusterFile.Node> nodes) {
  public record Node(
      String name,
      String dc,
      List<String> roles,
      @Nullable String url,
      @Nullable String host,
      int cores,
      long pid,
      @Nullable String dataDir) {}

  public static ClusterFile read(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new RunFailed(
          file + " does not exist; start a cluster with `feedshift local up --dir D`");
    }
    try {
      ClusterFile cluster = Json.MAPPER.readValue(file, ClusterFile.class);
      if (cluster.nodes == null || cluster.gateways(0).isEmpty() || cluster.gateways(1).isEmpty()) {
        throw new RunFailed(file + " needs a gateway in each data center");
      }
      if (cluster.nodes.stream()
          .anyMatch(node -> node.url() != null && node.url().startsWith("https:"))) {
        throw new RunFailed("the load generator speaks only plain HTTP; deploy with --no-https");
      }
      if (cluster.adminToken != null) {
        return cluster;
      }
      // A deployed cluster's file has only hashes of the tokens.
      Path beside = Path.of(file + ".tokens");
      if (!Files.isRegularFile(beside)) {
        throw new RunFailed(beside + " is missing; deploy wrote it beside the cluster file");
      }
      ClusterFile tokens = Json.MAPPER.readValue(beside, ClusterFile.class);
      return new ClusterFile(tokens.appToken, tokens.adminToken, cluster.nodes);
    } catch (JacksonException e) {
      throw new RunFailed(file + " is not a cluster file"); // Jackson's message may quote a token
    }
  }

  public List<Node> nodesIn(int dc) {
    return nodes.stream().filter(node -> node.dc().equals(Share.DC_NAMES.get(dc))).toList();
  }

  List<Node> withRole(String role) {
    return nodes.stream().filter(node -> node.roles().contains(role)).toList();
  }

  List<URI> gateways(int dc) {
    return nodesIn(dc).stream().map(Node::url).filter(Objects::nonNull).map(URI::create).toList();
  }

  long machines() {
    return nodes.stream().map(Node::host).distinct().count();
  }

  /** Nodes that all run on one machine share its cores, and the harness runs there too. */
  int cores() {
    return machines() == 1
        ? Runtime.getRuntime().availableProcessors()
        : nodes.stream().mapToInt(Node::cores).sum();
  }

  @Override
  public String toString() {
    return "ClusterFile[" + nodes.size() + " nodes]"; // never the tokens
  }
}
