package dev.skald.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.port.Position;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationTest {
  private static final Key BEGINNINGS = Key.of(Table.PAUSE.key());

  private final ShardSpec spec = Topology.even(1, 1).shardOf(0);
  private final LoneShard loop = new LoneShard(spec);
  private final CommittedState state = loop.replica().state();

  /** Lengthens each row by a byte, so that a row's length shows how often it was converted. */
  private record Lengthen(Table table) implements Migration.Step {
    @Override
    public void begin(Migration batch) {
      convert(batch, BEGINNINGS);
    }

    @Override
    public void convert(Migration batch, Key key) {
      byte[] old = batch.rows.require(key, Row.Raw::read).bytes();
      batch.rows.put(key, new Row.Raw(Arrays.copyOf(old, old.length + 1)));
    }
  }

  @Test
  void aNewShardNeedsNone() {
    assertThat(Migration.isDue(state)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10000, 1, 5", "40, 100000, 7"})
  void eachRowIsConvertedOnceThoughEveryBatchIsFirstLost(int count, int size, int leastBatches) {
    List<Table> tables = List.of(Table.OBJECT, Table.COLLECTION);
    Rows old = new Rows(state);
    old.put(BEGINNINGS, Row.Raw.EMPTY);
    for (Table table : tables) {
      for (int i = 0; i < count; i++) {
        old.put(Key.of(table.key().i32(i)), new Row.Raw(new byte[size]));
      }
    }
    commit(asOldRelease(old.seal(0)));
    List<Migration.Step> steps = tables.stream().<Migration.Step>map(Lengthen::new).toList();

    int batches = 0;
    for (; Migration.isDue(state); batches++) {
      var unused = new Migration(state, spec, loop).fill(steps); // Its leader dies.
      commit(new Migration(state, spec, loop).fill(steps));
    }

    assertThat(batches).isGreaterThanOrEqualTo(leastBatches);
    Rows rows = new Rows(state);
    for (Table table : tables) {
      assertThat(rows.keys(table.key(), Integer.MAX_VALUE))
          .hasSize(count)
          .allMatch(key -> rows.require(key, Row.Raw::read).bytes().length == size + 1);
    }
    assertThat(rows.require(BEGINNINGS, Row.Raw::read).bytes()).hasSize(steps.size());
    assertThat(rows.keys(Table.MIGRATION.key(), 1)).isEmpty();
  }

  @Test
  void aChangeFromOutsideALeaderLeavesItDue() {
    commit(asOldRelease(new Rows(state).seal(0)));

    commit(new Rows(state).seal(0));

    assertThat(Migration.isDue(state)).isTrue();
  }

  static byte[] asOldRelease(byte[] batch) {
    Input header = new Input(batch, 1, batch.length);
    header.varlong();
    header.varlong();
    header.i32();
    batch[header.position()] |= 1; // The flag that says its rows are of an earlier format.
    return batch;
  }

  private void commit(byte[] batch) {
    state.apply(new Position(1, state.applied() + 1), batch);
  }
}
