package feedshift.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.FullScale;
import feedshift.cli.sizing.LogPlanner;
import feedshift.cli.sizing.Machine;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.Balancer;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogPlan;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.core.placement.ListPairs;
import feedshift.core.placement.ZoneRisk;
import feedshift.gateway.routing.Hubs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code deploy} and the later edits of a cluster file make of zones. */
class ZonesTest {
  private static final List<String> SMALLEST =
      List.of(
          "l east 4 list zone=a",
          "a east 4 gateway,log,control,row zone=a",
          "b east 4 gateway,log,control,row zone=b",
          "c east 4 log,control,row zone=c");

  @TempDir Path dir;

  private static ClusterConfig deploy(List<String> hosts) {
    ClusterConfig config = Plans.plan(hosts);
    ClusterFile.check(config);
    ZoneChanges.requireSafe(config);
    return config;
  }

  /** Three to six zones of any sizes, in any order, with a spare machine for the list store. */
  private static List<String> anyHosts(Dc dc, Random random) {
    int zones = random.nextInt(3, 7);
    int largest = 1 + random.nextInt(1 << random.nextInt(6));
    boolean isMixed = random.nextBoolean();
    List<String> hosts = new ArrayList<>();
    for (int zone = 0; zone < zones; zone++) {
      for (int left = random.nextInt(largest) + (zone == 0 ? 2 : 1); left > 0; left--) {
        int cores = isMixed ? 1 << random.nextInt(4) : 4;
        hosts.add("%s%d %s %d zone=z%d".formatted(dc, hosts.size(), dc, cores, zone));
      }
    }
    if (random.nextBoolean()) {
      Collections.shuffle(hosts, random);
    }
    return hosts;
  }

  private static List<String> zonesOf(Layout layout, int[] nodes) {
    return IntStream.of(nodes).mapToObj(node -> layout.node(node).zone()).toList();
  }

  private static void assertTwoSurvive(Layout layout, int[] nodes) {
    List<String> zones = zonesOf(layout, nodes);
    assertThat(zones).allMatch(zone -> zones.size() - Collections.frequency(zones, zone) >= 2);
  }

  private static void assertSurvivesAnyZone(Layout layout, Dc dc) {
    assertTwoSurvive(layout, layout.nodes(dc, Role.CONTROL));
    assertThat(zonesOf(layout, layout.nodes(dc, Role.GATEWAY)).stream().distinct())
        .hasSizeGreaterThan(1);
    assertThat(zonesOf(layout, layout.nodes(dc, Role.HUB)).stream().distinct().count())
        .isNotEqualTo(1);
    IntStream.range(0, layout.partitions())
        .forEach(partition -> assertTwoSurvive(layout, layout.logReplicas(dc, partition)));
    Layout store = layout.ofRowStore(layout.newestRowStore());
    IntStream.range(0, store.shards())
        .forEach(shard -> assertTwoSurvive(layout, store.rowNodes(dc, shard)));
  }

  /** Makes the moves that are due, as the log nodes would, and shows each partition after each. */
  private static void moveSeats(Layout layout, Consumer<int[]> afterEach) {
    for (int partition = 0; partition < layout.partitions(); partition++) {
      LogSeats.Move move;
      while ((move = layout.logSeats().next(Dc.EAST, partition)) != null) {
        layout.logSeats().follow(List.of(move));
        afterEach.accept(layout.logReplicas(Dc.EAST, partition));
      }
    }
  }

