package dev.skald.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillStateTest {
  private static final Key FIRST = Key.of(Table.INDEX_POSTED.key());

  @Test
  void anIndexThatWasWholeInFormat4IsInheritedUntilItIsChecked() {
    // Indexes 7 and 8 are kept, and only 7 is whole.
    Output old = new Output(64).varint(0).varint(2).i64(7).i64(8).varint(1).i64(7).bool(false);
    List<Long> declared = List.of(7L, 8L, 9L);

    FillState begun = FillState.read(new Input(old.toBytes())).begin(0, 100, declared, FIRST);
    Output row = new Output(64);
    begun.writeTo(row);
    FillState next = begun.begin(0, 101, declared, FIRST);

    assertThat(FillState.read(new Input(row.toBytes()))).isEqualTo(begun);
    assertThat(next.whole()).containsExactly(7L);
    assertThat(next.inherited()).containsExactly(7L);
    assertThat(next.checked()).isEmpty();
    assertThat(next.with(declared, declared, null).begin(0, 102, declared, FIRST).inherited())
        .isEmpty();
    assertThat(next.begin(0, 102, List.of(), FIRST).begin(0, 101, declared, FIRST).inherited())
        .isEmpty();
  }
}
