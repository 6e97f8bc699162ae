package dev.skald.core.directory;

import dev.skald.core.cluster.History;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.Moment;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's heartbeats to the directory, and takes in the replies. It runs on the loop that
 * the directory's shard would.
 */
public final class Heartbeater {
  static final long HEARTBEAT_MILLIS = 1000;

  /** Until the directory has vouched for the map, since the node's health waits for that. */
  private static final long FIRST_HEARTBEAT_MILLIS = 100;

  /** Spreads those out in a large cluster, whose nodes may all start together. */
  private static final long FIRST_MILLIS_A_NODE = 4;

  private static final int MOST_FIRST_HEARTBEATS = 100;

  /** Nodes that started a moment later are waiting for this one's report. */
  private static final int FIRST_HEARTBEATS_AFTERWARDS = 3;

  /** What it needs from its node. */
  public interface Owner {
    /** Each shard that the node leads, and that is not about to regroup, by id. */
    Map<Integer, Leadership> leaderships();

    NodeSpeed pace();

    void carryOut(Order order);

    /** The directory has vouched for the map, which has had a while to be saved. */
    void informed();
  }

  /**
   * How often a report may follow a change of leader before the next is due. All nodes send them.
   */
  private static final int MOST_EXTRA_REPORTS = 2;

  /** Much longer than an election. */
  private static final long LEADERLESS_MILLIS = 10_000;

  private static final long INFORMED_MILLIS = 10_000;

  private final Environment env;
  private final Loop loop;
  private final Owner owner;
  private final Set<Integer> heard = ConcurrentHashMap.newKeySet();
  private List<Integer> peers = List.of();
  private long version;

  /** The history in which it has seen that version. The directory may go back in the next. */
  private History versionIn = History.FIRST;

  private final LeaderClient directory;
  private final Witnesses witnesses = new Witnesses();

  /** Counted in heartbeats, so that a pause of this process adds nothing. */
  private long unansweredMillis;

  private int unanswered;
  private int firstHeartbeats = MOST_FIRST_HEARTBEATS;
  private volatile boolean vouched;
  private volatile boolean answered;

  private boolean polling;
  private int extraReports;
  private boolean manifestWanted;
  private @Nullable Stamp stamp;
  private long stampArrivedAt;

  public Heartbeater(Environment env, Loop loop, Owner owner) {
    this.env = env;
    this.loop = loop;
    this.owner = owner;
    directory = new LeaderClient(env.leaders());
    if (holders().size() > 1) {
      env.clusterMap().requireConfirmation();
    }
  }

  /** A cluster of one node has no use for a directory. */
  public void start() {
    if (holders().size() > 1) {
      tick();
    } else {
      vouched = true;
    }
  }

  /** Whether the map has every shard that this node was given before it started. Any thread. */
  public boolean vouched() {
    return vouched;
  }

  /** Whether the directory has answered this run of the process. Any thread. */
  public boolean answered() {
    return answered;
  }

  /** One of this node's replicas has heard from its peer on {@code node}. Any thread. */
  public void heard(int node) {
    heard.add(node);
  }

  private void tick() {
    long interval = firstHeartbeats == 0 ? HEARTBEAT_MILLIS : firstHeartbeatMillis();
    loop.schedule(interval, this::tick);
    unansweredMillis += interval;
    firstHeartbeats = Math.max(0, firstHeartbeats - 1);
    if (unanswered++ == 0) {
      directory.begin(Directory.SHARD, loop.millis());
    }
    if (!polling) {
      polling = true;
      loop.schedule(Leaders.TICK_MILLIS, this::poll);
    }
    extraReports = 0;
    peers = List.copyOf(heard);
    peers.forEach(heard::remove);
    heartbeat(directory.node());
    if (unanswered > 3) {
      // The directory may have left all the nodes that this one knew it on. Anyone can say where.
      List<NodeSpec> all =
          env.clusterMap().nodes().stream()
              .filter(n -> n.state() != NodeSpec.State.REMOVED)
              .toList();
      if (!all.isEmpty()) {
        heartbeat(all.get(loop.random().nextInt(all.size())).id());
      }
      if (unansweredMillis > LEADERLESS_MILLIS) {
        holders().forEach(this::heartbeat); // They can confirm the agreement without a leader.
      }
    }
  }

  private void poll() {
    polling = unanswered > 0;
    if (polling) {
      loop.schedule(Leaders.TICK_MILLIS, this::poll);
      if (directory.poll(loop.millis()) == LeaderClient.Advice.START_OVER
          && extraReports++ < MOST_EXTRA_REPORTS) {
        heartbeat(directory.node());
      }
    }
  }

