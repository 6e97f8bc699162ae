package dev.skald.core.leader;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Envelope.Surveyed.Part;
import dev.skald.core.channel.Loss;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.request.JsonObject;
import dev.skald.core.saga.TornSagas;
import dev.skald.core.state.HashRanges;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.time.Instant;
import java.util.stream.IntStream;

/**
 * Lists a shard that may have gone back in time while the others did not. It has every shard
 * {@linkplain LossSurveys search} for the sagas that this has torn, and notes which have answered.
 */
final class LostWrites {
  /** Leaders of earlier formats neither searched nor listed a loss. */
  private static final int SEARCH_FORMAT = 5;

  private static final String SEARCHING =
      "the search for the sagas that this touches has not ended";
  private static final String SEARCHED =
      "the sagas that this touches are listed, so have the events of that time sent again, and dismiss this";
  private static final String NO_SEARCH =
      "compare the journals of that time, put right what only one side has, and dismiss this";

  private final Context context;
  private final Outbox outbox;
  private final TornSagas torn;
  private final LossSurveys surveys;

  /** The depth of the history in which this leader last asked. */
  private int askedIn;

  /** For a new leader, in the batch that records any loss. */
  LostWrites(Context context, Outbox outbox, TornSagas torn, LossSurveys surveys) {
    this.context = context;
    this.outbox = outbox;
    this.torn = torn;
    this.surveys = surveys;
    if (context.lastLed.wentBack()) {
      record(lossAfter(context.restores.latest() - 1));
    } else if (context.rows.committedFormat() < SEARCH_FORMAT
        && context.lastLed.hasGoneBack()
        && context.restores.recovering()) {
      list(lossAfter(context.restores.epoch()), NO_SEARCH);
    }
    if (context.lastLed.era() > 0) {
      noteWhetherStepsAreAwaited();
    }
  }

  /** All that was lost after work of that epoch began. */
  private Loss lossAfter(int epoch) {
    long since = context.restores.doubtedSince(epoch);
    return new Loss(context.shard.id(), context.shard.end(), since, context.now());
  }

  private void record(Loss loss) {
    list(loss, SEARCHING);
    for (Part part : Part.values()) {
      context.rows.put(keyOf(part, loss), HashRanges.NONE);
    }
  }

  /** Each such row has the hashes whose shards have ended that part. It goes once all have. */
  private static Output prefix(Part part) {
    return Table.HISTORY.key().u8(2).u8(part.ordinal());
  }

  private static Key keyOf(Part part, Loss loss) {
    return Key.of(loss.writeTo(prefix(part)));
  }

  private void noteWhetherStepsAreAwaited() {
    torn.setAwaitsSteps(!context.rows.keys(prefix(Part.STEPS), 1).isEmpty());
  }

  /** Asks the shards that have not answered. A later history may have lost an earlier request. */
  void tick() {
    int depth = context.env.clusterMap().history().depth();
    if (depth == askedIn) {
      return;
    }
    askedIn = depth;
    for (Key key : context.rows.keys(prefix(Part.SAGAS), Integer.MAX_VALUE)) {
      Loss loss = Loss.read(key.from(prefix(Part.SAGAS).size()));
      context
          .rows
          .require(key, HashRanges::read)
          .forEachGap(
              (from, to) ->
                  outbox.postToAll(from, to, hash -> new Envelope.LossNotice(hash, loss)));
    }
  }

  void receive(Envelope.OfLoss message) {
    switch (message) {
      case Envelope.LossNotice notice -> surveys.begin(notice.loss());
      case Envelope.StepFound step -> torn.receive(step);
      case Envelope.Surveyed report -> note(report);
    }
  }

  private void note(Envelope.Surveyed report) {
    Loss loss = report.loss();
    // The end of the second part implies that of the first.
    if (completes(Part.STEPS, report)) {
      noteWhetherStepsAreAwaited();
    }
    if (report.part() == Part.SAGAS && completes(Part.SAGAS, report)) {
      Address owner = ownerOf(loss);
      if (context.shard.holds(owner.hash())
          && Reconciliation.ofLoss(loss.since()).find(context.stalledWork, owner) != null) {
        list(loss, SEARCHED);
      }
    }
  }

  /** Adds a report's hashes to that part, and says whether they were the last. */
  private boolean completes(Part part, Envelope.Surveyed report) {
    Key key = keyOf(part, report.loss());
    HashRanges before = context.rows.get(key, HashRanges::read);
    if (before == null) {
      return false;
    }
    HashRanges answered = before.with(report.from(), report.to(), true);
    if (answered.size() < Address.HASHES) {
      context.rows.put(key, answered);
      return false;
    }
    context.rows.delete(key);
    return true;
  }

  /** An entry needs an owner, by which a dismissal finds this shard. */
  private static Address ownerOf(Loss loss) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> new Address("lost-writes", Integer.toString(number)))
        .filter(address -> loss.holds(address.hash()))
        .findFirst()
        .orElseThrow();
  }

  private void list(Loss loss, String advice) {
    String reason =
        "shard "
            + loss.from()
            + "-"
            + loss.to()
            + " may have lost its side of every saga and event since "
            + Instant.ofEpochMilli(loss.since())
            + ": "
            + advice;
    JsonObject body =
        new JsonObject()
            .number("start", loss.from())
            .number("end", loss.to())
            .number("since", loss.since());
    Reconciliation.ofLoss(loss.since())
        .list(context.stalledWork, ownerOf(loss), reason, body.toBytes());
  }
}
