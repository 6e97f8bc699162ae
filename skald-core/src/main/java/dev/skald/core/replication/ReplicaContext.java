package dev.skald.core.replication;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.scheduler.Pace;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** What every part of a replica needs: who it is, its disk, its loop and the way to its peers. */
final class ReplicaContext {
  private static final long POLL_MILLIS = 5;

  final int node;
  final ShardSpec spec;
  final boolean learner;
  final List<Integer> peers;
  final Loop loop;
  final Log log;
  final Store store;
  final Exports exports = new Exports(this);
  final Budget.Account unappliedMemory;
  final Budget.Account keptMemory;

  /** See {@link Replica#setReluctant}. */
  boolean reluctant;

  /** See {@link Replica#setSuccession}. */
  List<Integer> succession;

  /** Whether a peer was warm when this replica started. */
  boolean warmPeer;

  private final Replica.Owner owner;
  private final Budget.Account readMemory;
  private long readBytes;
  private final Consumer<BrokenInvariantException> onBroken;

  /** The room that the owner's frames have beyond what is asked for. */
  private int spareBytes;

  private long lastIndex = Long.MAX_VALUE;
  private int nextGroupsFloor;
  private Phase phase = Phase.NEW;

  ReplicaContext(
      int node,
      ShardSpec spec,
      Loop loop,
      Log log,
      Store store,
      Replica.Owner owner,
      Consumer<BrokenInvariantException> onBroken) {
    this.learner = !spec.nodes().contains(node);
    this.node = node;
    this.spec = spec;
    succession = spec.nodes();
    this.peers = spec.nodes().stream().filter(member -> member != node).toList();
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.owner = owner;
    this.onBroken = onBroken;
    unappliedMemory = owner.budgets().of(Use.UNAPPLIED_ENTRIES).open(loop::millis);
    keptMemory = owner.budgets().of(Use.KEPT_ENTRIES).open(loop::millis);
    readMemory = owner.budgets().of(Use.LOG_READS).open(loop::millis);
  }

  /** As operators count nodes. */
  static String name(int node) {
    return "n" + (node + 1);
  }

  boolean cold() {
    return owner.cold();
  }

  boolean busy() {
    return owner.busy();
  }

  boolean wouldRatherFollow() {
    return reluctant || (cold() && warmPeer);
  }

  long now() {
    return loop.millis();
  }

  /** Handles one event, unless the replica has stopped. A broken invariant ends both. */
  void handle(Runnable event) {
    if (!closed()) {
      try {
        event.run();
      } catch (BrokenInvariantException broken) {
        onBroken.accept(broken);
      }
    }
  }

  /** Has {@code task} {@linkplain #handle handled} after a delay. */
  void after(long millis, Runnable task) {
    loop.schedule(millis, () -> handle(task));
  }

  /** Runs {@code task}, which copies so many bytes, as soon as the node's pace lets it. */
  void whenPaced(int bytes, Runnable task) {
    long wait = owner.copyingPace().book(bytes, now());
    if (wait == 0) {
      task.run();
    } else {
      after(wait, task);
    }
  }

  /** See {@link Pace#yielding}. */
  boolean yielding() {
    return owner.copyingPace().yielding();
  }

  /**
   * Has the result of {@link Log#read} {@linkplain #handle handled}. The read waits until the node
   * has room.
   */
  void read(long from, int maxBytes, Consumer<List<Log.Entry>> then) {
    if (!readMemory.pollForRoom()) {
      after(POLL_MILLIS, () -> read(from, maxBytes, then));
      return;
    }
    chargeReads(maxBytes);
    log.read(
        from,
        maxBytes,
        entries -> {
          chargeReads(-maxBytes);
          handle(() -> then.accept(entries));
        });
  }

  private void chargeReads(int change) {
    readBytes += change;
    readMemory.hold(readBytes);
  }

  void send(int peer, RaftMessage message) {
    loop.send(peer, encode(message));
  }

  void broadcast(RaftMessage message) {
    byte[] frame = encode(message);
    peers.forEach(peer -> loop.send(peer, frame));
  }

  /** Asks for a buffer that an append will fill exactly, which saves copying its payloads twice. */
  byte[] encode(RaftMessage message) {
    int capacity = Math.max(0, MessageCodec.size(message) - spareBytes);
    Output out = owner.newFrame(capacity);
    spareBytes = Math.max(0, out.array().length - out.size() - capacity);
    MessageCodec.write(message, out);
    return out.size() == out.array().length ? out.array() : out.toBytes();
  }

  /** Gives the owner a committed entry. */
  void apply(Log.Entry entry) {
    Position position = new Position(entry.term(), entry.index());
    if (Exclusion.isIn(entry.payload())) {
      owner.applyMembership(position, entry.payload());
    } else {
      owner.apply(position, entry.payload());
    }
  }

  /** See {@link Replica.Owner#writes}. */
  boolean writes(int format) {
    return owner.writes(format);
  }

  /** See {@link Replica.Owner#mayStartEmpty}. */
  boolean mayStartEmpty() {
    return owner.mayStartEmpty();
  }

  /** See {@link Replica.Owner#knowsTheTime}. */
  boolean knowsTheTime(int peer) {
    return owner.knowsTheTime(peer);
  }

  /** See {@link Replica.Owner#date}. */
  long date() {
    return owner.date();
  }

  /** See {@link Replica.Owner#verdict}. */
  byte[] verdict(OptionalLong takenAt) {
    return owner.verdict(takenAt);
  }

  /** See {@link Replica.Owner#distanceMillis}. */
  long distanceMillis(int peer) {
    return owner.distanceMillis(peer);
  }

  /** Whether the log and the node have room for a peer's entries. */
  boolean takesEntries() {
    return !installing() && log.trouble() == null && unappliedMemory.pollForRoom();
  }

  /** See {@link Replica.Owner#mayOffer}. */
  boolean mayOffer() {
    return owner.mayOffer();
  }

  /** Whether the store lacks entries that the log has dropped. Only a bad disk does that. */
  boolean storeLost() {
    return log.firstIndex() > store.position().index() + 1;
  }

  /** See {@link Replica#end}. */
  void end(long index, int floor) {
    lastIndex = index;
    nextGroupsFloor = floor;
  }

  boolean ended() {
    return lastIndex != Long.MAX_VALUE;
  }

  /** How much of the log up to {@code committed} stays committed in any later group. */
  long lasting(long committed) {
    return Math.min(committed, lastIndex);
  }

  /** Whether its term belongs to the next group. */
  boolean outlived() {
    return nextGroupsFloor > 0 && log.term() >= nextGroupsFloor;
  }

  Phase phase() {
    return phase;
  }

  void become(Phase next) {
    phase = phase.become(next);
    if (phase.over()) {
      unappliedMemory.close();
      keptMemory.close();
    }
  }

  boolean installing() {
    return phase == Phase.INSTALLING;
  }

  boolean closed() {
    return phase.over();
  }
}
