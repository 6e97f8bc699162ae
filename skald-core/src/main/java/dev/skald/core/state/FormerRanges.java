package dev.skald.core.state;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges of hashes that a shard has had, the oldest first. Splits can have copied a row only to
 * shards within the range of the batch that wrote it. A range that is noted late, or never, only
 * makes the answer wider.
 */
public record FormerRanges(List<Range> all) implements Row {
  private static final Key KEY = Key.of(Table.LAST_BUILD.key().u8(26));
  private static final int MOST = 64;

  /** From that batch on, the shard had no hash outside these. */
  public record Range(long batch, int from, int to) {
    public boolean isThatOf(ShardSpec shard) {
      return from == shard.id() && to == shard.end();
    }
  }

  public static FormerRanges in(Rows rows) {
    FormerRanges stored = rows.get(KEY, FormerRanges::read);
    return stored == null ? new FormerRanges(List.of()) : stored;
  }

  /** Notes the shard's range as of the open batch, unless it is known. */
  public static void note(Rows rows, ShardSpec shard) {
    FormerRanges known = in(rows);
    if (!known.at(rows.batch()).isThatOf(shard)) {
      List<Range> all = new ArrayList<>(known.all);
      if (all.size() == MOST) {
        all.removeFirst();
      }
      all.add(new Range(rows.batch(), shard.id(), shard.end()));
      rows.put(KEY, new FormerRanges(all));
    }
  }

  public Range at(long batch) {
    return all.reversed().stream()
        .filter(range -> range.batch <= batch)
        .findFirst()
        .orElse(new Range(0, 0, Topology.HASHES));
  }

  private static FormerRanges read(Input in) {
    return new FormerRanges(in.list(each -> new Range(each.varlong(), each.i32(), each.i32())));
  }

  @Override
  public void writeTo(Output out) {
    out.list(all, range -> out.varint(range.batch).i32(range.from).i32(range.to));
  }
}
