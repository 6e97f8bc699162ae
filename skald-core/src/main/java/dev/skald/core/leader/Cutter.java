package dev.skald.core.leader;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.ScheduledCut;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.state.Placement;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a leader's {@link Cuts} when their time comes, and answers backups. Their requests wait in
 * no queue, so that a shard which is overloaded is still armed in time.
 */
final class Cutter {
  private static final long STORE_WAIT_MILLIS = 2000;

  private final Context context;
  private final Cuts cuts;
  private final CutTiming timing;
  private final List<RequestFrames.Caller> unanswered = new ArrayList<>();
  private @Nullable ScheduledCut scheduled;
  private Topology admitted;

  Cutter(Context context) {
    this.context = context;
    cuts = context.cuts;
    scheduled = ScheduledCut.in(context.rows);
    timing = new CutTiming(context, scheduled);
    admitted = context.env.clusterMap().founding();
    followMap();
  }

  /**
   * The node's map, less any split from after a cut that this shard has yet to reach. The cut would
   * otherwise hold a channel to a shard that does not exist in it.
   */
  Topology topology() {
    return admitted;
  }

  private void followMap() {
    Topology latest = context.env.topology();
    if (cuts.admits(latest.latestCut())) {
      admitted = latest;
    } else {
      cuts.reach(latest.latestCut());
    }
  }

  /** Call it once the clocks have been read. Says whether the open batch may take more turns. */
  boolean beginRound() {
    followMap();
    boolean archives = context.env.archive().isOpen();
    if (archives || awaitsBackup()) {
      cutAt(timing.time(), archives);
    }
    return cuts.latest() == cuts.latestSealed();
  }

  private void cutAt(long time, boolean archives) {
    if (scheduled == null) {
      scheduled = new ScheduledCut(backups(), 0, here()).putIn(context.rows);
    } else if (awaitsBackup() && timing.isDue(scheduled.cut(), time)) {
      cuts.reach(scheduled.cut());
    }
    if (archives) {
      cuts.reach(Cuts.secondOf(time));
    }
  }

  private boolean awaitsBackup() {
    return scheduled != null && scheduled.keeper() == null;
  }

  void take(RequestFrames.Caller caller, Request.OfCut request) {
    unanswered.add(caller);
    switch (request) {
      case Request.Arm arm -> {
        if (arm.number() > backups() && arm.cut() > cuts.latest()) {
          scheduled = new ScheduledCut(arm.number(), arm.cut(), null).putIn(context.rows);
          timing.arm(arm.window());
        }
        context.afterCommit(answer(caller, reached(backups(), here())));
      }
      case Request.Cut cut -> {
        cuts.reach(cut.number());
        context.afterCommit(answer(caller, reached(backups(), keeperOf(cut.number()))));
      }
    }
  }

  /** Until the first appointment, cuts were counted, and each was a backup's. */
  private long backups() {
    return scheduled == null ? cuts.latest() : scheduled.number();
  }

  private ScheduledCut.Keeper here() {
    List<Integer> members = Placement.get(context.rows, context.shard).nodes();
    List<Integer> nodes =
        Stream.concat(Stream.of(context.env.node()), members.stream()).distinct().toList();
    return new ScheduledCut.Keeper(context.shard.id(), context.shard.end(), nodes);
  }

  /** A cut that has no keeper yet is in the open batch, so this leader will keep it. */
  private ScheduledCut.Keeper keeperOf(long cut) {
    ScheduledCut.Keeper keeper =
        scheduled != null && scheduled.cut() == cut ? scheduled.keeper() : null;
    return keeper == null ? here() : keeper;
  }

  private Backup.Reached reached(long number, ScheduledCut.Keeper at) {
    context.time.readClocks();
    long due = scheduled == null ? 0 : scheduled.cut();
    Backup.Times times = new Backup.Times(context.time.date(), cuts.latest(), due, timing.stamp());
    List<Integer> spares = at.nodes().subList(1, at.nodes().size());
    return new Backup.Reached(number, at.shard(), at.end(), at.nodes().getFirst(), times, spares);
  }

  private Runnable answer(RequestFrames.Caller caller, Backup.Reached reached) {
    return () -> {
      unanswered.remove(caller);
      Backup.Reached judged = reached.with(timing.withDoubts(reached.times().stamp()));
      caller.answer(context.loop, List.of(Response.ok(Json.write(judged))));
    };
  }

  /** Whether the open batch ends in a backup's cut that is worth a short wait for the store. */
  boolean needsStore() {
    return scheduled != null
        && endsInBackup()
        && context.time.reached() < scheduled.cut() + STORE_WAIT_MILLIS;
  }

  private boolean endsInBackup() {
    return scheduled != null && scheduled.keeper() == null && scheduled.cut() <= cuts.latest();
  }

  /** What a round trip must show before the open batch may take effect, if it ends in a cut. */
  @Nullable BooleanSupplier takeCheck() {
    return cuts.latest() > cuts.latestSealed() ? timing.checkOfLastTurns() : null;
  }

  /** Seals the open batch with {@code sealer}, and gives what that gave. */
  byte[] seal(Supplier<byte[]> sealer) {
    if (cuts.latest() > cuts.latestSealed()) {
      boolean forBackup = endsInBackup();
      boolean inOrder = timing.sealing(forBackup);
      if (scheduled != null && forBackup) {
        // No replica keeps a cut that is in doubt, so the backup starts again.
        long kept = inOrder ? scheduled.cut() : 0;
        scheduled = new ScheduledCut(scheduled.number(), kept, here()).putIn(context.rows);
      }
    }
    byte[] batch = sealer.get();
    cuts.sealed();
    return batch;
  }

  void committed() {
    cuts.committed();
    if (context.env.archive().isOpen() || awaitsBackup()) {
      timing.noticeSuspension(); // This leader may hand over before it has another round.
    }
  }

  void close() {
    unanswered.forEach(caller -> caller.unknown(context.loop));
  }
}
