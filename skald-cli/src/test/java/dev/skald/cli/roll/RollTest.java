package dev.skald.cli.roll;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.cli.local.Survey;
import dev.skald.cli.local.Survey.Condition;
import dev.skald.core.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rolls of modelled clusters, in virtual time. Each stop checks every shard's majority. */
class RollTest {
  /** Over twice what a real node takes. */
  private static final long RESTART_MILLIS = 30_000;

  @TempDir Path dir;
  private final Model model = new Model();

  @BeforeEach
  void makeFolder() throws IOException {
    Files.createDirectory(dir.resolve("run"));
  }

  @ParameterizedTest
  @CsvSource({
    "600,founded",
    "600,scattered",
    "600,zoned",
    "600,trios",
    "600,fives",
    "1000,scattered",
    "1000,trios"
  })
  void hundredsOfHostsTakeMinutes(int size, String layout) throws Exception {
    model.layOut(size, layout);

    assertThat(roll(fresh(), size / 10)).isEmpty();

    System.out.println(
        +size + layout + " " + model.now / 1000 + " " + model.waves.size() + model.sizes());
    assertThat(model.restarted().stream().sorted().toList())
        .isEqualTo(model.nodes.stream().sorted().toList());
    assertThat(model.sizes()).startsWith(1, 2, 4).allMatch(wave -> wave <= size / 10);
    assertThat(Duration.ofMillis(model.now)).isLessThan(Duration.ofMinutes(15));
    assertThat(dir.resolve("run")).isEmptyDirectory();
  }

  @Test
  void routersGoATenthAtATimeBesideTheOtherNodes() throws Exception {
    model.layOut(600, "trios");
    model.addRouters(30);

    assertThat(roll(fresh(), 63)).isEmpty();

    assertThat(model.restarted()).containsExactlyInAnyOrderElementsOf(model.nodes);
    assertThat(model.restarted().getFirst()).isNotIn(model.routers);
    assertThat(model.waves.values())
        .hasSizeLessThan(18)
        .allMatch(wave -> wave.stream().filter(model.routers::contains).count() <= 3);
  }

  @Test
  void noRouterStopsWhileMostOfTheOthersAreDown() throws Exception {
    model.layOut(3, "trios");
    model.addRouters(3);
    model.dead.addAll(List.of("r0", "r1"));

    assertThatThrownBy(() -> roll(fresh(), 6))
        .hasMessageContaining("The traffic needs r2, since r0 does not answer");
    assertThat(model.restarted()).containsExactlyInAnyOrder("n0", "n1", "n2");

    model.dead.remove("r1");
    assertThat(roll(resumed(), 6)).containsExactly("r0");
  }

  @Test
  void noNodeStopsWhileItsPeersAreCutApart() throws Exception {
    model.layOut(3, "trios");
    model.cutUntil = Long.MAX_VALUE;

    assertThatThrownBy(() -> roll(fresh(), 1)).hasMessageContaining("can't reach each other");
    assertThat(model.restarted()).isEmpty();

    model.cutUntil = model.now + 5000;
    roll(fresh(), 1);
    assertThat(model.restarted()).hasSize(3);
  }

  @Test
  void aDeadNodeHoldsUpOnlyItsPeersAndTheyFollowOnceItIsRebuilt() throws Exception {
    model.layOut(600, "trios");
    model.dead.add("n0");

    assertThatThrownBy(() -> roll(fresh(), 60))
        .hasMessageContaining("majority needs n1, n2, since n0 does not answer");
    assertThat(model.restarted()).hasSize(597);

    model.groups.remove(Set.of("n0", "n1", "n2"));
    model.groups.add(Set.of("n9", "n1", "n2"));
    assertThat(roll(resumed(), 60)).containsExactly("n0");
    assertThat(model.restarted()).hasSize(599).doesNotHaveDuplicates();
  }

  @Test
  void fiveCopiesCanSpareOneBesideADeadNode() throws Exception {
    model.layOut(30, "fives");
    model.dead.add("n7");

    assertThat(roll(fresh(), 3)).containsExactly("n7");
    assertThat(model.restarted()).hasSize(29);
  }

  @Test
  void aNodeThatIsAwayForAMomentIsNotLeftOut() throws Exception {
    model.layOut(1, "founded");
    model.backAt.put("n0", 5000L);

    assertThat(roll(fresh(), 1)).isEmpty();
    assertThat(model.restarted()).containsExactly("n0");
  }

  @Test
  void aWaveThatFailedIsRepeatedBeforeAnyOtherNodeIsTouched() throws Exception {
    model.layOut(60, "trios");
    model.brokenFrom = 3;

    assertThatThrownBy(() -> roll(fresh(), 6)).hasMessageContaining("has not started again");
    assertThatThrownBy(() -> roll(resumed(), 6)).hasMessageContaining("has not started again");
    assertThat(model.dead).hasSize(4);

    model.brokenFrom = Integer.MAX_VALUE;
    assertThat(roll(resumed(), 6)).isEmpty();
    assertThat(model.restarted()).hasSize(60 + 2 * 4).containsAll(model.nodes);
    assertThatThrownBy(this::resumed).hasMessageContaining("no unfinished restart");
  }

  @Test
  void nodesThatItLeftStoppedAreStartedThoughAPeerHasDiedSince() throws Exception {
    model.layOut(6, "trios");
    fresh().begin(List.of("n1", "n3"));
    model.dead.addAll(List.of("n1", "n3", "n5"));

    assertThatThrownBy(() -> roll(resumed(), 3)).hasMessageContaining("needs n4, since n5");
    assertThat(model.dead).containsExactly("n5");
    assertThat(model.sizes()).startsWith(2);
  }

