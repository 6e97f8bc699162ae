package dev.skald.core.journal;

import dev.skald.core.context.TurnContext;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds whom a shard's objects and sagas dealt with in a span of time, a little at each call. */
public final class CounterpartyScan {
  /** Hears of a step that an object has applied or, with no object, of a child that has begun. */
  public interface StepVisitor {
    void visit(Address saga, @Nullable Address object, long time);
  }

  private final TurnContext context;
  private final Journal journal;
  private final long from;
  private final long until;
  private final List<Integer> retentions;
  private long oldestBatch;
  private long nextBatch;

  public CounterpartyScan(TurnContext context, Journal journal, long from, long until) {
    this.context = context;
    this.journal = journal;
    this.from = from;
    this.until = until;
    retentions = journal.retentionsInUse();
    nextBatch = context.rows.batch();
    oldestBatch =
        retentions.stream()
            .flatMap(each -> context.rows.keys(Table.JOURNAL.key().i32(each), 1).stream())
            .mapToLong(key -> key.from(1 + Integer.BYTES).i64())
            .min()
            .orElse(nextBatch);
  }

  /** Shows the steps of one more batch, the newest first, and says whether any batch is left. */
  public boolean visitBatch(StepVisitor visitor) {
    for (int retention : retentions) {
      Block block = journal.load(retention, nextBatch);
      if (block != null) {
        visitSteps(block, visitor);
      }
    }
    return --nextBatch >= oldestBatch;
  }

  private void visitSteps(Block block, StepVisitor visitor) {
    for (int offset = block.start(); offset < block.weight(); ) {
      StoredEntry entry = block.read(offset);
      offset = entry.end();
      Address object = entry.object();
      if (entry.time() < from) {
        oldestBatch = block.batch;
      } else if (entry.time() <= until && (isStep(entry) || isStart(entry))) {
        Address sender = senderOf(entry);
        if (sender != null && context.catalog.saga(sender.type()) != null) {
          visitor.visit(sender, object, entry.time());
        }
      }
    }
  }

  private static boolean isStep(StoredEntry entry) {
    return entry.object() != null
        && entry.outcome() == Entry.Verdict.APPLIED
        && !entry.key().isEmpty(); // A callback has none.
  }

  /** A parent's own entry for its child's start has a key. */
  private static boolean isStart(StoredEntry entry) {
    return entry.outcome() == Entry.Verdict.STARTED && entry.key().isEmpty();
  }

  /** Shows the other party to one entry, and gives the next place to look at in that journal. */
  public Head visitEntry(Head at, Consumer<Address> visitor) {
    Block block = journal.load(at.retentionSeconds(), at.batch());
    StoredEntry entry = block == null ? null : block.read(at.offset());
    if (entry == null || entry.time() < from) {
      return Head.NONE;
    }
    Address sender = senderOf(entry);
    if (sender != null && entry.time() <= until) {
      visitor.accept(sender);
    }
    return entry.previous();
  }

  private @Nullable Address senderOf(StoredEntry entry) {
    int slash = entry.sender().indexOf('/');
    String type = slash < 0 ? "" : entry.sender().substring(0, slash);
    return context.catalog.object(type) == null && context.catalog.saga(type) == null
        ? null
        : context.catalog.address(type, entry.sender().substring(slash + 1));
  }
}
