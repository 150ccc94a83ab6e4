package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The archive is all that an operator or an app developer needs. */
@UsesSharedCluster
class ArchiveIT {
  private static final Pattern LINK =
      Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

  private static Path home;

  @BeforeAll
  static void unpack(@TempDir Path temp) throws IOException {
    home = Shell.unpackArchive(temp).getParent().getParent();
  }

  @Test
  void everyLinkLeadsToAFileAndASectionInIt() throws IOException {
    List<Path> pages;
    try (Stream<Path> files = Files.walk(home)) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    assertThat(pages).contains(home.resolve("README.md"));
    List<String> dead = new ArrayList<>();
    for (Path page : pages) {
      for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !sections(target).contains(link.group(2)))) {
          dead.add(home.relativize(page) + link.group());
        }
      }
    }
    assertThat(dead).isEmpty();
  }

  @Test
  void theClientsExampleRunsOnTheJarsInside(Cluster cluster, @TempDir Path temp)
      throws IOException {
    String page = Files.readString(home.resolve("docs/client.md"));
    int start = page.indexOf("import feedshift");
    Path source =
        Files.writeString(
            temp.resolve("App.java"), page.substring(start, page.indexOf("```", start)));
    ProcessBuilder app =
        new ProcessBuilder(
            Shell.JAVA.toString(),
            "-cp",
            home + "/lib/client/*",
            source.toString(),
            cluster.east().url().toString());
    app.environment().put("FEEDSHIFT_TOKEN", cluster.appToken());
    assertThat(Shell.run(app).succeeded().out()).isEqualTo("Best dosa in town: 1 like\n");
  }

  @Test
  void systemdRatesTheUnitAsWellConfined() throws IOException {
    Path unit =
        Files.copy(
            home.resolve("deploy/feedshift@.service"), home.resolve("feedshift-test.service"));
    // The threshold is in tenths, of an exposure from 0 to 10.
    Shell.run(Shell.onPath("systemd-analyze"), "security", "--offline=true", "--threshold=25", unit)
        .succeeded();
  }

  /** {@link DeploymentIT} checks that real nodes have the metrics which these queries name. */
  @Test
  void theGrafanaDashboardsQueriesParseAndItsProceduresExist(@TempDir Path temp)
      throws IOException {
    JsonNode dashboard = Events.json(Files.readString(home.resolve("deploy/grafana.json")));
    List<String> procedures =
        dashboard.path("panels").findValuesAsString("description").stream()
            .filter(text -> text.contains("Runbook: "))
            .map(text -> text.replaceFirst(".*Runbook: (.*)\\.", "# $1\n"))
            .toList();
    assertThat(Files.readString(home.resolve("docs/runbook.md"))).contains(procedures);

    List<JsonNode> queries = dashboard.findValues("expr");
    assertThat(queries).isNotEmpty();
    StringBuilder rules = new StringBuilder("groups:\n- name: grafana\n  rules:\n");
    for (int i = 0; i < queries.size(); i++) {
      // A JSON string is a YAML string too. Grafana would fill in the variable.
      String query = queries.get(i).toString().replace("$__rate_interval", "1m");
      rules.append("  - {record: query").append(i).append(", expr: ").append(query).append("}\n");
    }
    Path file = Files.writeString(temp.resolve("rules.yml"), rules);
    Shell.run(Shell.onPath("promtool"), "check", "rules", file).succeeded();
  }

  private static List<String> sections(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line ->
            line.replaceFirst("#+ ", "")
                .toLowerCase(Locale.ROOT)
                .replaceAll("[^\\w -]", "")
                .replace(' ', '-'))
        .toList();
  }
}
