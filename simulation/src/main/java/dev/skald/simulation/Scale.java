package dev.skald.simulation;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What one node of a simulated cluster sends and holds, idle and loaded, at a given size. */
final class Scale {
  private static final int SHARDS_A_NODE = 4;
  private static final int CHECKOUTS_A_NODE_A_SECOND = 5;
  private static final int MEASURED_SECONDS = 3;
  private static final Duration REBUILD_AFTER = Duration.ofSeconds(4);

  /** Frames to other nodes. The peers that a node sends to are the connections it would dial. */
  static final class Traffic {
    private final List<BitSet> peers;
    private final long[] sent;

    private Traffic(int nodes) {
      peers = Stream.generate(BitSet::new).limit(nodes).toList();
      sent = new long[nodes];
    }

    private void count(Network.Frame frame) {
      if (frame.from() != frame.to()) {
        sent[frame.from()]++;
        peers.get(frame.from()).set(frame.to());
      }
    }

    double framesPerNodeSecond() {
      return Arrays.stream(sent).average().orElseThrow() / MEASURED_SECONDS;
    }

    double meanPeers() {
      return peers.stream().mapToInt(BitSet::cardinality).average().orElseThrow();
    }

    double mostFramesPerSecond() {
      return (double) Arrays.stream(sent).max().orElseThrow() / MEASURED_SECONDS;
    }

    int mostPeers() {
      return peers.stream().mapToInt(BitSet::cardinality).max().orElseThrow();
    }
  }

  private final int size;
  private final long heapBefore;
  private final World world;
  private final Cluster cluster;
  private final SplittableRandom random;

  Scale(int size) {
    this.size = size;
    // This thread keeps its last cluster until it starts another.
    World.start(new Layout(1, 1, 1, Settings.DEFAULT), 1, 0, null);
    heapBefore = heap();
    Layout layout = new Layout(size, 1, SHARDS_A_NODE * size, Settings.DEFAULT);
    world = World.start(layout.with(new Growth(0, REBUILD_AFTER), 0), 1, 0, null);
    cluster = world.cluster();
    random = cluster.newRandom();
    world.time().runFor(2000);
  }

  /** Measures it, then kills, cuts off and adds nodes under load, and audits. */
  ScaleReport.Row run() {
    Traffic idle = measure();
    double idleHeap = heapPerNode();
    SpreadLoad load = new SpreadLoad(world.client(), world.time(), random, SHARDS_A_NODE * size);
    drive(load, MEASURED_SECONDS);
    Traffic loaded = measure();
    double loadedHeap = heapPerNode();

    drive(load, MEASURED_SECONDS);
    List<Node> killed = strangers(Math.max(1, size / 100));
    killed.forEach(Node::losePower);
    Runnable mend = cluster.network().isolate(List.of(random.nextInt(size)));
    world.time().afterMillis(1500, mend);
    Reshaper reshaper = new Reshaper(cluster);
    for (int i = 0; i < killed.size(); i++) {
      reshaper.add();
      world.time().runFor(200);
    }
    for (int waited = 0; !killed.stream().allMatch(this::emptied); waited++) {
      Invariant.EVERYTHING_ENDS.require(waited < 60, () -> "Dead nodes keep their replicas");
      world.time().runFor(1000);
    }
    return new ScaleReport.Row(
        size,
        idle,
        idleHeap,
        loaded,
        loadedHeap,
        killed.size(),
        cluster.nodes().size() - size,
        load.audit());
  }

  Traffic measure() {
    Traffic traffic = new Traffic(size);
    cluster.network().watch(traffic::count);
    world.time().runFor(MEASURED_SECONDS * 1000L);
    cluster.network().watch(frame -> {});
    return traffic;
  }

  private void drive(SpreadLoad load, int seconds) {
    for (int i = 0; i < CHECKOUTS_A_NODE_A_SECOND * size * seconds; i++) {
      world.time().afterMicros(random.nextLong(seconds * 1_000_000L), load::act);
    }
  }

  /** Nodes that share no shard, so that all can die and every shard keep its quorum. */
  private List<Node> strangers(int count) {
    List<Node> all = new ArrayList<>(cluster.nodes());
    Collections.shuffle(all, random);
    List<Node> chosen = new ArrayList<>();
    BitSet near = new BitSet();
    for (Node node : all) {
      if (chosen.size() < count && !near.get(node.index())) {
        chosen.add(node);
        cluster.topology().shardsOn(node.index()).forEach(each -> each.nodes().forEach(near::set));
      }
    }
    return chosen;
  }

  private boolean emptied(Node node) {
    return cluster.topology().shardsOn(node.index()).isEmpty();
  }

  /** It includes the simulated disks, and this thread must be the only one at work. */
  private double heapPerNode() {
    return (heap() - heapBefore) / 1e6 / size;
  }

  private static long heap() {
    ManagementFactory.getMemoryMXBean().gc();
    // The present usage would count a thread's next allocation buffer, which can be 20 MB.
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }
}
