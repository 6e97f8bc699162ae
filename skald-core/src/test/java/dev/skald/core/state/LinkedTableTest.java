package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkedTableTest {
  private static final class Item extends LinkedTable.Entry<Item> {
    final int code;

    Item(int code) {
      super(code);
      this.code = code;
    }
  }

  private static boolean finds(LinkedTable<Item> table, Item wanted) {
    Item item = table.firstInBucket(wanted.code);
    while (item != null && !item.equals(wanted)) {
      item = item.nextInBucket();
    }
    return item != null;
  }

  @Test
  void keepsOrderAndFindsEachEntryThroughCollisionsAndGrowth() {
    Cases.check(
        50,
        any -> {
          LinkedTable<Item> table = new LinkedTable<>();
          List<Item> model = new ArrayList<>();
          for (int i = 0; i < 300; i++) {
            if (model.isEmpty() || any.below(5) < 3) {
              model.add(new Item(any.between(-40, 40)));
              table.add(model.getLast());
              assertThat(table.oldest()).isSameAs(model.getFirst());
            } else {
              Item gone = model.remove(any.below(model.size()));
              table.remove(gone);
              assertThat(finds(table, gone)).isFalse();
            }
            assertThat(table.isEmpty()).isEqualTo(model.isEmpty());
          }
          assertThat(table).containsExactlyElementsOf(model).allMatch(item -> finds(table, item));
        });
  }
}
