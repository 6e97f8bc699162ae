package dev.skald.core.leader;

import dev.skald.core.backup.Backup;
import dev.skald.core.context.Context;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.routing.RequestFrames;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers a backup, and holds the shard still from its own cut until every shard has cut. A client
 * could otherwise hear of a write that is not in the backup, and then make one that is.
 *
 * <p>The hold is only in this leader's memory. If it runs out, or the leadership ends, the backup
 * is told, and starts again. Its requests wait in no queue, since no queue moves for long in a
 * hold.
 */
final class CutRequests {
  private static final long LONGEST_HOLD_MILLIS = 2000;
  private static final long LONGEST_NOTICE_MILLIS = 5000;
  private static final long NOT_ARMED = Long.MAX_VALUE;

  private final Context context;
  private final List<RequestFrames.Caller> unanswered = new ArrayList<>();
  private final List<Runnable> awaitingCut = new ArrayList<>();

  /** The first cut after this one is to be held. */
  private long armedAfter = NOT_ARMED;

  private long armedAt;

  // The cut that is being held, and the last that was held until the backup ended that. Or 0.
  private long held;
  private long kept;
  private long heldAt;

  CutRequests(Context context) {
    this.context = context;
  }

  void take(RequestFrames.Caller caller, Request.OfCut request) {
    unanswered.add(caller);
    switch (request) {
      case Request.Cut cut -> reach(caller, cut.number());
      case Request.Hold hold when hold.number() == 0 -> {
        armedAfter = context.cuts.reach(0);
        armedAt = context.loop.millis();
        context.afterCommit(answer(caller, armedAfter));
      }
      case Request.Hold hold -> {
        if (held == hold.number()) {
          kept = held;
          held = 0;
        }
        // The commit shows that no other leader has answered clients meanwhile.
        context.afterCommit(answer(caller, kept));
      }
    }
  }

  private void reach(RequestFrames.Caller caller, long number) {
    long latest = context.cuts.reach(number);
    Runnable answer = answer(caller, latest);
    if (!holding() || latest != held) {
      context.afterCommit(answer);
    } else if (context.cuts.stamp() < held) {
      awaitingCut.add(answer); // Another shard's stamp came first.
    } else {
      answer.run();
    }
  }

  private Runnable answer(RequestFrames.Caller caller, long number) {
    Backup.Reached reached =
        new Backup.Reached(number, context.shard.id(), context.shard.end(), context.env.node());
    return () -> {
      unanswered.remove(caller);
      caller.answer(context.loop, List.of(Response.ok(Json.write(reached))));
    };
  }

  /** Whether a backup has just given notice of a cut. */
  boolean expecting() {
    return armedAfter != NOT_ARMED && context.loop.millis() - armedAt < LONGEST_NOTICE_MILLIS;
  }

  /** Whether the open batch must not be sealed. */
  boolean holding() {
    return held != 0;
  }

  /** A batch has been sealed, and the latest cut that it or an earlier one holds is {@code cut}. */
  void sealed(long cut) {
    if (cut > armedAfter) {
      armedAfter = NOT_ARMED;
      held = cut;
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

  void close() {
    unanswered.forEach(caller -> caller.unknown(context.loop));
  }
}