  @Property(tries = 300, seed = "63")
  void anyMachinesInThreeZonesOrMoreSurviveTheLossOfEach(@ForAll long seed) {
    Random random = new Random(seed);
    ClusterConfig east = deploy(anyHosts(Dc.EAST, random));
    assertSurvivesAnyZone(new Layout(east), Dc.EAST);

    ClusterConfig both = NodeChanges.join(east, Machine.parse("west", anyHosts(Dc.WEST, random)));
    ClusterFile.check(both);
    ZoneChanges.requireSafe(both);
    Layout running = new Layout(east);
    running.update(both);
    assertSurvivesAnyZone(running, Dc.WEST);

    List<String> further =
        anyHosts(Dc.EAST, random).stream().map(line -> "second-" + line).toList();
    ClusterConfig resharded = RowStoreChanges.add(east, Machine.parse("rows", further), 40, null);
    ClusterFile.check(resharded);
    assertSurvivesAnyZone(new Layout(resharded), Dc.EAST);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 11, 12, 33})
  void anyNumberOfLogNodesListedZoneByZoneShareSeatsAndLeads(int logs) {
    List<String> hosts = new ArrayList<>();
    SMALLEST.forEach(line -> hosts.add(line.replace("log,", "")));
    IntStream.range(0, logs)
        .forEach(i -> hosts.add("log" + i + " east 4 log zone=" + "abc".charAt(3 * i / logs)));
    ClusterConfig config = deploy(hosts);
    Path file = dir.resolve("cluster.json");
    ClusterFile.write(file, config);
    Layout layout = new Layout(ClusterFile.read(file));
    assertSurvivesAnyZone(layout, Dc.EAST);
    moveSeats(layout, _ -> fail("a new cluster moves a seat"));
    Map<String, List<Long>> seatsByZone =
        IntStream.of(layout.nodes(Dc.EAST, Role.LOG))
            .boxed()
            .collect(
                Collectors.groupingBy(
                    layout::zoneOf,
                    Collectors.mapping(
                        node -> layout.logPartitionsOf(node).count(), Collectors.toList())));
    assertThat(seatsByZone.values())
        .allMatch(seats -> Collections.max(seats) - Collections.min(seats) <= 1);
    Map<Integer, Long> leads =
        IntStream.range(0, layout.partitions())
            .mapToObj(partition -> layout.logReplicas(Dc.EAST, partition)[0])
            .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    assertThat(Collections.max(leads.values()))
        .isLessThanOrEqualTo(Math.ceilDiv(layout.partitions(), logs) + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 150, 488})
  void aLargeClusterAlsoKeepsTheListCopiesOfItsContentApart(int machines) {
    Layout layout = new Layout(deploy(zoneByZone(machines)));
    assertSurvivesAnyZone(layout, Dc.EAST);
    for (int shard = layout.sharding().feedShards(); shard < layout.shards(); shard++) {
      int[] copies = layout.listNodes(Dc.EAST, shard);
      assertThat(zonesOf(layout, copies).stream().distinct()).hasSize(Math.min(copies.length, 3));
    }
  }

  @Test
  void everyListShardHasACopyOutsideAnyOneZoneOnceThereAreTwoListNodes() {
    for (int machines = 16; machines <= 120; machines++) {
      Layout layout = new Layout(deploy(zoneByZone(machines)));
      for (int shard = 0; shard < layout.shards(); shard++) {
        int[] copies =
            IntStream.concat(
                    IntStream.of(layout.listNodes(Dc.EAST, shard)),
                    IntStream.of(ListPairs.spareNode(layout, Dc.EAST, shard)))
                .filter(node -> node != ListPairs.NOBODY)
                .toArray();
        assertThat(zonesOf(layout, copies).stream().distinct())
            .as("shard %d on %d machines", shard, machines)
            .hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void evenTwoListNodesGiveEveryShardASecondCopy() {
    for (int lists = 2; lists <= 9; lists++) {
      for (int rows : new int[] {3, 6, 9}) {
        List<String> hosts = new ArrayList<>();
        IntStream.range(0, lists).forEach(i -> hosts.add("list" + i + " east 4 list"));
        IntStream.range(0, rows).forEach(i -> hosts.add("row" + i + " east 4 row"));
        IntStream.range(0, 3).forEach(i -> hosts.add("n" + i + " east 4 gateway,log,control"));
        Layout layout = new Layout(deploy(hosts));
        assertThat(IntStream.range(0, layout.shards()))
            .as("%d list and %d row nodes", lists, rows)
            .allMatch(shard ->
                layout.listNodes(Dc.EAST, shard).length > 1
                    || ListPairs.spareNode(layout, Dc.EAST, shard) != ListPairs.NOBODY);
      }
    }
  }

  @Test
  void noZoneHasAllHubsOfAJobOrAllGatewaysForWrites() {
    Layout large = new Layout(deploy(zoneByZone(488)));
    Hubs hubs = new Hubs(large, large.nodes(Dc.EAST, Role.GATEWAY)[0]);
    List<int[]> jobs = new ArrayList<>(List.of(hubs.forCuts(), hubs.forSamples()));
    IntStream.range(0, hubs.groups()).mapToObj(hubs::forAppends).forEach(jobs::add);
    assertThat(jobs).allMatch(job -> Set.copyOf(zonesOf(large, job)).size() > 1);

    Layout small = new Layout(deploy(zoneByZone(42)));
    int[] forWrites =
        IntStream.of(small.nodes(Dc.EAST, Role.GATEWAY)).filter(small::isWriteGateway).toArray();
    assertThat(Set.copyOf(zonesOf(small, forWrites))).hasSizeGreaterThan(1);
  }

  @Test
  void twoZonesHaveAllTheGatewaysThatTheOtherRolesCanKeepBusy() {
    for (int machines : new int[] {24, 39, 42, 63, 96}) {
      List<String> hosts = zoneByZone(machines);
      Layout zoned = new Layout(deploy(hosts));
      List<String> zones = zonesOf(zoned, zoned.nodes(Dc.EAST, Role.GATEWAY));
      // At full scale, gateways have two thirds of the row nodes' cores. Roles grow by three.
      double needed = (zoned.nodes(Dc.EAST, Role.ROW).length - 3) * 2.0 / 3;
      assertThat(zones)
          .as("%d machines", machines)
          .allMatch(zone -> zones.size() - Collections.frequency(zones, zone) >= needed);
    }
  }

  @Test
  void theRoomForALostZoneIsThatOfTheWeakestRole() {
    List<String> hosts = new ArrayList<>();
    for (String zone : List.of("a", "b", "c")) {
      hosts.add("g%s east %d gateway zone=%s".formatted(zone, zone.equals("a") ? 24 : 6, zone));
      hosts.add("l%s east 32 log,control zone=%s".formatted(zone, zone));
      hosts.add("r%s east 16 row zone=%s".formatted(zone, zone));
    }
    hosts.add("list east 4 list zone=a");
    assertThat(FullScale.describeRoomForLostZone(deploy(hosts), Dc.EAST))
        .contains("5,000 pages and 150,000 events");
  }

  private static List<String> zoneByZone(int machines) {
    return IntStream.range(0, machines)
        .mapToObj(
            i -> "n%d east %d zone=z%d".formatted(i, machines < 100 ? 4 : 1, 3 * i / machines))
        .toList();
  }

  @Property(tries = 200, seed = "63")
  void noChangeThatIsTakenLeavesASeatOrCopyUnsafeEvenMidway(@ForAll long seed) {
    Random random = new Random(seed);
    Layout layout = new Layout(deploy(anyHosts(Dc.EAST, random)));
    List<List<Integer>> copies = firstCopies(layout);
    for (int step = 0; step < 12; step++) {
      ClusterConfig before = layout.config();
      Role role = random.nextBoolean() ? Role.LOG : Role.ROW;
      List<Node> nodes = before.nodes().stream().filter(it -> it.roles().contains(role)).toList();
      List<String> one = List.of(nodes.get(random.nextInt(nodes.size())).name());
      String line = "new%d east 4 %s zone=z%d".formatted(step, role, random.nextInt(7));
      try {
        ClusterConfig after =
            random.nextInt(3) == 0
                ? NodeChanges.add(before, Machine.parse(line))
                : NodeChanges.setDrained(before, one, role, random.nextInt(4) > 0);
        ClusterFile.check(after);
        ZoneChanges.requireAsSafe(before, after, "");
        layout.update(after);
      } catch (Failure | ClusterFile.Invalid refusal) {
        assertThat(refusal.getMessage()).containsAnyOf("needs at least", "must be in 3 zones");
      }
      if (random.nextInt(3) == 0) {
        moveSeats(layout, holders -> assertTwoSurvive(layout, holders));
        copies = Balancer.spread(layout, Dc.EAST, copies);
        copies.forEach(holders -> assertTwoSurvive(layout, numbers(holders)));
      }
    }
  }

  @Property(tries = 200, seed = "63")
  void namingZonesMovesNothingAndMendingMakesSeatsAndCopiesSafe(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> hosts = new ArrayList<>(SMALLEST);
    for (int more = random.nextInt(1, 16); more > 0; more--) {
      String role = random.nextBoolean() ? "log" : "row";
      hosts.add("n%d east 4 %s zone=%s".formatted(more, role, "aabcd".charAt(random.nextInt(5))));
    }
    Collections.shuffle(hosts, random);
    ClusterConfig old = deploy(hosts.stream().map(line -> line.replaceAll(" zone=.", "")).toList());
    ClusterConfig named = ZoneChanges.name(old, Machine.parse("hosts", hosts));
    Layout layout = new Layout(old);
    List<List<Integer>> copies = firstCopies(layout);
    List<String> founders = founders(layout);

    layout.update(named);
    moveSeats(layout, _ -> fail("naming the zones moves a seat"));
    assertThat(founders(new Layout(named))).isEqualTo(founders);
    ClusterConfig mended = LogPlanner.mend(named, Dc.EAST);
    assertThat(ZoneRisk.ofSeats(layout, Dc.EAST).isEmpty()).isEqualTo(mended.equals(named));

    ClusterFile.check(mended);
    layout.update(mended);
    moveSeats(layout, _ -> {});
    assertSurvivesAnyZone(layout, Dc.EAST);
    assertThat(founders(new Layout(mended))).isEqualTo(founders);
    assertThat(LogPlanner.mend(mended, Dc.EAST)).isEqualTo(mended);
    Balancer.spread(layout, Dc.EAST, copies)
        .forEach(holders -> assertTwoSurvive(layout, numbers(holders)));
  }

  private static List<String> founders(Layout layout) {
    return IntStream.range(0, layout.partitions())
        .mapToObj(partition -> Arrays.toString(layout.logSeats().founders(Dc.EAST, partition)))
        .toList();
  }

  private static List<List<Integer>> firstCopies(Layout layout) {
    return IntStream.range(0, layout.shards())
        .mapToObj(shard -> IntStream.of(layout.rowNodes(Dc.EAST, shard)).boxed().toList())
        .toList();
  }

  private static int[] numbers(List<Integer> nodes) {
    return nodes.stream().mapToInt(node -> node).toArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 12, 15, 18, 24, 42, 150})
  void withNoZonesNamedEachRoleIsSpreadForEitherOrderOfTheLines(int machines) {
    Layout layout = new Layout(deploy(Plans.hosts(machines, 4).subList(0, machines)));
    List<IntFunction<Integer>> orders = List.of(line -> 3 * line / machines, line -> line % 3);
    for (IntFunction<Integer> zoneOfLine : orders) {
      for (Role role : List.of(Role.CONTROL, Role.LOG, Role.ROW, Role.GATEWAY)) {
        int[] nodes = layout.nodes(Dc.EAST, role);
        List<Integer> zones = IntStream.of(nodes).mapToObj(zoneOfLine).toList();
        assertThat(zones)
            .as("%s on lines %s", role, Arrays.toString(nodes))
            .allMatch(zone -> Collections.frequency(zones, zone) <= Math.ceilDiv(nodes.length, 3));
      }
    }
  }

  @Test
  void deployRefusesMachinesThatCannotSurviveAndSaysWhy() {
    Map.of(
            "zone=c|zone=b", "machines are only in zone a and zone b",
            " zone=c|", "all need zone=NAME, unlike c",
            "zone=c|zone=", "line 4: a zone's name takes letters",
            "zone=c|zone=c zone=d", "this line names two",
            "zone=c|zone=A", "the zones a and A of the east differ only in case",
            "b east 4 gateway,|b east 4 ",
                "gateway nodes are only in zone a, and must be in 2 zones")
        .forEach((edit, message) -> {
          String[] parts = edit.split("\\|", -1);
          List<String> hosts =
              SMALLEST.stream().map(line -> line.replace(parts[0], parts[1])).toList();
          assertThatThrownBy(() -> deploy(hosts)).hasMessageContaining(message);
        });
    for (Role role : List.of(Role.CONTROL, Role.LOG, Role.ROW)) {
      List<String> hosts = new ArrayList<>(SMALLEST);
      hosts.set(3, hosts.get(3).replaceAll(role + ",|," + role + "(?= )", ""));
      hosts.add("d east 4 " + role + " zone=b");
      assertThatThrownBy(() -> deploy(hosts))
          .hasMessageContaining(role + " nodes are only in zone a and zone b, and must be in 3");
    }
  }

  @Test
  void laterChangesNameZonesAsTheOthersDoAndKeepThreeOfThem() {
    ClusterConfig zoned = deploy(SMALLEST);
    assertThatThrownBy(() -> NodeChanges.add(zoned, Machine.parse("d east 4 row")))
        .hasMessageContainingAll("d needs zone=NAME", "2 in zone a, 1 in zone b");
    ClusterConfig plain = deploy(Plans.hosts(4, 4));
    assertThatThrownBy(() -> NodeChanges.add(plain, Machine.parse("d east 4 row zone=a")))
        .hasMessageContaining("feedshift zones name");

    ClusterConfig grown = NodeChanges.add(zoned, Machine.parse("d east 4 log,row zone=a"));
    for (ClusterConfig unsafe :
        List.of(
            NodeChanges.setDrained(grown, List.of("c"), Role.LOG, true),
            NodeChanges.setDrained(grown, List.of("c"), Role.ROW, true),
            NodeChanges.moveToZone(grown, "c", "b"))) {
      assertThatThrownBy(() -> ZoneChanges.requireAsSafe(grown, unsafe, ""))
          .hasMessageContaining("only in zone a and zone b");
    }
    assertThat(NodeChanges.move(grown, "c", "elsewhere").nodes().get(3).zone()).isEqualTo("c");

    Layout layout = new Layout(grown);
    moveSeats(layout, holders -> assertTwoSurvive(layout, holders));
    layout.update(NodeChanges.moveToZone(grown, "d", "b"));
    assertThat(ZoneRisk.ofSeats(layout, Dc.EAST)).isNotEmpty();
    moveSeats(layout, _ -> {});
    assertSurvivesAnyZone(layout, Dc.EAST);
  }

  @Test
  void aClusterThatIsUnsafeMayGetBetterButNoWorse() {
    List<String> hosts =
        List.of(
            "l east 4 list zone=a",
            "a1 east 4 gateway,log,control,row zone=a",
            "a2 east 4 log,control,row zone=a",
            "a3 east 4 log,row zone=a",
            "b1 east 4 gateway,log,control,row zone=b");
    ClusterConfig inTwo =
        ZoneChanges.name(
            deploy(hosts.stream().map(line -> line.replaceAll(" zone=.", "")).toList()),
            Machine.parse("hosts", hosts));
    ClusterConfig inOne = NodeChanges.setDrained(inTwo, List.of("b1"), true);
    ZoneChanges.requireAsSafe(inOne, inTwo, "");
    ZoneChanges.requireAsSafe(inTwo, NodeChanges.setDrained(inTwo, List.of("a3"), true), "");
    assertThatThrownBy(() -> ZoneChanges.requireAsSafe(inTwo, inOne, ""))
        .hasMessageContaining("only in zone a, and must");
    assertThatThrownBy(() -> ZoneChanges.requireAsSafe(inTwo, withStoreIn("aab", inTwo), ""))
        .hasMessageContaining("nodes of row store 1 are only in zone a and zone b");

    Layout moved = new Layout(withStoreIn("abc", inTwo));
    assertThat(ZoneRisk.in(moved, Dc.EAST, List.of(moved.rowNodes(Dc.EAST, 0))))
        .anyMatch(risk -> risk.role() == Role.ROW);
    assertThat(ZoneRisk.in(moved, Dc.EAST, List.of(moved.ofRowStore(1).rowNodes(Dc.EAST, 0))))
        .as("once the first row store is freed")
        .noneMatch(risk -> risk.role() == Role.ROW);
  }

  private static ClusterConfig withStoreIn(String zones, ClusterConfig config) {
    List<Machine> machines =
        IntStream.range(0, zones.length())
            .mapToObj(i -> Machine.parse("new" + i + " east 4 zone=" + zones.charAt(i)))
            .toList();
    return RowStoreChanges.add(config, machines, 4, 0);
  }

  @Test
  void aRunningNodeRefusesOtherFirstSeats() {
    List<String> hosts = new ArrayList<>(SMALLEST);
    hosts.add("d east 4 log zone=a");
    ClusterConfig config = deploy(hosts);
    ClusterConfig ring =
        config.withLogPlan(
            new LogPlan(Dc.EAST, 4, List.of(), config.logPlans().getFirst().partitions()));
    assertThatThrownBy(() -> new Layout(config).update(ring)).hasMessageContaining("first_seats");
  }
}
