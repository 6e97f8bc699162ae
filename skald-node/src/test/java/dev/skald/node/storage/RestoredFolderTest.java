package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RestoredFolderTest {
  private static final StorageLimits LIMITS = Rows.limits(16 << 20, 4 << 20);
  private static final long EXPIRY = 100_000;

  private final TestLoop loop = new TestLoop();
  @TempDir Path original;
  @TempDir Path restored;

  /** The clocks may have leapt, or the retention have been raised. */
  @Test
  void aRestoreKeepsKeysThatSeemExpiredAtTheBackupsTime() throws IOException {
    byte[] value = Rows.value(EXPIRY, 50);
    List<Store.Part> parts;
    List<byte[]> files = new ArrayList<>();
    NodeStorage.format(original, "c", 0, List.of(0));
    try (NodeStorage storage = open(original)) {
      Store store = storage.openStore(0, loop.loop);
      loop.finish(
          done -> store.checkpoint(new Rows().put(key(2, 1), value), new Position(1, 1), 0, done));
      Store.Export export = loop.await(store::export);
      parts = export.parts();
      for (Store.Part part : parts) {
        files.add(loop.await(done -> export.read(files.size(), 0, (int) part.size(), done)));
      }
      export.close();
    }

    RestoredFolder.claim(restored, "c", 0);
    try (RestoredFolder folder = new RestoredFolder(restored, "c", 0, LIMITS)) {
      folder.add(
          0,
          parts,
          part -> new ByteArrayInputStream(files.get(part)),
          (store, waiter) -> {
            CompletableFuture<Long> saved = new CompletableFuture<>();
            store.checkpoint(
                new Rows(), new Position(1, 2), 1000 * EXPIRY, () -> saved.complete(2L));
            waiter.await(saved);
          });
    }

    try (NodeStorage storage = open(restored)) {
      assertThat(storage.openStore(0, loop.loop).get(key(2, 1))).isEqualTo(value);
    }
  }

  private static NodeStorage open(Path data) {
    return NodeStorage.open(data, "c", 0, false, LIMITS, Throwable::printStackTrace);
  }
}
