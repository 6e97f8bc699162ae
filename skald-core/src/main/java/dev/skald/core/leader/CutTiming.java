package dev.skald.core.leader;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.CutClock;
import dev.skald.core.backup.CutDoubt;
import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.ScheduledCut;
import dev.skald.core.backup.WrongClock;
import dev.skald.core.context.Context;
import dev.skald.core.context.CutWait;
import dev.skald.core.request.Request;
import dev.skald.core.time.ShardClock.Reading;
import dev.skald.model.wire.Format;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients' writes in order across a cut. There must be one moment before which every shard
 * ran its last turn of the cut, and after which each gave its first later answer. The shard's
 * clocks place that moment, and so does a backup's {@link Request.Arm.Window window}, which needs
 * no wall clock. If neither can, the cut is {@linkplain CutDoubt in doubt}, and nothing waits for
 * it. See journal/timed-cut.md.
 */
final class CutTiming {
  /** Answers wait out any delay of the network, but no more than this of a clock's error. */
  private static final long MOST_ERROR_MILLIS = 70;

  private final Context context;
  private final long startedAt;
  private final boolean alone;
  private final CutClock clock;
  private CutDoubt doubt;
  private @Nullable WrongClock wrong;

  /** How far this machine's wall clock was ahead of its monotonic one at the last look. */
  private long ownOffset;

  private long noticedStillAt;

  /** Names this leader's monotonic clock since it last stood still, or is 0 until it is asked. */
  private long run;

  private Request.Arm.@Nullable Window window;

  /** {@code backup} is the latest that the shard was armed for. */
  CutTiming(Context context, @Nullable ScheduledCut backup) {
    this.context = context;
    startedAt = context.loop.millis();
    alone = context.shard.nodes().size() == 1;
    clock = alone ? context.env.archive().clock : new CutClock();
    ownOffset = context.loop.wallMillis() - startedAt;
    // It may have led before, and have started over or stepped down on finding that it had slept.
    noticedStillAt = startedAt - (context.now() - context.cuts.latest());
    doubt = CutDoubt.in(context.rows);
    wrong = WrongClock.in(context.rows);
    long latest = context.cuts.latest();
    long backupCut = backup == null ? 0 : backup.cut();
    // The last leader may have been waiting, or have run its last turns after a cut's time.
    if (!awaitClocks(backupCut == latest ? CutWait.LONGEST_MILLIS : 0) && backupCut == latest) {
      record(new CutDoubt(latest, doubt.goesOn()));
    }
    long begunBy = context.inheritedBegunBy();
    if ((latest < backupCut && backupCut <= begunBy)
        || (latest < Cuts.secondOf(begunBy) && context.env.archive().isOpen())) {
      doubtNextCut();
    }
  }

  private long millis() {
    return context.loop.millis() - startedAt;
  }

  /** Null in format 6. */
  Backup.@Nullable Stamp stamp() {
    noticeSuspension();
    if (!context.rows.writes(Format.V7)) {
      return null;
    }
    run = run != 0 ? run : context.loop.random().nextLong(1, 1L << 52);
    return new Backup.Stamp(run, millis(), doubt.cut());
  }

  /** That stamp, with the doubts of the batch that has been sealed since. */
  Backup.@Nullable Stamp withDoubts(Backup.@Nullable Stamp stamp) {
    return stamp == null ? null : new Backup.Stamp(stamp.run(), stamp.millis(), doubt.cut());
  }

  /** Takes the window of a backup's cut, unless it is by another leader's clock. */
  void arm(Request.Arm.@Nullable Window given) {
    window = given != null && given.run() == run ? given : null;
  }

  /** Whether the backup's cut has come. Call it after {@link #time}. */
  boolean isDue(long cut, long time) {
    return window != null ? millis() >= window.from() : time >= cut;
  }

  /**
   * The time to cut by, before turns run. Of two clocks that may each be the wrong one, it is the
   * earlier, since an early cut would spread to every shard, and make each wait.
   */
  long time() {
    noticeSuspension();
    forgetMendedClock();
    boolean setBack = isSetBack();
    if (setBack && !alone) {
      doubtNextCut(); // Other shards go on from other cuts, at other moments.
    }
    if (setBack || (alone && context.rows.writes(Format.V7))) {
      return clock.read(context.time.byClocks(), context.cuts.latest(), context.loop.millis());
    }
    if (clocksAgree()) {
      return context.now();
    }
    Reading right = rightClock();
    if (right != null) {
      return right.ceiling();
    }
    if (!context.time.awaitsPeers()) {
      doubtNextCut();
    }
    return context.time.reached();
  }

