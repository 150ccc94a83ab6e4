package feedshift.cli.admin;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.cli.console.WaitFlags;
import feedshift.core.config.Dc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "purge",
    description = "Erases the texts of deleted posts from all files of both data centers now.")
public final class PurgeCommand implements Callable<Integer> {
  private static final String PATH = "/v1/admin/purge";
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Mixin Target target = new Target();
  @Mixin WaitFlags wait = new WaitFlags();

  @Option(names = "--dc", description = "Only this data center's files: east or west.")
  @Nullable Dc only;

  /** A data center's gateways, and their answer to the order. */
  private record Order(Gateways gateways, JsonNode status) {}

  @Override
  public Integer call() throws InterruptedException {
    List<Order> orders = new ArrayList<>();
    for (Dc dc : target.dcs(only, wait.patience())) {
      Gateways gateways =
          new Gateways(
              dc,
              target.client().gateways(dc),
              target.credentials().adminTokens(),
              TIMEOUT,
              wait.patience());
      orders.add(
          new Order(
              gateways,
              gateways.post(
                  PATH + "/start", "application/json", new byte[0], PurgeCommand::statusIn)));
    }
    if (!wait.isOn) {
      System.out.println("The purge has begun. GET " + PATH + " says how far each data center is.");
      return 0;
    }
    await(orders);
    System.out.println(
        "The texts of the posts that were deleted before this purge are erased"
            + (only == null ? "" : " in the " + only)
            + ".");
    return 0;
  }

  /** Returns once all data centers are done at the same time. */
  private void await(List<Order> orders) throws InterruptedException {
    Deadline patience = Deadline.after(wait.patience());
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        List<JsonNode> running = new ArrayList<>();
        for (Order order : orders) {
          JsonNode status = statusOf(order);
          if (!status.path("state").asString().equals("done")) {
            running.add(status);
          }
        }
        if (running.isEmpty()) {
          return;
        }
        String obstacle =
            running.stream().flatMap(PurgeCommand::obstaclesIn).findFirst().orElse(null);
        if (obstacle == null) {
          patience = Deadline.after(wait.patience());
          progress.show(
              "logs and stores left: "
                  + running.stream().mapToInt(status -> status.path("waiting").size()).sum());
        } else if (patience.hasPassed()) {
          throw Failure.failed("the purge is not done, and goes on when it can. " + obstacle);
        } else {
          progress.show(obstacle);
        }
        Thread.sleep(POLL);
      }
    }
  }

  private static JsonNode statusOf(Order order) throws InterruptedException {
    JsonNode status = order.gateways().get(PATH, PurgeCommand::statusIn);
    if (Stream.of("number", "events")
        .anyMatch(field -> status.path(field).asLong() < order.status().path(field).asLong())) {
      throw Failure.failed("the log nodes that had the order have lost it: run purge again");
    }
    return status;
  }

  private static Stream<String> obstaclesIn(JsonNode status) {
    return Stream.concat(
            status
                .path("waiting")
                .valueStream()
                .filter(node -> node.path("stuck").asBoolean())
                .map(node -> node.path("node").asString() + ": " + node.path("detail").asString()),
            Stream.of(status.path("detail").asString())
                .filter(detail -> !detail.isEmpty())
                .map(detail -> status.path("dc").asString() + ": " + detail))
        .map(Gateways::printable);
  }

  static JsonNode statusIn(Gateways.Answer answer) throws IOException {
    return answer.success();
  }
}
