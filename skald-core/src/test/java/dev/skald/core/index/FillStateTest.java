package dev.skald.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FillStateTest {
  private static final Key FIRST = Key.of(Table.INDEX_POSTED.key());

  @Test
  void anIndexThatWasWholeInFormat4StaysWholeAndIsChecked() {
    // Indexes 7 and 8 are kept, and only 7 is whole.
    Output old = new Output(64).varint(0).varint(2).i64(7).i64(8).varint(1).i64(7).bool(false);
    TreeMap<Long, Long> declared = new TreeMap<>(Map.of(7L, 70L, 8L, 80L, 9L, 90L));

    FillState begun = FillState.read(new Input(old.toBytes())).begin(0, 100, declared, FIRST);
    Output row = new Output(64);
    begun.writeTo(row);
    FillState next = begun.begin(0, 101, declared, FIRST);

    assertThat(FillState.read(new Input(row.toBytes()))).isEqualTo(begun);
    assertThat(next.whole()).containsExactly(7L);
    assertThat(next.checked()).isEmpty();
  }

  @Test
  void theInheritedIndexesOfFormat5ArePassedOver() {
    Output old = new Output(64).varint(0).varint(4).i64(7).i64(0).i64(~7L).i64(100);
    old.varint(2).i64(7).i64(0).bool(false);

    assertThat(FillState.read(new Input(old.toBytes())))
        .isEqualTo(new FillState(0, 100, List.of(7L), List.of(7L), List.of(), List.of(~7L), null));
  }
}
