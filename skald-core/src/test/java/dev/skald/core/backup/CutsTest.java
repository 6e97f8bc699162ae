package dev.skald.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.memory.Use;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Output;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void aShardRemembersItsLastCutOfTheEarlierFormat(long last) {
    LoneShard loop = new LoneShard(Topology.even(1, 1).shardOf(0));
    Rows rows = new Rows(loop.replica().state());
    rows.put(Cuts.KEY, new Row.Raw(new Output(1).varint(last).toBytes())); // As format 4 has it.
    Cuts cuts = new Cuts(rows, () -> {}, loop.budgets.of(Use.EARLY_PARCELS).open(loop::millis));

    for (long next = last; next < last + 3; next++) {
      cuts.reach(next);
      assertThat(Cuts.lastUnnamed(rows)).isEqualTo(last);
    }
  }
}
