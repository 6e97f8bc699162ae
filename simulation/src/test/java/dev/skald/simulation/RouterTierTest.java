package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.relay.RouterTier;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Tidewell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eighteen hosts in trios, and three routers. Host 9 sends through router 18, and then 20. */
class RouterTierTest {
  private static final int HOSTS = 18;
  private static final int HOST = 9;
  private static final int ITS_ROUTER = 18;
  private static final int OTHER_ROUTER = 19;
  private static final int ITS_SPARE = 20;
  private static final int FAR_HOST = 4;

  /** Longer than any read takes that is sent only once. */
  private static final long PROMPT_MILLIS = 60;

  private Cluster cluster = found(3);
  private Timeline time = cluster.time();
  private final RandomGenerator random = cluster.newRandom();

  /** The pairs of hosts of different trios that have exchanged any frame. */
  private final Set<String> directLinks = new TreeSet<>();

  private Cluster found(int routers) {
    Cluster founded = new Site(HOSTS, 1, routers, 2000).found(Tidewell.app(Provider.ADDRESS));
    founded.time().runFor(2500);
    founded.network().watch(this::noteLink);
    return founded;
  }

  private void noteLink(Network.Frame frame) {
    if (Math.max(frame.from(), frame.to()) < HOSTS && frame.from() / 3 != frame.to() / 3) {
      directLinks.add(frame.from() + " to " + frame.to());
    }
  }

  @Test
  void aHostHasLinksOnlyToItsTrioAndTwoRouters() {
    Set<Integer> peers = new TreeSet<>();
    cluster
        .network()
        .watch(
            frame -> {
              if (frame.from() == HOST || frame.to() == HOST) {
                peers.addAll(List.of(frame.from(), frame.to()));
              }
            });
    assertAllReadsPrompt();
    time.runFor(2000);
    assertThat(peers).containsExactly(HOST, 10, 11, ITS_ROUTER, ITS_SPARE);
  }

