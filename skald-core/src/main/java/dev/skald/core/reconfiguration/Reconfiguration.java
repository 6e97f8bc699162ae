package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Directory;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in passing its shard from one Raft group to the next. Once the last batch has
 * committed, it polls the members of the next group, and announces that group when a quorum of its
 * members holds the batch. The argument is in journal/moving-replicas.md.
 */
public final class Reconfiguration {
  /** Starts the last batch's entry, where a plain batch has the version of its format. */
  private static final byte MARK = (byte) 0x82;

  /** How long the other members are waited for. One that is left behind starts under the guard. */
  private static final long TIMEOUT_MILLIS = 400;

  /**
   * A group that rests on a silent holder can't serve. So for this long, the old group may instead
   * replace its leader, and bring the other members level.
   */
  private static final long SILENT_HOLDER_MILLIS = 3000;

  private static final long INVITATION_MILLIS = 100;

  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final ShardSpec group;
  private final Replica replica;

  /**
   * Random. It names this replica since it was last opened, in which time it has forgotten nothing.
   */
  private final long incarnation;

  private final Map<Integer, Long> incarnations = new HashMap<>();

  /** When each member of the next group last said that it holds the last batch. */
  private final Map<Integer, Long> holders = new HashMap<>();

  /** Who has polled this replica, and is answered once the log is synced. */
  private final Set<Integer> openRequests = new HashSet<>();

  private @Nullable Placement next;
  private int leastTerm;
  private long endedAt;
  private long invitedAt;
  private boolean announced;

  public Reconfiguration(
      Environment env, Loop loop, Log log, ShardSpec group, Replica replica, long incarnation) {
    this.env = env;
    this.loop = loop;
    this.log = log;
    this.group = group;
    this.replica = replica;
    this.incarnation = incarnation;
    invitedAt = loop.millis() - INVITATION_MILLIS;
    replica.onRecovered(this::recovered);
  }

  /** Lets every replica know the last batch without looking into each. */
  public static byte[] mark(byte[] batch) {
    return new Output(batch.length + 1).u8(MARK).raw(batch).toBytes();
  }

  public static boolean isMarked(byte[] payload) {
    return payload.length > 0 && payload[0] == MARK;
  }

  /** Leaves a plain batch as it is. */
  public static byte[] unmark(byte[] payload) {
    return isMarked(payload) ? Arrays.copyOfRange(payload, 1, payload.length) : payload;
  }

  /** Ends the group if {@code state} holds its last batch. */
  public void inspect(CommittedState state) {
    Placement row = Placement.in(state);
    leastTerm = Math.max(leastTerm, floorIn(row));
    if (row != null && row.ends(group)) {
      next = row;
      endedAt = loop.millis();
      // Only a node that has lost its map can be further on. Every term that it has is another
      // group's.
      boolean justEnded = row.floor() > 0 && row.spec().generation() == group.generation() + 1;
      replica.end(state.applied(), justEnded ? row.floor() : 1);
      if (replica.leader() == env.node()) {
        tick();
      }
    }
  }

  /**
   * Looks for last batches in a log that has been replayed, which need not know that they
   * committed. Returns the least term of this group, which must be above those of the one before
   * it.
   */
  private int recovered(List<Log.Entry> unapplied) {
    int least = leastTerm;
    for (Log.Entry entry : unapplied) {
      Placement row = isMarked(entry.payload()) ? Placement.in(unmark(entry.payload())) : null;
      least = Math.max(least, floorIn(row));
      if (row != null && row.ends(group) && log.term() >= row.floor()) {
        // This node was in the next group, and has lost its map.
        replica.end(entry.index(), row.floor());
        announce(row.spec());
      }
    }
    return least;
  }

  private int floorIn(@Nullable Placement row) {
    return row != null
            && row.spec().id() == group.id()
            && row.spec().generation() == group.generation()
        ? row.floor()
        : 0;
  }

  /** Whether the last batch has committed, so that nothing more may be proposed. */
  public boolean ended() {
    return next != null;
  }

  /** Goes on in a later group, whose {@code successor} has yet to start. */
  public Reconfiguration into(ShardSpec later, Replica successor) {
    if (next != null
        && next.spec().generation() == later.generation()
        && next.founders().contains(incarnation)) {
      successor.waiveGuard(next.floor());
    }
    return new Reconfiguration(env, loop, log, later, successor, incarnation);
  }

  /** Whether others may be counting on this learner's copy. */
  public boolean pledged() {
    return announced;
  }