  @Test
  void nodesThatDieSoonAfterTheirReturnStopIt() {
    model.layOut(600, "trios");
    model.lifeMillis = 20_000;

    assertThatThrownBy(() -> roll(fresh(), 60)).hasMessageContaining("are no longer steady");
    assertThat(model.sizes()).containsExactly(1, 2, 4);
  }

  @Test
  void aWaveWaitsForTheLastToLeadItsShards() throws Exception {
    model.layOut(3, "trios");
    model.followsMillis = 50_000;

    assertThat(roll(fresh(), 1)).isEmpty();
    assertThat(model.now).isGreaterThan(3 * (RESTART_MILLIS + model.followsMillis));
  }

  @Test
  void nodesThatHaveNoRoomToLeadDoNotStopIt() throws Exception {
    model.layOut(3, "trios");
    model.followsMillis = Long.MAX_VALUE;

    assertThat(roll(fresh(), 1)).isEmpty();
    assertThat(model.restarted()).hasSize(3);
  }

  @Test
  void aNodeThatDiesBeforeItLeadsStopsIt() {
    model.layOut(3, "trios");
    model.followsMillis = Long.MAX_VALUE;
    model.lifeMillis = 20_000;

    assertThatThrownBy(() -> roll(fresh(), 1)).hasMessageContaining("n0 has not started again");
    assertThat(model.restarted()).hasSize(1);
  }

  private RollProgress fresh() {
    return RollProgress.fresh(dir, "restart", 0);
  }

  private RollProgress resumed() throws IOException {
    return RollProgress.resume(dir, "restart");
  }

  private List<String> roll(RollProgress progress, int largestWave) throws Exception {
    return new Roll(model, progress, largestWave, Duration.ofMinutes(3), line -> {})
        .run(model.nodes, model);
  }

  private static final class Model implements Roll.Site, Roll.Restarter {
    final List<String> nodes = new ArrayList<>();
    final Set<Set<String>> groups = new LinkedHashSet<>();
    final Set<String> routers = new LinkedHashSet<>();
    final Map<String, String> zones = new HashMap<>();
    final Set<String> dead = new HashSet<>();
    final Map<String, Long> backAt = new HashMap<>();
    final Map<Long, List<String>> waves = new TreeMap<>();

    /** After this many restarts, nodes fail to start. */
    int brokenFrom = Integer.MAX_VALUE;

    /** How long a restarted node lasts. */
    long lifeMillis = Integer.MAX_VALUE;

    /** How long a restarted node is steady before it leads. */
    long followsMillis;

    long now;
    long cutUntil;

    void layOut(int size, String layout) {
      IntStream.range(0, size).forEach(node -> nodes.add("n" + node));
      if (layout.equals("zoned")) {
        IntStream.range(0, size).forEach(node -> zones.put("n" + node, "z" + node % 3));
      }
      Random random = new Random(1);
      Topology founded = Topology.even(size, 3 * size);
      for (int shard = 0; shard < 3 * size; shard++) {
        IntStream members =
            switch (layout) {
              case "founded" -> founded.shards().get(shard).nodes().stream().mapToInt(n -> n);
              case "scattered" -> random.ints(0, size).distinct().limit(3);
              case "fives" -> random.ints(0, size).distinct().limit(5);
              case "zoned" ->
                  IntStream.range(0, 3).map(zone -> 3 * random.nextInt(size / 3) + zone);
              default -> IntStream.iterate(shard / 9 * 3, node -> (node + 1) % size).limit(3);
            };
        groups.add(members.mapToObj(node -> "n" + node).collect(Collectors.toSet()));
      }
    }

    void addRouters(int count) {
      IntStream.range(0, count).forEach(router -> routers.add("r" + router));
      nodes.addAll(routers);
    }

    List<String> restarted() {
      return waves.values().stream().flatMap(List::stream).toList();
    }

    List<Integer> sizes() {
      return waves.values().stream().map(List::size).toList();
    }

    private boolean up(String node) {
      long age = now - backAt.getOrDefault(node, now);
      return !dead.contains(node) && age >= 0 && age < lifeMillis;
    }

    @Override
    public synchronized void restart(String node) {
      boolean wasUp = up(node);
      if (restarted().size() >= brokenFrom) {
        dead.add(node);
      } else {
        dead.remove(node);
      }
      waves.computeIfAbsent(now, time -> new ArrayList<>()).add(node);
      backAt.put(node, now + RESTART_MILLIS);
      for (Set<String> group : groups) {
        if (wasUp && group.contains(node) && group.size() > 1) {
          assertThat(group).filteredOn(this::up).hasSizeGreaterThan(group.size() / 2);
        }
      }
    }

    @Override
    public Survey surveyAll() {
      now += 1000;
      return survey(nodes);
    }

    @Override
    public Survey survey(List<String> asked) {
      Map<String, Survey.Node> seen = new LinkedHashMap<>();
      for (String node : asked) {
        long uptime = now - backAt.getOrDefault(node, -1_000_000L);
        Condition whenUp = uptime < followsMillis ? Condition.STEADY : Condition.LEADING;
        seen.put(
            node,
            new Survey.Node(
                up(node) ? whenUp : Condition.DOWN,
                up(node) ? uptime : Long.MAX_VALUE,
                zones.getOrDefault(node, "")));
      }
      return new Survey(seen, groups, routers);
    }

    @Override
    public boolean bridges(String node) {
      return now < cutUntil;
    }

    @Override
    public long millis() {
      return now;
    }

    @Override
    public void sleep(long millis) {
      now += millis;
    }
  }
}
