package feedshift.cli.admin;

import feedshift.cli.cluster.ClientFile;
import feedshift.cli.cluster.Gateways;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.cli.console.WaitFlags;
import feedshift.core.config.Dc;
import feedshift.core.config.View;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "views", description = "Shows and builds the optional views, likes and graph.")
public final class ViewsCommand {
  private static final String PATH = "/v1/admin/views";
  private static final Duration POLL = Duration.ofMillis(300);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration LIST_PATIENCE = Duration.ofSeconds(5);

  /** The data centers that a command is for. */
  static final class Sides {
    @Mixin Target target = new Target();

    @Option(names = "--dc", paramLabel = "DC", description = "Only east, or only west.")
    @Nullable Dc only;

    List<Gateways> open(Duration patience) throws InterruptedException {
      ClientFile client = target.client();
      return target.dcs(only, patience).stream()
          .map(dc ->
              new Gateways(
                  dc, client.gateways(dc), target.credentials().adminTokens(), TIMEOUT, patience))
          .toList();
    }
  }

  @Command(description = "Shows each view's state in each data center.")
  void list(@Mixin Sides sides) throws InterruptedException {
    for (Gateways side : sides.open(LIST_PATIENCE)) {
      JsonNode status = side.get(PATH, PurgeCommand::statusIn);
      status.path("views").forEach(view -> System.out.println(describe(status, view)));
    }
  }

  @Command(
      description =
          "Builds a view from the whole log while the cluster serves, verifies it, and then serves it.")
  void enable(
      @Parameters(paramLabel = "NAME", description = "likes or graph.") View view,
      @Mixin Sides sides,
      @Mixin WaitFlags wait)
      throws InterruptedException {
    List<Gateways> chosen = sides.open(wait.patience());
    for (Gateways side : chosen) {
      side.post(
          PATH + "/" + view + "/enable", "application/json", new byte[0], PurgeCommand::statusIn);
    }
    if (!wait.isOn) {
      System.out.println(
          "The view "
              + view
              + " is enabled. To see whether it serves yet, run: feedshift views list");
      return;
    }
    try (ProgressLine progress = new ProgressLine()) {
      for (Gateways side : chosen) {
        await(view, side, wait.patience(), progress);
      }
    }
    System.out.println("The view " + view + " serves.");
  }

  private static void await(View wanted, Gateways side, Duration patience, ProgressLine progress)
      throws InterruptedException {
    for (Deadline deadline = Deadline.after(patience); ; Thread.sleep(POLL)) {
      JsonNode status = side.get(PATH, PurgeCommand::statusIn);
      JsonNode view = status.path("views").path(wanted.ordinal());
      String state = view.path("state").asString();
      if (state.equals("serving")) {
        return;
      } else if (state.equals("off")) {
        throw Failure.failed("control has lost the command: run views enable again");
      } else if (!view.path("blocked").asBoolean()) {
        deadline = Deadline.after(patience);
      } else if (deadline.hasPassed()) {
        throw Failure.failed(
            "the build is held up, and goes on when it can. " + describe(status, view));
      }
      progress.show(describe(status, view));
    }
  }

  private static String describe(JsonNode status, JsonNode view) {
    String state = view.path("state").asString();
    String detail = view.path("detail").asString();
    return Gateways.printable(
        "%s  %-6s %s%s%s"
            .formatted(
                status.path("dc").asString(),
                view.path("name").asString(),
                state,
                state.equals("building")
                    ? " " + (int) (100 * view.path("progress").asDouble()) + "%"
                    : "",
                detail.isEmpty() ? "" : ": " + detail));
  }
}
