package dev.skald.core.replication;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One shard's replicas on seeded virtual time. It fails as soon as a promise is broken. */
final class Group {
  /** A message on its way. */
  record Packet(int from, int to, RaftMessage message, byte[] frame) {}

  private record Event(long at, long order, Runnable action) {}

  final SplittableRandom random;
  final ShardSpec spec;
  final boolean[][] cut;
  int checkpointEvery = 1_000_000;
  long retainedEntries = 1_000_000;
  long pinnedEntries = 1_000_000;
  int entryOverhead;
  int snapshotBytes = 100;
  int linkMicros = 100;

  /** The share of frames that are lost, repeated or late, and of disk operations that go badly. */
  double badLuck;

  /** Sees every packet sent, and says whether to lose it. */
  Predicate<Packet> lose = packet -> false;

  int restores;
  long trace;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Map<Long, Long> history = new HashMap<>();
  private final Map<Integer, Run> leaders = new HashMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private final Run[] runs;
  private long micros;
  private long order;

  Group(int size, long seed) {
    random = new SplittableRandom(seed);
    spec = new ShardSpec(0, 1, IntStream.range(0, size).boxed().toList(), 0);
    cut = new boolean[size][size];
    runs = new Run[size];
    spec.nodes().forEach(node -> machines.add(new Machine()));
  }

  /** Three replicas, with node 0 leading. */
  static Group started(long seed) {
    return started(3, seed);
  }

  static Group started(int size, long seed) {
    Group group = new Group(size, seed);
    group.spec.nodes().forEach(group::start);
    group.await(1000, () -> group.run(0).leads());
    group.pass(200);
    return group;
  }

  static void check(boolean condition, String promise) {
    if (!condition) {
      throw new AssertionError("broken: " + promise);
    }
  }

  Machine machine(int node) {
    return machines.get(node);
  }

  Run run(int node) {
    return runs[node];
  }

  List<Run> runs() {
    return List.of(runs);
  }

  /** The live leader of the highest term, or null. */
  Run leader() {
    return runs().stream()
        .filter(Run::leads)
        .max(Comparator.comparingInt(run -> run.term))
        .orElse(null);
  }

  long committed() {
    return history.size();
  }

  void start(int node) {
    runs[node] = new Run(this, node);

    runs[node].replica.start();
  }

  /** Starts it as a member that has seen its group made by a move. */
  void startAsFounder(int node) {
    runs[node] = new Run(this, node);
    runs[node].replica.waiveGuard(1);
    runs[node].replica.start();
  }

  void kill(int node) {
    if (!runs[node].dead) {
      runs[node].dead = true;
      runs[node].log.losePower();
    }
  }

  void restart(int node, Machine.Backup disk) {
    kill(node);
    machine(node).restore(disk);
    start(node);
  }

  void isolate(int node) {
    spec.nodes().forEach(other -> cut[node][other] = cut[other][node] = true);
  }

  void heal() {
    Arrays.stream(cut).forEach(row -> Arrays.fill(row, false));
  }

  /** Commits entries one after another. */
  void commit(int entries, int bytes) {
    for (int i = 0; i < entries; i++) {
      Run leader = leader();
      long before = leader.applied.index();
      check(leader.propose(bytes), "the leader takes an entry");
      await(1000, () -> leader.applied.index() > before);
    }
  }

  /** Whether a leader is known, and every live replica has applied all that is committed. */
  boolean level() {
    return leader() != null
        && runs().stream()
            .allMatch(
                run -> run.dead || (run.applied.index() == committed() && run.replica.caughtUp()));
  }

  long micros() {
    return micros;
  }

  void at(long when, Runnable action) {
    events.add(new Event(when, order++, action));
  }

  void after(long millis, Runnable action) {
    at(micros + millis * 1000, action);
  }

  void pass(long millis) {
    runUntil(millis, () -> false);
  }

  /** Returns the virtual milliseconds until {@code condition} held, or fails at the limit. */
  long await(long limitMillis, BooleanSupplier condition) {
    long from = micros;
    if (!runUntil(limitMillis, condition)) {
      throw new AssertionError(
          "not so after "
              + limitMillis
              + " ms: "
              + runs().stream().map(run -> run.replica.describe() + " at " + run.applied).toList());
    }
    return (micros - from) / 1000;
  }

  /** Says whether {@code condition} came to hold in time. */
  boolean runUntil(long millis, BooleanSupplier condition) {
    long end = micros + millis * 1000;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().at() > end) {
        micros = end;
        return false;
      }
      Event event = events.remove();
      micros = event.at();
      event.action().run();
    }
    return true;
  }

  boolean mishap() {
    return random.nextDouble() < badLuck;
  }

  long diskMicros(Machine machine) {
    return (long) machine.diskMicros + random.nextInt(mishap() ? 300_000 : machine.diskMicros);
  }

  void transmit(int from, int to, byte[] frame) {
    trace = ((trace * 31 + micros) * 31 + to) * 31 + frame.length;
    Packet packet = new Packet(from, to, MessageCodec.read(body(frame)), frame);
    if (packet.message() instanceof RaftMessage.Report report
        && spec.nodes().size() == 3
        && !report.provenOut().isEmpty()
        && !machine(from).recovering) {
      check(
          report.last().index() >= committed()
              && leaders.keySet().stream().allMatch(term -> term <= report.term()),
          "whoever says that a member is out has had a part in every commit and election");
    }
    if (packet.message() instanceof RaftMessage.Report report && report.sound()) {
      check(!machine(from).logged.rebuilding, "whoever says that it is sound would after a crash");
    }
    if (lose.test(packet) || cut[from][to] || mishap()) {
      return;
    }
    for (int copies = mishap() ? 2 : 1; copies > 0; copies--) {
      at(micros + linkMicros + random.nextInt(mishap() ? 3_000_000 : 20), () -> deliver(packet));
    }
  }

  void deliver(Packet packet) {
    Run target = runs[packet.to()];
    if (target != null) {
      target.run(() -> target.replica.receive(packet.from(), body(packet.frame())));
    }
  }

  /** Delivers a message that no replica sent. */
  void inject(int from, int to, RaftMessage message) {
    Output frame = new Output(64).u8(0);
    MessageCodec.write(message, frame);
    deliver(new Packet(from, to, message, frame.toBytes()));
  }

  /** Collects every packet from now on. */
  List<Packet> watch() {
    List<Packet> seen = new ArrayList<>();
    lose = packet -> !seen.add(packet);
    return seen;
  }

  void reached(Position position, long hash) {
    Long earlier = history.putIfAbsent(position.index(), hash);
    check(earlier == null || earlier == hash, "every replica applies the same entries");
    if (earlier == null) {
      long copies =
          machines.stream()
              .filter(machine -> machine.recovering || machine.holds(position))
              .count();
      check(2 * copies > machines.size(), "a majority syncs an entry before it is applied");
    }
  }

  void elected(int term, Run run) {
    check(leaders.put(term, run) == null, "a term has one leader");
  }

  private static Input body(byte[] frame) {
    return new Input(frame, 1, frame.length);
  }
}
