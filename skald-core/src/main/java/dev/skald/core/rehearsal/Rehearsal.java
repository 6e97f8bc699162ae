package dev.skald.core.rehearsal;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Environment;
import dev.skald.core.context.RejoinPacer;
import dev.skald.core.context.ShardClock;
import dev.skald.core.context.SlowCode;
import dev.skald.core.directory.Directory;
import dev.skald.core.frame.Frames;
import dev.skald.core.leader.Leader;
import dev.skald.core.model.Catalog;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Position;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Response;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.scheduler.Scheduler;
import dev.skald.core.state.CommittedState;
import dev.skald.core.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Two shards' leaders, with no log, disk or network, which run a {@link Script}. A follower runs
 * none of this code, so a restarted node would otherwise meet its first shard's full load in the
 * interpreter.
 */
public final class Rehearsal {
  private static final int SHARDS = 2;

  /** Lets the last saga end. */
  private static final int CLOSING_ROUNDS = 100;

  private record Part(CommittedState state, Leader leader) {}

  private final ClosedLoop loop = new ClosedLoop(this::receive);
  private final Scheduler scheduler = new Scheduler(loop::nanos);
  private final Map<Integer, Part> parts = new TreeMap<>();
  private final Gateway gateway;

  private Rehearsal() {
    ClusterMap clusterMap = new ClusterMap(Topology.even(1, SHARDS), List.of());
    Environment env =
        new Environment(
            0,
            clusterMap,
            new Catalog(Script.app()),
            Settings.DEFAULT,
            new Growth(0, Growth.DEFAULT_REBUILD_AFTER),
            new Leaders(clusterMap),
            new RejoinPacer(),
            new SlowCode(),
            Observer.NONE);
    gateway = new Gateway(loop, 0, clusterMap, env.leaders(), env.catalog(), env.settings());
    for (ShardSpec shard : clusterMap.topology().shards()) {
      CommittedState state = new CommittedState(new EmptyStore());
      ShardClock clock = new ShardClock(loop, shard, 0);
      Context context = new Context(env, shard, loop, state, clock, new Counters());
      if (shard.id() == Directory.SHARD) {}

      parts.put(shard.id(), new Part(state, new Leader(context)));
    }
  }

  /** Runs so many sagas on this thread, and gives their answers. */
  public static List<Response> run(int sagas) {
    Rehearsal rehearsal = new Rehearsal();
    List<Response> answers = new ArrayList<>();
    for (int round = 0; round < sagas + CLOSING_ROUNDS; round++) {
      if (round < sagas) {
        rehearsal.gateway.submit(List.of(Script.saga(round)), answers::addAll);
        rehearsal.gateway.submit(List.of(Script.read(round)), unused -> {});
      }
      rehearsal.round(round % Leaders.TICK_MILLIS == 0);
    }
    return answers;
  }

  private void round(boolean tick) {
    loop.round();
    scheduler.beginRound();
    for (Part part : parts.values()) {
      if (tick) {
        part.leader.tick();
      }
      part.leader.sendOutputs();
      scheduler.offer(part.leader.beginRound(), damage -> {});
    }
    scheduler.run();
    for (Part part : parts.values()) {
      if (part.leader.commitDue(part.leader.endRound(scheduler.roundNanos()))) {
        part.state.apply(new Position(1, part.state.applied() + 1), part.leader.seal());
        part.leader.committed();
      }
    }
  }

  private void receive(byte[] bytes) {
    Input frame = new Input(bytes);
    Frames.Kind kind = Frames.kind(frame);
    int target = frame.i32();
    switch (kind) {
      case RESPONSE -> gateway.receive(0, frame);
      case PARCEL -> leader(target).receiveParcel(0, frame);
      case RECEIPT -> leader(target).receiveReceipt(0, frame);
      case REQUEST -> {
        RequestFrames.Caller caller = RequestFrames.Caller.read(0, frame);
        frame.i32(); // The end of the range, which never changes here.
        leader(target).receiveRequests(caller, frame);
      }
      default -> {}
    }
  }

  private Leader leader(int shard) {
    return Objects.requireNonNull(parts.get(shard)).leader;
  }
}
