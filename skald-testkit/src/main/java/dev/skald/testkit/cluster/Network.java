package dev.skald.testkit.cluster;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The links between nodes. What a node sends to itself arrives once, and in order. */
public final class Network {
  /** The longest that {@link Weather} holds a frame. */
  public static final long LONGEST_DELAY_MILLIS = 8000;

  /** The chance that a frame is lost, is repeated, or is held for up to {@code delayMillis}. */
  public record Weather(double loss, double repeat, double delay, long delayMillis) {
    public static final Weather CALM = new Weather(0, 0, 0, 0);
  }

  /** A frame on its way. */
  public record Frame(int from, int to, Frames.Kind kind, byte[] bytes) {
    /** The shard or the loop that it is for. */
    public int target() {
      Input in = Frames.open(bytes);
      in.skip(1);
      return in.i32();
    }
  }

  /** Catches the frames that match, a node's own included, until it is opened. */
  public final class Trap {
    private final Predicate<Frame> matches;
    private final List<Frame> caught = new ArrayList<>();

    private Trap(Predicate<Frame> matches) {
      this.matches = matches;
    }

    public List<Frame> caught() {
      return List.copyOf(caught);
    }

    /** Stops catching. What was caught stays lost, unless it is given to {@link #deliver}. */
    public void open() {
      traps.remove(this);
    }
  }

  private final Cluster cluster;
  private final RandomGenerator random;

  /** How many cuts each link has, by {@link #link}. */
  private final Map<Long, Integer> cuts = new HashMap<>();

  private int latencyMicros;

  /** What distance adds to a frame's delay, by its sender's and its receiver's zones. */
  private final Map<List<String>, Long> distanceMicros = new HashMap<>();

  private final List<Trap> traps = new ArrayList<>();

  /** When each link's latest frame arrives, if links keep their order. */
  private @Nullable Map<Long, Long> lastArrivals;

  private Weather weather = Weather.CALM;
  private Consumer<Frame> watcher = frame -> {};

  long writes;

  Network(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    latencyMicros = random.nextInt(50, 1000);
  }

  /** Makes the round trip between any two nodes that long, on average. */
  public void setRoundTripMicros(int micros) {
    latencyMicros = Math.max(1, micros / 3);
  }

  /** Adds so much to the round trip between each node of one zone and each of another. */
  public void setDistance(String zone, String other, long roundTripMillis) {
    distanceMicros.put(List.of(zone, other), 500 * roundTripMillis);
    distanceMicros.put(List.of(other, zone), 500 * roundTripMillis);
  }

  private long distanceMicros(int from, int to) {
    return distanceMicros.isEmpty()
        ? 0
        : distanceMicros.getOrDefault(List.of(cluster.zoneOf(from), cluster.zoneOf(to)), 0L);
  }

  /** Those that the cluster has now. */
  public List<Integer> nodesIn(String zone) {
    return others(List.of()).stream().filter(n -> cluster.zoneOf(n).equals(zone)).toList();
  }

  public void setWeather(Weather weather) {
    cluster.trace().note(() -> "network: " + weather);
    this.weather = weather;
  }

  /** From now on no frame overtakes another on its link, as on one TCP connection. */
  public void keepOrder() {
    lastArrivals = new HashMap<>();
  }

  /** Ends {@link #keepOrder}. */
  public void allowOvertaking() {
    lastArrivals = null;
  }

  /** How many writes there have been. One carries all that a loop's round has for one peer. */
  public long writes() {
    return writes;
  }

  public Trap trap(Predicate<Frame> matches) {
    Trap trap = new Trap(matches);
    traps.add(trap);
    return trap;
  }

  /** Shows {@code watcher} every frame as it is sent. It must not disturb the sender. */
  public void watch(Consumer<Frame> watcher) {
    this.watcher = watcher;
  }

  /** Loses what {@code senders} send to {@code receivers}, until the result is run. */
  public Runnable cut(List<Integer> senders, List<Integer> receivers) {
    change(senders, receivers, 1);
    return () -> change(senders, receivers, -1);
  }

  /** Cuts both ways between {@code side} and all other nodes, until the result is run. */
  public Runnable isolate(List<Integer> side) {
    Runnable out = cut(side, others(side));
    Runnable in = cut(others(side), side);
    return () -> {
      out.run();
      in.run();
    };
  }

  List<Integer> others(List<Integer> side) {
    return IntStream.range(0, cluster.nodes().size())
        .boxed()
        .filter(node -> !side.contains(node))
        .toList();
  }

  private void change(List<Integer> senders, List<Integer> receivers, int by) {
    cluster
        .trace()
        .note(() -> "network: " + (by > 0 ? "cut " : "mended ") + senders + " -> " + receivers);
    for (int from : senders) {
      for (int to : receivers) {
        cuts.merge(link(from, to), by, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }

  /** Hands a frame to its node soon, whatever stands in the way. */
  public void deliver(Frame frame) {
    deliverAfter(0, frame);
  }

  void send(int from, int to, byte[] bytes) {
    Frame frame = new Frame(from, to, Frames.kind(Frames.open(bytes)), bytes);
    cluster.trace().mix(from * 64L + to, bytes);
    if (bytes.length > Frames.MAX_BYTES) {
      cluster.fail(new IllegalStateException("A frame has " + bytes.length + " bytes"));
    }
    watcher.accept(frame);
    for (Trap trap : traps) {
      if (trap.matches.test(frame)) {
        trap.caught.add(frame);
        return;
      }
    }
    if (from == to) {
      sendToSelf(frame);
      return;
    }
    if ((!cuts.isEmpty() && cuts.containsKey(link(from, to))) || happens(weather.loss)) {
      return;
    }
    long distance = distanceMicros(from, to);
    deliverAfter(inOrder(from, to, distance + delayMicros()), frame);
    if (happens(weather.repeat) && Frames.mayRepeat(bytes)) {
      deliverAfter(distance + delayMicros(), frame);
    }
  }

  private long inOrder(int from, int to, long delayMicros) {
    if (lastArrivals == null) {
      return delayMicros;
    }
    long now = cluster.time().micros();
    return lastArrivals.merge(link(from, to), now + delayMicros, Math::max) - now;
  }

  private static long link(int from, int to) {
    return (long) from * 100_003 + to;
  }

  private void sendToSelf(Frame frame) {
    Node node = cluster.node(frame.to);
    int run = node.starts();
    cluster
        .time()
        .afterMicros(
            10,
            () -> {
              if (node.starts() == run) {
                node.receive(frame.from, frame.bytes);
              }
            });
  }

  private void deliverAfter(long micros, Frame frame) {
    cluster
        .time()
        .arriveAfterMicros(
            micros,
            () -> {
              // The directory lists a node before it starts.
              if (frame.to < cluster.nodes().size()) {
                cluster.node(frame.to).receive(frame.from, frame.bytes);
              }
            });
  }

  private long delayMicros() {
    long usual = random.nextLong(latencyMicros, 2L * latencyMicros);
    return happens(weather.delay) ? usual + random.nextLong(weather.delayMillis * 1000) : usual;
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }
}
