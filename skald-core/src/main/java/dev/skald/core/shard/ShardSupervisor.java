package dev.skald.core.shard;

import dev.skald.core.call.AnswersOwed;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Leadership;
import dev.skald.core.environment.Environment;
import dev.skald.core.health.ReplicaHealth;
import dev.skald.core.metrics.Counters;
import dev.skald.core.metrics.Workload;
import dev.skald.core.port.BeyondRepairException;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.SplitChild;
import dev.skald.core.replication.LeaderContact;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.UnreadableRowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running. If its store proves damaged, sets that aside and rebuilds from peers.
 * If it merely can't be read, keeps it, and starts the replica again once it can. If the replica
 * halts on a broken invariant, leaves it stopped.
 */
final class ShardSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);

  /** A learner's copy is kept this long after the leader last asked for it. */
  private static final long INVITATION_MILLIS = 15_000;

  /** Why there is no replica for now. */
  private enum Outage {
    DAMAGED("setting its store aside"),
    UNREADABLE("waiting until its store can be read"),
    HALTED("halted on a broken invariant");

    final String activity;

    Outage(String activity) {
      this.activity = activity;
    }
  }

  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private final SplitChild.Receiver childReceiver;
  private final LeaderStarts leaderStarts;
  private final Consumer<AnswersOwed> onOwed;
  private final Counters counters = new Counters();
  private final Set<Integer> assumedLost = new TreeSet<>();

  /** The node's history when the replica was opened. */
  private final History openedIn;

  private ShardSpec spec;
  private @Nullable Shard shard;

  /** A later epoch, which waits while a snapshot is being installed. */
  private @Nullable ShardSpec pending;

  /** Null while the replica runs. */
  private @Nullable Outage outage;

  private String cause = "";
  private long invitedAt;
  private boolean closed;

  ShardSupervisor(
      Environment env,
      ShardSpec spec,
      Loop loop,
      Storage storage,
      SplitChild.Receiver childReceiver,
      LeaderStarts leaderStarts,
      Consumer<AnswersOwed> onOwed) {
    this.onOwed = onOwed;
    this.leaderStarts = leaderStarts;
    this.childReceiver = childReceiver;
    this.env = env;
    this.spec = spec;
    this.loop = loop;
    log = storage.openLog(spec.id(), loop);
    store = storage.openStore(spec.id(), loop);
    openedIn = env.clusterMap().history();
    invitedAt = loop.millis();
  }

  ShardSpec spec() {
    return pending != null ? pending : spec;
  }

  /** Takes on a later epoch from the node's saved map. */
  void follow(ShardSpec next) {
    pending = next;
    stopIfHalted();
    if (!test(open -> open.replica().installing())) {
      pending = null;
      spec = next;
      with(open -> open.follow(next));
      with(open -> assumedLost.forEach(open.replica()::assumeLost));
    }
  }

  /** A node that speaks was not lost after all, and a later group must wait for it as usual. */
  void heard(int node) {
    if (!assumedLost.isEmpty()) {
      assumedLost.remove(node);
    }
  }

  void invited() {
    invitedAt = loop.millis();
  }

  /**
   * Whether it is a learner that no leader wants any more. An invitation also ends with its
   * history, since nobody asks a learner what it holds before commits are given up.
   */
  boolean uninvited() {
    return !spec().isOn(env.node())
        && (loop.millis() - invitedAt > INVITATION_MILLIS
            || !openedIn.equals(env.clusterMap().history()))
        && !env.topology().shardOf(spec.id()).isOn(env.node())
        && !test(open -> open.reconfiguration().pledged());
  }

  void close() {
    closed = true;
    with(Shard::close);
    shard = null;
  }

  /** {@code first} is true only if this node has certainly never been in the group. */
  void open(boolean first) {
    if (closed) {
      return;
    }
    outage = null;
    try {
      Shard opened =
          new Shard(
              env,
              spec,
              loop,
              log,
              store,
              counters,
              childReceiver,
              leaderStarts,
              onOwed,
              this::failed);
      shard = opened;
      if (first) {
        opened.replica().waiveGuard(0);
        opened.foundedOnItsStore();
      }
      opened.replica().start();
      assumedLost.forEach(opened.replica()::assumeLost);
    } catch (DamagedException damage) {
      failed(damage);
    }
  }

  /**
   * Gives a founding shard's replica its first entry, unless it has taken any part in the shard.
   * Returns whether all that its log was given is durable.
   */
  boolean found() {
    boolean untouched = log.term() == 0 && log.lastIndex() == 0 && store.position().index() == 0;
    if (untouched && shard != null && spec().epoch() == 0 && spec.isOn(env.node())) {
      stopReplica();
      log.saveTerm(Log.FOUNDING_ENTRY.term(), Log.NO_VOTE);
      log.append(Log.FOUNDING_ENTRY, 0);
      open(false);
    }
    return shard != null && log.synced() >= log.written();
  }

  /** Runs {@code action} on the replica, unless it is being replaced. */
  void with(Consumer<Shard> action) {
    test(
        open -> {
          action.accept(open);
          return true;
        });
  }

  /** Asks the replica, or gives false if it is being replaced. */
  boolean test(Predicate<Shard> question) {
    try {
      return shard != null && question.test(shard);
    } catch (DamagedException damage) {
      if (shard != null) {
        failed(damage);
      }
      return false;
    }
  }

  void tick(Willingness willingness, LoopLoad loopLoad) {
    stopIfHalted();
    if (shard != null && store.damaged()) {
      rebuild(new DamagedException("its store is damaged", null));
    } else if (shard != null && store.unreadable()) {
      failed(DamagedException.unproven("a read of its store has failed", null));
    }
    if (pending != null) {
      follow(pending);
    }
    with(open -> open.tick(willingnessOf(open, willingness), loopLoad));
  }

  /** A replica from which no copy could be made leaves the leading to others. */
  private Willingness willingnessOf(Shard open, Willingness ofNode) {
    return ofNode == Willingness.WILLING && open.replica().holdsUpCopies()
        ? Willingness.RELUCTANT
        : ofNode;
  }

  private void stopIfHalted() {
    String broken = shard == null ? null : shard.replica().brokenInvariant();
    if (broken != null) {
      stopFor(Outage.HALTED, broken);
    }
  }

  boolean halted() {
    stopIfHalted();
    return outage == Outage.HALTED;
  }

  /** Call it at each tick, on a voting member. */
  ReplicaHealth health() {
    return shard == null || pending != null ? ReplicaHealth.absent(spec()) : shard.health();
  }

  /** What to tell the directory, or null unless it leads and its group is not about to end. */
  @Nullable Leadership leadership(LoopLoad loopLoad) {
    LeaderContact contact = shard != null && shard.takesOrders() ? shard.replica().contact() : null;
    return contact == null ? null : new Leadership(counters.load(), loopLoad.strained(), contact);
  }

  long takeWork() {
    return counters.takeWork();
  }

  long takeCodeNanos() {
    return counters.takeCodeNanos();
  }

  void endSecond(long millis) {
    counters.endSecond(millis);
  }

  long turnsLed() {
    return shard != null && shard.leads() ? counters.load() : 0;
  }

  long syncDelayMillis() {
    return shard == null ? 0 : shard.replica().syncDelayMillis();
  }

  long queueDelayMillis() {
    return shard == null ? 0 : shard.queueDelayMillis();
  }

  void assumeLost(int node) {
    if (node != env.node() && spec().isOn(node)) {
      assumedLost.add(node);
      with(open -> open.replica().assumeLost(node));
    }
  }

  private void failed(DamagedException failure) {
    if (halted() || outage != null) {
      return;
    }
    if (failure instanceof UnreadableRowException row) {
      if (shard == null || !shard.contain(row)) {
        LOG.error("Shard {} halts here, and keeps its files", spec.id(), row);
        env.observer().unreadable(row);
        stopFor(Outage.HALTED, String.valueOf(row.getMessage()));
      }
      return;
    }
    if (failure.proven()) {
      rebuild(failure);
      return;
    }
    LOG.error(
        "Shard {} stops here until its store can be read: {}", spec.id(), failure.getMessage());
    stopFor(Outage.UNREADABLE, String.valueOf(failure.getMessage()));
    store.awaitReadable(this::resume);
  }

  private void resume() {
    if (closed) {
      return;
    }
    if (store.damaged()) {
      rebuild(new DamagedException("its store is damaged", null));
    } else {
      LOG.info("Shard {} starts again here, since its store can be read.", spec.id());
      open(false);
    }
  }

  private void stopFor(Outage outage, String cause) {
    this.outage = outage;
    this.cause = cause;
    log.setStoreStuck(true);
    stopReplica();
  }

  private void stopReplica() {
    Shard stopping = shard;
    shard = null;
    if (stopping != null) {
      stopping.close();
    }
  }

  private void rebuild(DamagedException damage) {
    if (spec.nodes().size() == 1) {
      throw new BeyondRepairException(spec.id(), "is damaged", damage);
    }
    LOG.warn(
        "Shard {} is damaged here, and will be rebuilt from its peers. Check this disk. Cause: {}",
        spec.id(),
        damage.getMessage());
    stopFor(Outage.DAMAGED, "its store is damaged");
    store.discard(() -> open(false));
  }

  ShardStatus status() {
    List<ShardStatus> status = new ArrayList<>();
    with(open -> status.add(open.status()));
    return !status.isEmpty()
        ? status.getFirst()
        : new ShardStatus(
            spec.id(),
            spec.nodes(),
            Replica.NOBODY,
            log.term(),
            0,
            0,
            false,
            outage == null ? "stopped" : outage.activity,
            cause,
            counters.totals(),
            Map.of(),
            Map.of(),
            Map.of(),
            Workload.NONE);
  }
}