  private boolean isSetBack() {
    return CutClock.isBehind(context.time.byClocks(), context.cuts.latest())
        && context.rows.writes(Format.V7);
  }

  /** Format 6 can't store a doubt, so there answers wait out any error short of a dispute. */
  private boolean clocksAgree() {
    return context.time.certain()
        && (context.time.disagreement() <= MOST_ERROR_MILLIS || !context.rows.writes(Format.V7));
  }

  /** Of two clocks that differ, the one that the third had sided with. */
  private @Nullable Reading rightClock() {
    List<Reading> two = wrong == null ? List.of() : context.time.readings();
    return wrong == null || two.size() != 2 ? null : wrong.rightOf(two.getFirst(), two.getLast());
  }

  /**
   * A clock is blamed only while its error is seen to last. Two that step alike still differ by as
   * much, so a step of this machine's own ends the blame too.
   */
  private void forgetMendedClock() {
    if (wrong == null) {
      return;
    }
    long offset = context.loop.wallMillis() - context.loop.millis();
    boolean stepped = Math.abs(offset - ownOffset) > WrongClock.SLACK_MILLIS;
    ownOffset = offset;
    if (stepped || (context.time.readings().size() == 2 && rightClock() == null)) {
      wrong = null;
      context.rows.delete(WrongClock.KEY);
    }
  }

  private void noteWrongClock() {
    List<Reading> three = context.time.readings();
    if (three.size() < 3 || !context.rows.writes(Format.V7)) {
      return;
    }
    WrongClock found = WrongClock.among(three, MOST_ERROR_MILLIS / 2);
    if (found == null && wrong != null) {
      wrong = null;
      context.rows.delete(WrongClock.KEY);
    } else if (found != null && (wrong == null || !wrong.isLike(found))) {
      wrong = found;
      ownOffset = context.loop.wallMillis() - context.loop.millis();
      context.rows.put(WrongClock.KEY, found);
    }
  }

  /** Turns may have run after the cut's time, while both clocks of this machine were behind. */
  void noticeSuspension() {
    long stillAt = context.time.lastFoundStill();
    if (stillAt > noticedStillAt) {
      noticedStillAt = stillAt;
      run = 0;
      window = null;
      doubtNextCut();
    }
  }

  /** Ask it once a peer has answered, since only that shows a suspension during the last batch. */
  BooleanSupplier checkOfLastTurns() {
    noticeSuspension();
    long known = noticedStillAt;
    return () -> context.time.lastFoundStill() <= known;
  }

  private void doubtNextCut() {
    if (!doubt.goesOn()) {
      record(new CutDoubt(doubt.cut(), true));
    }
  }

  private void record(CutDoubt next) {
    doubt = next;
    if (context.rows.writes(Format.V7)) {
      context.rows.put(CutDoubt.KEY, next);
    }
  }

  /** Begins the wait after the cut that is being sealed, and says whether order is kept. */
  boolean sealing(boolean forBackup) {
    noticeSuspension();
    noteWrongClock();
    Request.Arm.Window own = forBackup ? window : null;
    long left = own == null ? 0 : Math.max(0, own.to() - millis());
    if (own != null) {
      context.cutWait.awaitMillis(left);
      window = null;
    }
    // Another shard may have lost its window, and then goes by the time alone.
    boolean awaitsBoth = own != null && !doubt.goesOn();
    boolean byClocks = awaitClocks(awaitsBoth ? CutWait.LONGEST_MILLIS : left) && !doubt.goesOn();
    if (!byClocks) {
      record(new CutDoubt(context.cuts.latest(), !clocksAgree() && rightClock() == null));
    }
    return byClocks || own != null;
  }

  /** Does nothing, and gives false, if the latest cut will still be well ahead after so long. */
  private boolean awaitClocks(long afterMillis) {
    long cut = context.cuts.latest();
    if (isSetBack()) {
      boolean shared = alone && cut == clock.latestSecond();
      if (shared) {
        context.cutWait.awaitMillis(0);
      }
      return shared;
    }
    Reading right = clocksAgree() ? null : rightClock();
    if (right != null) {
      boolean soon = cut - right.ceiling() <= afterMillis + MOST_ERROR_MILLIS;
      if (soon) {
        context.cutWait.awaitMillis(cut - right.floor());
      }
      return soon;
    }
    long time = clocksAgree() ? context.now() : context.time.reached();
    return cut - time <= afterMillis + MOST_ERROR_MILLIS && context.cutWait.awaitTime(cut);
  }
}
