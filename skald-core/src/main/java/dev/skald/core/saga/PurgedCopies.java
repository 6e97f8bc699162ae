package dev.skald.core.saga;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Redactor;
import dev.skald.core.state.FormerRanges;

/**
 * Takes a purge to the shards that may have a copy of the saga. Both halves of a split keep every
 * ended saga and its journal, since blanking them all would send the whole journal through the log.
 * So a message goes from shard to shard, through the range that the saga's had when it ended.
 */
final class PurgedCopies {
  private final TurnContext context;
  private final Outbox outbox;
  private final Redactor redactor;

  PurgedCopies(TurnContext context, Outbox outbox, Redactor redactor) {
    this.context = context;
    this.outbox = outbox;
    this.redactor = redactor;
  }

  /** Must come before the purge changes anything. */
  void purge(SagaRow saga) {
    FormerRanges.Range range = FormerRanges.in(context.rows).at(saga.journal.batch());
    if (!range.isThatOf(context.shard)) {
      outbox.post(new Envelope.PurgeCopy(range.from(), range.to(), saga.address, context.passed()));
    }
  }

  void receive(Envelope.PurgeCopy purge) {
    // Even with no copy here, since this shard answers for the message that it passes on.
    context.rows.removesLate(purge.purgedAt());
    SagaRow copy =
        context.shard.holds(purge.saga().hash())
            ? null
            : SagaStore.stored(context.rows, purge.saga());
    if (copy != null) {
      redactor.add(copy.address, copy.journal);
      context.rows.delete(copy.key());
    }
    if (context.shard.end() < purge.end()) {
      outbox.post(
          new Envelope.PurgeCopy(context.shard.end(), purge.end(), purge.saga(), purge.purgedAt()));
    }
  }
}
