package dev.skald.core.directory;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What one {@link Plan} leaves to the next, which could not tell it from the map and would undo its
 * work. It is stored, since moving the directory's own shard begins a new leadership.
 *
 * @param destinations by shard, the nodes that it is several moves away from
 */
record PendingMoves(List<List<Integer>> copysets, Map<Integer, List<Integer>> destinations)
    implements Row {
  static final Key KEY = Key.of(Table.DIRECTORY.key().u8(MetadataStore.INTENT));
  static final PendingMoves NONE = new PendingMoves(List.of(), Map.of());

  static PendingMoves storedIn(Rows rows) {
    return Objects.requireNonNullElse(rows.get(KEY, PendingMoves::read), NONE);
  }

  static PendingMoves read(Input in) {
    List<List<Integer>> copysets = in.list(copyset -> copyset.list(Input::varint));
    Map<Integer, List<Integer>> destinations = new TreeMap<>();
    for (int left = in.varint(); left > 0; left--) {
      destinations.put(in.i32(), in.list(Input::varint));
    }
    return new PendingMoves(copysets, destinations);
  }

  @Override
  public void writeTo(Output out) {
    out.list(copysets, copyset -> write(copyset, out));
    out.varint(destinations.size());
    destinations.forEach((shard, nodes) -> write(nodes, out.i32(shard)));
  }

  private static void write(List<Integer> nodes, Output out) {
    out.varints(nodes);
  }
}
