package dev.skald.core.host;

import dev.skald.core.call.RunnerInquiries;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Heartbeater;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.NodeHealth;
import dev.skald.core.port.Loop;
import dev.skald.core.relay.FramePaths;
import dev.skald.core.request.Placing;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Leaders;
import dev.skald.core.shard.ShardRunner;
import dev.skald.core.shard.Willingness;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's part of the core: its shards, and its clients' requests. Use it only on that loop. */
public final class Worker {
  private static final long LIFT_AGAIN_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final Environment env;
  private final Loop loop;
  private final int index;
  private final FramePaths paths;
  private final ShardRunner shards;
  private final NodeHealth health;

  /** It runs on the first loop, and the directory's frames come there. */
  private final Heartbeater heartbeater;

  private final PeerFilter peerFilter;
  private final HistoryGate gate;

  private @Nullable Gateway gateway;

  private boolean retiring;

  Worker(
      Environment env,
      Loop loop,
      int index,
      FramePaths paths,
      ShardRunner shards,
      NodeHealth health,
      Heartbeater heartbeater,
      PeerFilter peerFilter,
      HistoryGate gate) {
    this.gate = gate;
    this.peerFilter = peerFilter;
    this.heartbeater = heartbeater;
    this.env = env;
    this.loop = loop;
    this.index = index;
    this.paths = paths;
    this.shards = shards;
    this.health = health;
  }

  /** Opens and starts this loop's replicas. Call it before anything else. */
  public void start() {
    shards.followMap();
    if (index == 0) {
      heartbeater.start();
    }
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
  }

  /** Takes a frame. It runs none of the application's code. */
  public void receive(int node, byte[] frame) {
    try {
      Input in = Frames.open(frame);
      Frames.Kind kind = Frames.kind(in);
      int target = in.i32();
      if (kind == Frames.Kind.BUNDLE) {
        paths.receiveBundle(in); // Each frame in it is admitted by its own origin and stamp.
        return;
      }
      boolean ofThisHistory = node == env.node() || gate.admits(Frames.stampOf(frame));
      if (!peerFilter.admits(node)) {
        peerFilter.turnedAway(node, loop.millis());
      } else if (kind == Frames.Kind.GREETING) {
        greeted(node, in);
      } else if (ofThisHistory) {
        dispatch(node, kind, target, in);
      } else {
        gate.tell(node, loop);
      }
    } catch (MalformedException malformed) {
      LOG.error("Dropped a frame from node {}: {}", node + 1, malformed.getMessage());
    }
  }

  /** Sends a frame that is not one of the core's, through routers if there are any. */
  public void send(int node, byte[] frame) {
    paths.sendAsItIs(node, frame);
  }

  private void greeted(int node, Input frame) {
    if (index != 0) {
      throw new MalformedException("a greeting is not for that loop");
    }
    History theirs = History.read(frame);
    MapUpdate introduction = MapUpdate.read(frame);
    gate.greeted(node, theirs, () -> hear(node, introduction));
  }

  private void dispatch(int node, Frames.Kind kind, int target, Input in) {
    shards.heard(node);
    paths.received(node, kind);
    switch (kind) {
      case RESPONSE -> gateway().receive(node, in);
      case RELAY -> paths.receiveRelayed(node, in);
      case PROBE -> paths.receiveProbe(node, in);
      case RUNNER_QUESTION -> loop.send(node, RunnerInquiries.answer(env, in));
      case PERMIT -> env.leases().receive(node, in, loop, target, env.catalog());
      case HEARTBEAT, HEARTBEAT_REPLY -> forDirectory(node, kind, in);
      case MAP_UPDATE -> hear(node, MapUpdate.read(in));
      case ADD_LEARNER -> {
        MapUpdate update = MapUpdate.read(in);
        if (hear(node, update)) {
          update.shards().forEach(shards::addLearner);
        }
      }
      default -> {
        if (shards.receive(node, kind, target, in) && kind == Frames.Kind.REPLICATION) {
          heartbeater.heard(node);
        }
      }
    }
  }

  private void forDirectory(int node, Frames.Kind kind, Input frame) {

    if (index != 0) {
      throw new MalformedException("the directory is not in that shard");
    } else if (kind == Frames.Kind.HEARTBEAT_REPLY) {
      heartbeater.receive(node, frame);
    } else if (!shards.receiveHeartbeat(node, frame)) {
      heartbeater.redirect(node, frame);
    }
  }

