package dev.skald.core.leader;

import dev.skald.core.context.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * A leader's side of {@code HeldCut}, which is how a cluster that writes format 5 is backed up. It
 * holds the shard still from its own cut until every shard has cut. Delete both with that format.
 *
 * <p>The hold is only in this leader's memory. If it runs out, or the leadership ends, the backup
 * is told, and starts again.
 */
final class CutHold {
  private static final long LONGEST_HOLD_MILLIS = 2000;
  private static final long LONGEST_NOTICE_MILLIS = 5000;
  private static final long NOT_ARMED = Long.MAX_VALUE;

  private final Context context;
  private final List<Runnable> awaitingCut = new ArrayList<>();

  /** The first cut after this one is to be held. */
  private long armedAfter = NOT_ARMED;

  private long armedAt;

  // The cut that is being held, and the last that was held until the backup ended that. Or 0.
  private long held;
  private long kept;
  private long heldAt;

  CutHold(Context context) {
    this.context = context;
  }

  /** Takes a {@code Request.Hold}. {@code answers} makes an answer that has the given number. */
  void hold(long number, LongFunction<Runnable> answers) {
    if (number == 0) {
      armedAfter = context.cuts.latest();
      armedAt = context.loop.millis();
    } else if (held == number) {
      kept = held;
      held = 0;
    }
    // The commit shows that no other leader has answered clients meanwhile.
    context.afterCommit(answers.apply(number == 0 ? armedAfter : kept));
  }

  /** Sends the answer to a {@code Request.Cut}, which must not wait behind the hold. */
  void answerCut(Runnable answer) {
    if (!holding() || context.cuts.latest() != held) {
      context.afterCommit(answer);
    } else if (context.cuts.latestCommitted() < held) {
      awaitingCut.add(answer); // Another shard's stamp came first.
    } else {
      answer.run();
    }
  }

  /** Whether the next cut is a backup's. */
  boolean armed() {
    return armedAfter != NOT_ARMED;
  }

  /** Whether a backup has just given notice of a cut. */
  boolean expecting() {
    return armed() && context.loop.millis() - armedAt < LONGEST_NOTICE_MILLIS;
  }

  boolean holding() {
    return held != 0;
  }

  void sealed() {
    if (context.cuts.latestSealed() > armedAfter) {
      armedAfter = NOT_ARMED;
      held = context.cuts.latestSealed();
      heldAt = context.loop.millis();
    }
  }

  void committed() {
    awaitingCut.forEach(Runnable::run);
    awaitingCut.clear();
  }

  void tick() {
    if (holding() && context.loop.millis() - heldAt > LONGEST_HOLD_MILLIS) {
      held = 0;
    }
  }
}
