package feedshift.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.cli.sizing.Machine;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterConfig.Reshard;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowStoreChangesTest {
  private final ClusterConfig first = Plans.plan(Plans.hosts(9, 2));
  private final ClusterConfig second = RowStoreChanges.add(first, machines("b", 12), 40, null);

  @Test
  void aNewStoreHasItsOwnShardsAndNodes(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("cluster.json");
    ClusterFile.write(file, first);
    assertThat(Files.readString(file)).as("for earlier releases").doesNotContain("reshards");
    ClusterFile.write(file, second);
    Layout layout = new Layout(first);
    int[] before = layout.rowNodes(Dc.EAST, 3);
    layout.update(ClusterFile.read(file));

    Layout store = layout.ofRowStore(1);
    assertThat(layout.rowNodes(Dc.EAST, 3)).isEqualTo(before);
    assertThat(store.shards()).isEqualTo(40);
    assertThat(store.sharding().isSplit()).isTrue();
    assertThat(
            IntStream.range(0, 40)
                .flatMap(n -> IntStream.of(store.rowNodes(Dc.EAST, n)))
                .distinct()
                .mapToObj(layout::nameOf))
        .containsExactlyInAnyOrder("b0", "b2", "b4", "b6", "b8", "b10");
  }

  /** Those compare the two texts, and would send a later store the changes of the first. */
  @Test
  void itsNodesStateAShapeThatEarlierReleasesRefuse() {
    Layout layout = new Layout(second);
    String stated = layout.shapeOf(second.nodes().size() - 1);
    assertThat(stated).isNotEqualTo(first.shape());
    assertThat(first.fitsShape(stated)).isTrue();
    assertThat(first.fitsShape(first.shape() + "0")).isFalse();
    assertThat(layout.shapeOf(0)).isEqualTo(first.shape());
  }

  @Test
  void aFurtherRowNodeJoinsTheNewestStore() {
    ClusterConfig grown = NodeChanges.add(second, Machine.parse("more east 4"));
    assertThat(grown.rowStoreOf(grown.nodes().getLast())).isOne();
  }

  @Test
  void aRowNodeJoinsTheStoreThatItsOwnDataCenterUses() {
    ClusterConfig givenUp =
        NodeChanges.setDrained(second, List.of("b1", "b3", "b5", "b7", "b9", "b11"), true);
    ClusterConfig grown = NodeChanges.add(givenUp, Machine.parse("more west 4"));
    assertThat(grown.rowStoreOf(grown.nodes().getLast())).isZero();
  }

  @Test
  void anAbandonedDataCenterNeedsNoMachinesAndKeepsItsStore() {
    List<Dc> east = List.of(Dc.EAST);
    List<Machine> machines = machines("c", 6).stream().filter(it -> it.dc() == Dc.EAST).toList();
    ClusterConfig third =
        RowStoreChanges.retireAllBut(
            RowStoreChanges.add(second, east, machines, 3, 0), east, Set.of(0));
    ClusterFile.check(third);
    assertThat(new Layout(third).newestRowStoreInUse(Dc.WEST)).isOne();
  }

  @Test
  void aThirdStoreRetiresTheOneThatDoesNotServe() {
    ClusterConfig third =
        RowStoreChanges.retireAllBut(
            RowStoreChanges.add(second, machines("c", 6), 3, 0), second.dcs(), Set.of(1));
    ClusterFile.check(third);
    assertThat(third.drained())
        .containsExactlyInAnyOrderElementsOf(
            first.nodes().stream()
                .filter(it -> it.roles().contains(Role.ROW))
                .map(Node::name)
                .toList());
  }

  @Test
  void refusesAStoreThatCannotWork() {
    assertThatThrownBy(() -> RowStoreChanges.add(first, machines("b", 5), 8, 0))
        .hasMessageContaining("at least 3 machines in the west");
    assertThatThrownBy(() -> RowStoreChanges.add(first, machines("b", 6), 2, 2))
        .hasMessageContaining("more than the 2 content shards");
    assertThatThrownBy(
            () -> RowStoreChanges.add(first, List.of(Machine.parse("x east 1 log")), 8, 0))
        .hasMessageContaining("only row nodes");
    assertThatThrownBy(() -> ClusterFile.check(withStore(Sharding.unsplit(3), List.of("nobody"))))
        .hasMessageContaining("nobody, which is not a row node");
  }

  @Test
  void runningNodesRefuseAnyChangeToAStore() {
    Reshard store = second.reshards().getFirst();
    Layout layout = new Layout(second);
    assertThatThrownBy(() -> layout.update(withStore(Sharding.unsplit(3), store.nodes())))
        .hasMessageContaining("cannot change");
    assertThatThrownBy(
            () -> layout.update(withStore(store.sharding(), store.nodes().subList(1, 12))))
        .hasMessageContaining("b0 cannot change its row store");
    assertThatThrownBy(() -> layout.update(second.withReshards(List.of())))
        .hasMessageContaining("cannot leave");
  }

  private ClusterConfig withStore(Sharding sharding, List<String> nodes) {
    return second.withReshards(List.of(new Reshard(sharding, nodes)));
  }

  private static List<Machine> machines(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Machine.parse(prefix + i + (i % 2 == 0 ? " east 4" : " west 4")))
        .toList();
  }
}
