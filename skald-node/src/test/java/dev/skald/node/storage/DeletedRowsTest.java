package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A scan of a real store pauses among tombstones, and goes on from just the right key. */
class DeletedRowsTest {
  private static final int ROWS = 200_000;

  @TempDir Path dir;
  private final TestLoop loop = new TestLoop();

  /** Rows that expire are in several column families, which are scanned as one. */
  @ParameterizedTest
  @EnumSource(names = {"COLLECTION", "SAGA"})
  void pagesPassThemInStepsAndMissNoRow(Table table) {
    try (NodeStorage storage =
        NodeStorage.open(
            dir, "c", 0, false, Rows.limits(16 << 20, 16 << 20), Throwable::printStackTrace)) {
      Store store = storage.openStore(0, loop.loop);
      Rows written = new Rows();
      Rows deleted = new Rows();
      List<Key> kept = new ArrayList<>();
      for (int i = 0; i < ROWS; i++) {
        Key key = Key.of(table.key().i32(i));
        boolean stays = i % 50_000 == 49_999 || (i < 20_000 && i % 257 == 0);
        written.put(key.bytes(), value(stays && i % 2 == 0 ? 1_000_000 : Store.NEVER, 8));
        if (stays) {
          kept.add(key);
        } else {
          deleted.put(key.bytes(), null);
        }
      }
      loop.<Boolean>await(
          done -> store.checkpoint(written, new Position(1, 1), 0, () -> done.accept(true)));
      loop.<Boolean>await(
          done -> store.checkpoint(deleted, new Position(1, 2), 0, () -> done.accept(true)));
      var rows = new dev.skald.core.state.Rows(new CommittedState(store));

      List<Key> found = new ArrayList<>();
      int pages = 0;
      Key first = Key.of(table.key());
      for (Key next = first; next != null; pages++) {
        KeyPage page = rows.page(next, first.endOfPrefix(), 1000);
        found.addAll(page.keys());
        next = page.next();
      }

      assertThat(found).isEqualTo(kept);
      assertThat(pages).isBetween(5, 100);
      assertThat(store.damaged()).isFalse();
    }
  }
}