  /** Has the leader send its log to those of {@code nodes} that are not members. */
  void setLearners(List<Integer> nodes) {
    List<Integer> newcomers = nodes.stream().filter(node -> !group.isOn(node)).toList();
    replica.setLearners(newcomers);
    if (!newcomers.isEmpty() && loop.millis() - invitedAt >= INVITATION_MILLIS) {
      invitedAt = loop.millis();
      Output frame = Frames.start(Frames.Kind.ADD_LEARNER, group.id(), 256);
      byte[] invitation = env.clusterMap().about(group.id()).writeTo(frame).toBytes();
      newcomers.forEach(newcomer -> loop.send(newcomer, invitation));
    }
  }

  /** Asks each of {@code nodes} for its incarnation, and whether it holds the last batch. */
  void poll(List<Integer> nodes) {
    byte[] frame = start(Frames.Kind.MOVE_POLL).bool(false).toBytes();
    others(nodes).forEach(node -> loop.send(node, frame));
  }

  /** The incarnations of those of {@code nodes} that have answered since this was last asked. */
  List<Long> takeIncarnations(List<Integer> nodes) {
    incarnations.put(env.node(), incarnation);
    List<Long> taken =
        nodes.stream().filter(incarnations::containsKey).map(incarnations::get).toList();
    incarnations.clear();
    return taken;
  }

  public void receive(int node, Frames.Kind kind, Input frame) {
    if (frame.varint() != group.generation()) {
      loop.send(node, env.clusterMap().about(group.id()).toFrame());
    } else if (kind == Frames.Kind.MOVE_STATUS) {
      incarnations.put(node, frame.i64());
      if (frame.bool()) {
        holders.put(node, loop.millis());
      }
    } else if (!frame.bool()) {
      openRequests.add(node);
    } else if (next != null && next.spec().isOn(env.node()) && synced() && !announced) {
      // A learner counts as a holder only once its saved map keeps it from deleting its copy.
      announced = true;
      env.clusterMap().learnOnceSaved(next.spec());
    }
  }

  /** Called in each round of the loop. */
  public void work() {
    if (!openRequests.isEmpty() && (next == null || synced())) {
      byte[] frame = start(Frames.Kind.MOVE_STATUS).i64(incarnation).bool(next != null).toBytes();
      openRequests.forEach(node -> loop.send(node, frame));
      openRequests.clear();
    }
    if (next != null && !announced && group.isOn(env.node())) {
      if (synced()) {
        holders.put(env.node(), loop.millis());
      }
      if (holders.keySet().containsAll(next.spec().nodes())) {
        announce(next.spec());
      }
    }
  }

  public void tick() {
    if (next == null || announced || !group.isOn(env.node())) {
      return;
    }
    ShardSpec moved = next.spec();
    if (replica.leader() == env.node()) {
      setLearners(moved.nodes());
    }
    poll(moved.nodes());
    List<Integer> held = moved.nodes().stream().filter(this::countsAsHolder).toList();
    long members = held.stream().filter(group::isOn).count();
    // A newcomer that announces can vouch only for itself, as another may yet delete its copy.
    boolean enough =
        members + Math.min(1, held.size() - members) >= moved.quorum()
            && loop.millis() - endedAt >= TIMEOUT_MILLIS;
    // A term this high shows that this node was in the next group, and has lost its map.
    if ((next.floor() > 0 && log.term() >= next.floor()) || (enough && members >= moved.quorum())) {
      announce(moved);
    } else if (enough) {
      byte[] goAhead = start(Frames.Kind.MOVE_POLL).bool(true).toBytes();
      held.stream().filter(node -> !group.isOn(node)).forEach(node -> loop.send(node, goAhead));
    }
  }

  private boolean countsAsHolder(int node) {
    Long heardAt = holders.get(node);
    long now = loop.millis();
    return heardAt != null
        && (now - heardAt < TIMEOUT_MILLIS / 2 || now - endedAt >= SILENT_HOLDER_MILLIS);
  }

  private void announce(ShardSpec moved) {
    announced = true;
    publish(moved);
  }

  /** Tells the shard's nodes and the directory of a committed change. */
  void publish(ShardSpec moved) {
    env.clusterMap().learn(moved);
    byte[] update = env.clusterMap().about(group.id()).toFrame();
    Stream.of(moved.nodes(), group.nodes(), List.of(env.leaders().of(Directory.SHARD)))
        .flatMap(this::others)
        .distinct()
        .forEach(node -> loop.send(node, update));
  }

  private boolean synced() {
    return log.synced() >= log.written();
  }

  private Output start(Frames.Kind kind) {
    return Frames.start(kind, group.id(), 16).varint(group.generation());
  }

  private Stream<Integer> others(List<Integer> nodes) {
    return nodes.stream().filter(node -> node != env.node());
  }
}