  private long firstHeartbeatMillis() {
    long spread = FIRST_MILLIS_A_NODE * env.clusterMap().presentNodes();
    return Math.clamp(spread, FIRST_HEARTBEAT_MILLIS, HEARTBEAT_MILLIS);
  }

  private void heartbeat(int node) {
    if (versionIn.depth() < env.clusterMap().history().depth()) {
      versionIn = env.clusterMap().history();
      version = 0;
    }
    byte[] manifest = manifestWanted ? env.catalog().manifest().toJson() : Bytes.EMPTY;
    BuildReport build =
        new BuildReport(
            env.catalog().manifestDigest(), manifest, env.clusterMap().agreement().revision());
    Map<Integer, Leadership> leaderships = owner.leaderships();
    long now = loop.millis();
    int mostIdle = env.clusterMap().agreement().writes(Format.V7) ? Integer.MAX_VALUE : 1;
    Heartbeat heartbeat =
        new Heartbeat(
            version,
            vouched ? 0 : env.run(),
            leaderships.keySet().stream().map(env.topology()::shardOf).toList(),
            leaderships.values().stream().map(Leadership::load).toList(),
            peers,
            build,
            stamp == null ? null : stamp.plus(now - stampArrivedAt),
            leaderships.values().stream().map(led -> GroupReport.of(led, now, mostIdle)).toList(),
            env.settings().retention().toMillis(),
            env.vitals().own(now),
            owner.pace());
    loop.send(node, heartbeat.toFrame());
  }

  /** Answers a {@link Heartbeat} that came to this node though it does not lead the directory. */
  public void redirect(int node, Input frame) {
    Agreement known = env.clusterMap().agreement();
    // Sending it denies that the sender's is current, as does a raise that waits for a leader.
    boolean outdated =
        Heartbeat.read(frame).build().revision() < known.revision()
            || known.retentionMillis() < env.settings().retention().toMillis();
    int leader = env.leaders().of(Directory.SHARD);
    int other = leader == env.node() ? Leaders.NOBODY : leader;
    loop.send(
        node,
        new HeartbeatReply(
                other,
                0,
                0,
                0,
                env.clusterMap().about(Directory.SHARD),
                List.of(),
                outdated ? new BuildReport.Reply(false, known) : BuildReport.Reply.NOTHING,
                null)
            .toFrame());
  }

  public void receive(int node, Input frame) {
    HeartbeatReply heartbeatReply = HeartbeatReply.read(frame);
    env.clusterMap().learn(heartbeatReply.update());
    Moment now = new Moment(loop.millis(), loop.wallMillis());
    if (heartbeatReply.leader() == node) {
      env.leaders().answered(Directory.SHARD, node);
      unanswered = 0;
      unansweredMillis = 0;
      answered = true;
      stamp = heartbeatReply.stamp();
      stampArrivedAt = loop.millis();
      manifestWanted = heartbeatReply.builds().wantsManifest();
      if (heartbeatReply.builds().agreement() != null) {
        env.clusterMap().learn(heartbeatReply.builds().agreement());
      }
      if (witnesses.leaderAnswered(now)) {
        env.clusterMap().confirmAgreement(now);
      }

      List<NodeSpec> lost = lostFrom(heartbeatReply);
      if (!lost.isEmpty()) {
        loop.send(node, new MapUpdate(lost, List.of()).toFrame());
      } else if (heartbeatReply.after() <= version) {
        version = Math.max(version, heartbeatReply.upTo());
      }
      if (!vouched && heartbeatReply.vouchedRun() == env.run()) {
        vouched = true;
        firstHeartbeats = Math.min(firstHeartbeats, FIRST_HEARTBEATS_AFTERWARDS);
        loop.schedule(INFORMED_MILLIS, owner::informed);
      }
      heartbeatReply.orders().forEach(owner::carryOut);
    } else {
      env.leaders().doubt(Directory.SHARD, node, heartbeatReply.leader());
      if (heartbeatReply.builds().agreement() == null
          && witnesses.knowsNoLater(node, holders(), now)) {
        env.clusterMap().confirmAgreement(now);
      }
    }
  }

  /** What this node knows of its peers, and the directory's whole record no longer has. */
  private List<NodeSpec> lostFrom(HeartbeatReply reply) {
    if (reply.after() > 0 || versionIn.depth() == 0) {
      return List.of();
    }
    Map<Integer, Integer> listed = new HashMap<>();
    reply.update().nodes().forEach(each -> listed.put(each.id(), each.revision()));
    return env.clusterMap().nodes().stream()
        .filter(each -> each.revision() > listed.getOrDefault(each.id(), 0))
        .toList();
  }

  private List<Integer> holders() {
    return env.topology().shardOf(Directory.SHARD).nodes();
  }
}
