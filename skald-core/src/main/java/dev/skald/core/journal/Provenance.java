package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records which leadership wrote each of a shard's batches, and how long it kept each type's
 * entries. A batch's number says neither: a copy that is put back uses the same numbers again, and
 * an expired block leaves no trace.
 */
final class Provenance {
  /** The mark of a batch from before the first record. */
  private static final long UNMARKED = 0;

  private static final Key LEADERSHIPS = Key.of(Table.BACKUP.key().u8(17));
  private static final int MOST_LEADERSHIPS = 1024;
  private static final int MOST_RETENTIONS = 1000;

  /** {@code mark} is random, so no other history has it. */
  private record Leadership(long firstBatch, long mark) {}

  /** The oldest first. */
  private record Leaderships(List<Leadership> all) implements Row {
    static Leaderships read(Input in) {
      return new Leaderships(in.list(each -> new Leadership(each.varlong(), each.i64())));
    }

    @Override
    public void writeTo(Output out) {
      out.list(all, each -> out.varint(each.firstBatch).i64(each.mark));
    }
  }

  private final BatchContext context;
  private final Set<String> typesRecorded = new HashSet<>();

  /** Marks the batches from the open one on as this leadership's. */
  Provenance(BatchContext context) {
    this.context = context;

    List<Leadership> all = new ArrayList<>(leaderships());
    if (all.size() == MOST_LEADERSHIPS) {
      // A mark that no cursor has, in place of the two oldest.
      long firstMarked = all.removeFirst().firstBatch;
      all.set(0, new Leadership(firstMarked, newMark()));
    }
    all.add(new Leadership(context.rows.batch(), newMark()));
    context.rows.put(LEADERSHIPS, new Leaderships(all));
  }

  private long newMark() {
    return context.loop.random().nextLong() | 1;
  }

  private List<Leadership> leaderships() {
    Leaderships stored = context.rows.get(LEADERSHIPS, Leaderships::read);
    return stored == null ? List.of() : stored.all;
  }

  /** Earlier batches were written by a release that marked none. */
  long firstMarkedBatch() {
    return leaderships().getFirst().firstBatch;
  }

  /** Two histories that have the same mark for the batch before this one agree up to there. */
  long markBefore(long batch) {
    return leaderships().reversed().stream()
        .filter(each -> each.firstBatch < batch)
        .mapToLong(Leadership::mark)
        .findFirst()
        .orElse(UNMARKED);
  }

  /** Where the leadership that wrote that batch began, or 0 if that is not known. */
  long startOfLeadership(long batch) {
    return leaderships().stream()
        .mapToLong(Leadership::firstBatch)
        .filter(first -> first <= batch)
        .max()
        .orElse(0);
  }

  /** Differs if that batch has been lost, or the cluster has been restored. */
  long markOf(long batch) {
    return markBefore(batch + 1) ^ context.restores.history();
  }

  /** An entry of that type is being written. One leadership has one retention for each type. */
  void writing(String type, int retentionSeconds) {
    if (typesRecorded.add(type)) {
      byte[] batch = new Output(10).varint(context.rows.batch()).toBytes();
      context.rows.put(Key.of(retentionsOf(type).i32(retentionSeconds)), new Row.Raw(batch));
    }
  }

  /** The shortest retention of any leadership that first wrote for the type at or after a batch. */
  long shortestRetentionMillis(String type, long fromBatch) {
    int prefix = retentionsOf(type).size();
    for (Key key : context.rows.keys(retentionsOf(type), MOST_RETENTIONS)) {
      if (new Input(context.rows.require(key, Row.Raw::read).bytes()).varlong() >= fromBatch) {
        return 1000L * key.from(prefix).i32();
      }
    }
    return Long.MAX_VALUE;
  }

  private static Output retentionsOf(String type) {
    return Table.BACKUP.key().u8(18).string(type);
  }
}