  @Test
  void everyLoopOfARouterHasLinks() {
    Set<Integer> loops = new TreeSet<>();
    cluster
        .network()
        .watch(
            frame -> {
              if (frame.from() < HOSTS && frame.to() == ITS_ROUTER) {
                loops.add(cluster.node(ITS_ROUTER).host().workerFor(frame.bytes()));
              }
            });
    time.runFor(200);
    assertThat(loops).hasSize(Site.ROUTER_LOOPS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dies", "pauses", "crawls", "is cut off", "is deaf", "is mute"})
  void theSpareTakesOverWhenARouter(String fault) {
    Node router = cluster.node(ITS_ROUTER);
    List<Integer> hosts = IntStream.range(0, HOSTS).boxed().toList();
    switch (fault) {
      case "dies" -> router.losePower();
      case "pauses" -> router.pause();
      case "crawls" -> router.setCosts(new Costs(0, 0, 100_000, 0));
      case "is cut off" -> cluster.network().isolate(List.of(ITS_ROUTER));
      case "is deaf" -> cluster.network().cut(hosts, List.of(ITS_ROUTER));
      default -> cluster.network().cut(List.of(ITS_ROUTER), hosts);
    }
    time.runFor(600);

    assertThat(chosenBy(HOST)).isEqualTo(ITS_SPARE);
    assertReadsPromptThrough(HOST, FAR_HOST, OTHER_ROUTER);
    assertThat(directLinks).isEmpty();
  }

  @Test
  void aRouterThatReturnsGetsItsHostsBackOnceItHasBeenSteady() {
    cluster.node(ITS_ROUTER).pause();
    time.runFor(1000);
    cluster.node(ITS_ROUTER).resume();
    time.runFor(1000);
    assertThat(chosenBy(HOST)).isEqualTo(ITS_SPARE);
    time.runFor(1500);
    assertThat(chosenBy(HOST)).isEqualTo(ITS_ROUTER);
  }

  @Test
  void aSlowRouterShedsItsHostsAndClientsGraduallyAndTakesThemBack() {
    RouterTier slow = cluster.node(ITS_ROUTER).host().tier();
    stutter(ITS_ROUTER, 6000);
    List<Long> counts = hostsOfItsRouterFor(6000);

    assertThat(counts).startsWith(6L).endsWith(0L).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(Set.copyOf(counts)).hasSizeGreaterThan(3);
    assertThat(slow.shedsClients()).isTrue();
    assertThat(slow.routerOf(HOST)).isEqualTo(ITS_SPARE);

    assertThat(hostsOfItsRouterFor(36_000)).endsWith(6L).isSorted();
    assertThat(slow.shedsClients()).isFalse();
    assertThat(directLinks).isEmpty();
  }

  @Test
  void routersThatAreAllSlowKeepTheirHosts() {
    cluster.network().setRoundTripMicros(40_000);
    assertThat(hostsOfItsRouterFor(6000)).containsOnly(6L);
  }

  @Test
  void aHostLooksFurtherWhenItsSpareIsSlowToo() {
    cluster = found(6);
    time = cluster.time();
    int first = chosenBy(HOST);
    stutter(first, 12_000);
    time.runUntil(() -> chosenBy(HOST) != first, 5000);
    int spare = chosenBy(HOST);
    stutter(spare, 7000);
    time.runFor(6000);
    assertThat(List.of(first, spare, chosenBy(HOST))).doesNotHaveDuplicates();
  }

  /** Has it stand still for two thirds of the time. */
  private void stutter(int node, int millis) {
    for (int at = 0; at < millis; at += 47) {
      time.afterMillis(at, cluster.node(node)::pause);
      time.afterMillis(at + 31, cluster.node(node)::resume);
    }
  }

  private List<Long> hostsOfItsRouterFor(int millis) {
    List<Long> counts = new ArrayList<>();
    for (int at = 0; at < millis; at += 100) {
      counts.add(IntStream.range(0, HOSTS).filter(host -> chosenBy(host) == ITS_ROUTER).count());
      time.runFor(100);
    }
    return counts;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyNodeHearsOfANewLeaderWithoutAsking(boolean planned) {
    int shard = cluster.topology().shardOf(readAt(HOST).hash()).id();
    if (planned) {
      cluster.node(HOST).host().retire();
    } else {
      cluster.node(HOST).losePower();
    }
    time.runUntil(
        () -> cluster.node(10).host().leading() + cluster.node(11).host().leading() == 3, 3000);
    time.runFor(30);

    int leader = cluster.node(10).host().leaderOf(shard);
    assertThat(leader).isIn(10, 11);
    assertThat(cluster.nodes())
        .allMatch(node -> !node.up() || node.host().leaderOf(shard) == leader);
  }

  @Test
  void aBusyHostIsSentOneBundleForEachCommit() {
    cluster.node(HOST).setCosts(Machines.MEASURED.costs);
    String key = keyAt("customer", HOST);
    Request call =
        Request.invoke("customer", key, "track", Json.write(new Customer.Track(1, null)), "");
    List<Long> waits = new ArrayList<>();
    for (int at = 0; at < 2000; at++) {
      long began = time.micros() + 1000L * at;
      time.afterMillis(
          at,
          () ->
              cluster
                  .node(ITS_ROUTER)
                  .submit(List.of(call), answers -> waits.add(time.micros() - began)));
    }
    time.runFor(1000);
    waits.clear();
    List<Network.Frame> bundles = new ArrayList<>();
    cluster.network().watch(bundles::add);
    time.runFor(1000);

    assertThat(bundles.stream().filter(each -> each.from() == ITS_ROUTER && each.to() == HOST))
        .hasSizeBetween(100, 126);
    // Half of the 8 ms between bundles, two round trips and the work. A second wait would add 4 ms.
    assertThat(waits.stream().mapToLong(wait -> wait).average().orElseThrow()).isLessThan(12_000);
  }

  @Test
  void routersGoAroundACutBetweenThem() {
    cluster.network().cut(List.of(OTHER_ROUTER), List.of(ITS_ROUTER));
    time.runFor(600);
    assertAllReadsPrompt();
    assertThat(directLinks).isEmpty();
  }

  @Test
  void aLeaderThatHearsOnlyItsTrioCanBeReached() {
    List<Integer> others =
        IntStream.range(0, HOSTS + 3).filter(node -> node / 3 != HOST / 3).boxed().toList();
    cluster.network().cut(List.of(HOST), others);
    cluster.network().cut(others, List.of(HOST));
    for (int second = 0; second < 6; second++) {
      assertThat(millisToRead(OTHER_ROUTER, HOST)).isLessThan(1500);
      assertThat(millisToRead(HOST, FAR_HOST)).isLessThan(1500);
      time.runFor(1000);
    }
  }

  @Test
  void aTrioThatLosesTheRoutersIsAnsweredDirectly() {
    List<Integer> trio = List.of(HOST, HOST + 1, HOST + 2);
    List<Integer> routers = List.of(HOSTS, HOSTS + 1, HOSTS + 2);
    cluster.network().cut(trio, routers);
    cluster.network().cut(routers, trio);
    time.runFor(6000);

    assertReadsPromptThrough(HOST, FAR_HOST);
    assertThat(millisToRead(OTHER_ROUTER, HOST)).isLessThan(5000);
  }

  @Test
  void removedNodesDoNotMakeAClusterTooLargeToGoDirect() {
    List<NodeSpec> gone =
        IntStream.range(HOSTS + 3, 70)
            .mapToObj(
                id -> new NodeSpec(id, "x" + id, "", "", "", "", "", NodeSpec.State.REMOVED, 1))
            .toList();
    cluster.nodes().forEach(node -> node.host().clusterMap().learn(new MapUpdate(gone, List.of())));
    IntStream.range(HOSTS, HOSTS + 3).forEach(router -> cluster.node(router).losePower());
    time.runFor(6000);

    assertReadsPromptThrough(HOST);
  }

  @Test
  void aLargeClusterKeepsItsLastLiveRouter() {
    int hosts = 66;
    cluster = new Site(hosts, 1, 1, 2000).found(Tidewell.app(Provider.ADDRESS));
    cluster.time().runFor(4000);
    String router = cluster.node(0).host().clusterMap().nodes().getLast().name();

    Request drain = Request.cluster("drain", router, Bytes.EMPTY);
    assertThat(cluster.ask(cluster.node(0), drain).status()).isEqualTo(409);
  }

  @Test
  void aSilentHostMakesNobodyOpenALink() {
    cluster.node(HOST).pause();
    for (int node = 0; node < HOSTS + 3; node++) {
      cluster.node(node).submit(List.of(readAt(HOST)), answers -> {});
    }
    time.runFor(3000);
    assertThat(millisToRead(FAR_HOST, HOST)).isLessThan(PROMPT_MILLIS);
    assertThat(directLinks).isEmpty();
  }

  @Test
  void everyNodeHearsAtOnceThatAHostsConnectionHasBroken() {
    cluster.node(HOST).crash();
    cluster.node(ITS_ROUTER).suspect(HOST);
    time.runFor(30);

    int shard = cluster.topology().shardOf(readAt(HOST).hash()).id();
    assertThat(List.of(FAR_HOST, OTHER_ROUTER, ITS_SPARE))
        .noneMatch(node -> cluster.node(node).host().leaderOf(shard) == HOST);
  }

  @Test
  void aCallWithNoKeyNeverRunsTwiceWhileRoutersFail() {
    String key = keyAt("customer", HOST);
    Request call =
        Request.invoke("customer", key, "track", Json.write(new Customer.Track(1, null)), "");
    List<Response> answers = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      time.afterMillis(
          10L * i, () -> cluster.node(FAR_HOST).submit(List.of(call), answers::addAll));
    }
    for (int router : List.of(ITS_ROUTER, OTHER_ROUTER, ITS_SPARE, ITS_ROUTER)) {
      time.runFor(700);
      cluster.node(router).pause();
      time.runFor(700);
      cluster.node(router).resume();
    }
    time.runUntil(() -> answers.size() == 600, 10_000);

    time.runFor(1000);
    long done = answers.stream().filter(answer -> answer.status() == 200).count();
    Response state = cluster.ask(cluster.node(FAR_HOST), Request.read("customer", key));
    assertThat(done).isGreaterThan(500);
    assertThat(Json.tree(state.body()).findValue("events").asLong()).isBetween(done, 600L);
  }

  @Test
  void aRouterThatStopsLosesNoFrame() {
    Node router = cluster.node(ITS_ROUTER);
    router.host().retire();
    time.afterMillis(1, () -> crashOnceUnused(router));
    for (int i = 0; i < 60; i++) {
      assertThat(millisToRead(HOST, FAR_HOST)).isLessThan(PROMPT_MILLIS);
    }
    assertThat(router.up()).isFalse();
  }

  private void crashOnceUnused(Node router) {
    if (router.host().tier().unused()) {
      router.crash();
    } else {
      time.afterMillis(1, () -> crashOnceUnused(router));
    }
  }

  @Test
  void aSmallClustersHostsGoDirectOnlyWhileEveryRouterIsGone() {
    IntStream.range(HOSTS, HOSTS + 3).forEach(router -> cluster.node(router).losePower());
    time.runFor(2500);
    assertThat(directLinks).isEmpty();
    time.runFor(3000);
    assertThat(millisToRead(HOST, FAR_HOST)).isLessThan(PROMPT_MILLIS);

    cluster.node(OTHER_ROUTER).start();
    time.runFor(1000);
    directLinks.clear();
    assertReadsPromptThrough(HOST, OTHER_ROUTER);
    assertThat(directLinks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLargeClusterWaitsForItsRoutersUntilTheyAreReplacedOrRemoved(boolean replaced) {
    int hosts = 66;
    cluster = new Site(hosts, 1, 1, 2000).found(Tidewell.app(Provider.ADDRESS));
    time = cluster.time();
    cluster.network().watch(this::noteLink);
    cluster.node(hosts).losePower();
    cluster.nodes().forEach(node -> node.suspect(hosts));
    time.runFor(6000);
    assertThat(directLinks).isEmpty();

    Reshaper operator = new Reshaper(cluster);
    operator.goThrough(cluster.node(0));
    if (replaced) {
      operator.add(true);
    } else {
      operator.tell("remove", cluster.node(hosts));
    }
    time.runFor(6000);
    assertReadsPromptThrough(HOST, hosts - 1);
    assertThat(directLinks.isEmpty()).isEqualTo(replaced);
  }

  @Test
  void aRunningClusterGainsRoutersAndLosesThemWithNoPause() {
    cluster = found(0);
    time = cluster.time();
    Reshaper operator = new Reshaper(cluster);
    for (int added = 1; added <= 3; added++) {
      operator.add(true);
      readPromptlyFor(1500);
    }
    readPromptlyFor(3000);
    directLinks.clear();
    assertAllReadsPrompt();
    assertThat(directLinks).isEmpty();

    for (int router = HOSTS; router < HOSTS + 3; router++) {
      operator.tell("remove", cluster.node(router));
      for (int seconds = 0; seconds < 15 && !cluster.node(router).removed(); seconds++) {
        readPromptlyFor(1000);
      }
      assertThat(cluster.node(router).removed()).isTrue();
      cluster.node(router).crash();
    }
    Set<Frames.Kind> kinds = new TreeSet<>();
    cluster.network().watch(frame -> kinds.add(frame.kind()));
    readPromptlyFor(500);
    assertThat(kinds).contains(Frames.Kind.REQUEST).doesNotContain(Frames.Kind.BUNDLE);
  }

  private void readPromptlyFor(long millis) {
    for (long end = time.micros() + millis * 1000; time.micros() < end; ) {
      assertThat(millisToRead(random.nextInt(HOSTS), random.nextInt(HOSTS)))
          .isLessThan(PROMPT_MILLIS);
    }
  }

  private void assertAllReadsPrompt() {
    assertReadsPromptThrough(IntStream.range(0, cluster.nodes().size()).toArray());
  }

  private void assertReadsPromptThrough(int... nodes) {
    for (int node : nodes) {
      for (int leader = 0; leader < HOSTS; leader++) {
        assertThat(millisToRead(node, leader))
            .as("%d from %d", leader, node)
            .isLessThan(PROMPT_MILLIS);
      }
    }
  }

  private int chosenBy(int host) {
    return cluster.node(host).host().tier().chosen();
  }

  private long millisToRead(int node, int leader) {
    long began = time.micros();
    assertThat(cluster.ask(cluster.node(node), readAt(leader)).status()).isEqualTo(200);
    return (time.micros() - began) / 1000;
  }

  private Request readAt(int leader) {
    return Request.read("wallet", keyAt("wallet", leader));
  }

  private String keyAt(String type, int leader) {
    return Stream.generate(() -> "k" + random.nextInt(1_000_000))
        .filter(
            key ->
                cluster.topology().shardOf(Request.read(type, key).hash()).nodes().getFirst()
                    == leader)
        .findFirst()
        .orElseThrow();
  }
}