  /** Learns the update. If it is old, corrects the sender and returns false. */
  private boolean hear(int node, MapUpdate update) {
    env.clusterMap().learn(update);
    boolean current = true;
    for (ShardSpec shard : update.shards()) {
      if (env.topology().shardOf(shard.id()).epoch() > shard.epoch()) {
        loop.send(node, env.clusterMap().about(shard.id()).toFrame());
        current = false;
      }
    }
    return current;
  }

  /** Takes requests, in order for each object, and answers them all, within 5 s beyond any wait. */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    submit(requests, () -> false, done);
  }

  /** The same, but waits for sagas end within a second once {@code hurried} is true. */
  public void submit(
      List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
    gateway().submit(place(requests), hurried, done);
  }

  /** See {@link Gateway#refusesBatch}. */
  public boolean refusesBatch(List<Request.Invoke> first) {
    return gateway().refusesBatch(place(first));
  }

  private <R extends Request> List<R> place(List<R> requests) {
    return Placing.place(requests, env.catalog(), env.clusterMap().agreement().placements());
  }

  /** Made on first use, because only the loop's own thread may draw its random numbers. */
  private Gateway gateway() {
    if (gateway == null) {
      gateway =
          new Gateway(loop, index, env.clusterMap(), env.leaders(), env.catalog(), env.settings());
    }
    return gateway;
  }

  /**
   * Lets out what commits and syncs have made ready, which {@link #work} would do among its turns.
   * Calls to services begin here, so it runs the application's code too.
   */
  public void sendOutputs() {
    shards.sendOutputs();
  }

  /**
   * Ends a round of the loop: runs turns, proposes batches and sends frames. The application's code
   * runs only in here and in {@link #sendOutputs}. Returns true if it should be called again
   * without waiting for an event.
   */
  public boolean work() {
    boolean more = shards.work();

    paths.flush();
    return more;
  }

  /**
   * The loop's thread was abandoned in the application's code, and this is its successor. Returns
   * what to run on this loop if that code turns out to have been merely slow.
   */
  public Runnable abandonTurn() {
    List<Address> culprits = shards.abandonTurn();
    return () -> culprits.forEach(this::liftQuarantine);
  }

  /**
   * Retries code that was slow rather than hung. If it is slow again soon, it stays quarantined,
   * since each try costs a thread.
   */
  public void liftQuarantine(Address owner) {
    if (env.slowCode().takeLateRetry(owner, loop.millis())) {
      LOG.warn("The code for an instance of {} returned late, and is tried again.", owner.type());
      shards.forgetHang(owner);
      askToLift(owner);
    }
  }

  /** It is a request, since another node may lead the shard by now. */
  private void askToLift(Address owner) {
    submit(
        List.of(new Request.Lift(owner)),
        answers -> {
          if (answers.getFirst().code() == ResultCode.BUSY) {
            loop.schedule(LIFT_AGAIN_MILLIS, () -> askToLift(owner));
          }
        });
  }

  private void tick() {
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
    paths.tick(willingness() == Willingness.WILLING, env.rejoinPacer().cold());
    gateway().tick();
    if (health.stranded()) {
      gateway().stranded();
    }
    health.report(index, shards.tick(willingness()), loop.millis(), gateway());
    if (index == 0) {
      env.claims().setSlow(health.slow(), loop.millis());
    }
    if (index == 0 && env.rejoinPacer().refilling() && health.whole()) {
      env.rejoinPacer().endRefilling();
    }
  }

  private Willingness willingness() {
    if (retiring) {
      return Willingness.LEAVING;
    }
    NodeSpec self = env.clusterMap().node(env.node());
    if (health.slow() || (self != null && self.barred())) {
      return Willingness.RELUCTANT;
    }
    return Willingness.WILLING;
  }

  ShardRunner shards() {
    return shards;
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  /** Runs {@code task} on this loop, once the node may copy so many more bytes. From any thread. */
  void whenPaced(int bytes, Runnable task) {
    loop.execute(
        () -> {
          long wait = env.load().copying.book(bytes, loop.millis());
          if (wait == 0) {
            task.run();
          } else {
            loop.schedule(wait, task);
          }
        });
  }

  void requestsLost(int node) {
    gateway().suspect(node);
  }

  void suspect(int node, boolean requestsLost) {
    if (requestsLost) {
      requestsLost(node);
    }
    shards.suspect(node);
  }

  void retire() {
    retiring = true;
  }
}
