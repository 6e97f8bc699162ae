package dev.skald.core.replication;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.SideJob;
import dev.skald.core.scheduler.HostLoad;
import dev.skald.core.scheduler.Pace;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.random.RandomGenerator;

/**
 * One run of a simulated process: a replica, its loop, and an owner that hashes what it applies.
 */
final class Run implements Loop, Replica.Owner {
  final Group group;
  final int node;
  final Machine machine;
  final MemoryLog log;
  final MemoryStore store;
  final RaftReplica replica;
  final HostLoad load = new HostLoad();
  Position applied;
  int term;
  int leadingTerm;
  int restores;
  boolean backlogged;
  boolean mayFetch = true;
  long installMillis;
  boolean dead;
  boolean mayHalt;
  long pausedUntil;
  Runnable onApply = () -> {};
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> diskWork = new ArrayDeque<>();
  private final long origin;
  private long hash;
  private byte[] membership;

  /** How much was committed when the read that waits began, or -1. */
  long readOf = -1;

  private long diskFreeAt;
  private boolean checkpointing;

  Run(Group group, int node) {
    this.group = group;
    this.node = node;
    machine = group.machine(node);
    random = group.random.split();
    origin = random.nextLong(-1L << 60, 1L << 60);
    log = new MemoryLog(this, machine.logged);
    store = new MemoryStore(this);
    applied = store.position();
    hash = machine.stored.hash();
    membership = machine.stored.membership();
    replica = new RaftReplica(node, group.spec, this, log, store, this);
  }

  boolean leads() {
    return !dead && leadingTerm != 0;
  }

  boolean propose(int bytes) {
    byte[] payload = new byte[bytes];
    Bytes.setLong(payload, 0, random.nextLong() >>> 1);
    boolean taken = replica.propose(leadingTerm, payload);
    replica.flush();
    return taken;
  }

  /** Runs a task as one round of the loop, once any pause is over. */
  void run(Runnable task) {
    if (dead) {
      return;
    }
    if (group.micros() < pausedUntil) {
      group.at(pausedUntil, () -> run(task));
      return;
    }
    task.run();
    replica.flush();
    Group.check(mayHalt || replica.brokenInvariant() == null, "no replica halts");
    machine.recovering &= !replica.caughtUp();
  }

  /** Runs a task after the disk's earlier work, and some more time. */
  void afterDisk(Runnable task) {
    diskFreeAt = Math.max(diskFreeAt + 1, group.micros() + group.diskMicros(machine));
    diskWork.add(task);
    group.at(diskFreeAt, () -> run(() -> diskWork.remove().run()));
  }

  @Override
  public Pace copyingPace() {
    return load.copying;
  }

  @Override
  public boolean writes(int format) {
    return true;
  }

  @Override
  public boolean mayStartEmpty() {
    return machine.mayStartEmpty;
  }

  @Override
  public Output newFrame(int capacity) {
    return new Output(capacity + 16).u8(0);
  }

  @Override
  public void apply(Position position, byte[] payload) {
    Group.check(position.index() == applied.index() + 1, "entries are applied in order");
    Group.check(
        leadingTerm == 0 || leadingTerm == position.term(), "a leader applies only its own");
    applied = position;
    hash =
        (hash * 31 + position.term()) * 1_000_003
            + payload.length
            + (payload.length == 0 ? 0 : Bytes.getLong(payload, 0));
    group.reached(position, hash);
    checkpointIfDue();
    onApply.run();
  }

  @Override
  public void applyMembership(Position position, byte[] entry) {
    membership = entry;
    apply(position, entry);
  }

  @Override
  public byte[] membership() {
    return membership;
  }

  void read() {
    if (readOf < 0 && replica.confirm(leadingTerm)) {
      readOf = group.committed();
      replica.flush();
    }
  }

  @Override
  public void confirmed() {
    Group.check(readOf >= 0 && applied.index() >= readOf, "a read sees all commits before it");
    readOf = -1;
  }

  private void checkpointIfDue() {
    long index = applied.index();
    if (!checkpointing && index - store.position().index() >= group.checkpointEvery) {
      checkpointing = true;
      store.save(
          new MemoryStore.Contents(applied, hash, membership),
          () -> {
            checkpointing = false;
            replica.checkpointed(index);
            checkpointIfDue();
          });
    }
  }

  @Override
  public boolean backlogged() {
    return backlogged || applied.index() - store.position().index() > 4L * group.checkpointEvery;
  }

  @Override
  public boolean hasRoomToApply() {
    return applied.index() - store.position().index() <= 4L * group.checkpointEvery;
  }

  @Override
  public boolean mayFetch() {
    return mayFetch;
  }

  @Override
  public void restored() {
    Group.check(store.position().index() > applied.index(), "a snapshot only moves forward");
    restores++;
    group.restores++;
    applied = store.position();
    hash = machine.stored.hash();
    membership = machine.stored.membership();
    group.reached(applied, hash);
  }

  @Override
  public void leading(int term) {
    Group.check(term == this.term && applied.term() == term, "a leader has applied all before it");
    leadingTerm = term;
    group.elected(term, this);
  }

  @Override
  public void leaderChanged(int term, int leader) {
    Group.check(term >= this.term, "terms only grow");
    this.term = term;
    if (term != leadingTerm || leader != node) {
      leadingTerm = 0;
      readOf = -1;
    }
  }

  @Override
  public long nanos() {
    return origin + group.micros() * 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    group.at(group.micros() + delayMillis * 1000, () -> run(task));
  }

  @Override
  public void deliver(int origin, byte[] frame) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(int to, byte[] frame) {
    group.transmit(node, to, frame);
  }

  @Override
  public long wallMillis() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void enterUserCode() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void runAside(SideJob job) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void exitUserCode() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis) {
    throw new UnsupportedOperationException();
  }
}
