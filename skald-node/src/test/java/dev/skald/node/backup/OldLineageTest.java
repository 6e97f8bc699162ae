package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.testsupport.OpenBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Backups whose lists are too old to name the founding of their cluster. */
class OldLineageTest {
  private record Asked(int format, Backup.Founding founding, long latestCut)
      implements Lineage.Cluster {}

  @Test
  void aRefoundedClusterIsRefusedHoweverManyCutsItHasMade() throws IOException {
    try (Lists store = withOneBackup()) {
      assertThat(objection(store, 0, 0)).hasMessageContaining("founded again");
      assertThat(objection(store, 0, 1)).hasMessageContaining("founded again");
      assertThat(objection(store, 0, 9)).hasMessageContaining("founded again");
      assertThat(objection(store, 1, 9)).as("to the cluster that was upgraded").isNull();
    }
  }

  @Test
  void soIsOneThatMadeAsManyBeforeItsUpgrade() throws IOException {
    try (Lists store = withOneBackup()) {
      Throwable objection = objection(store, 1, 1);

      OpenBug.expect(
          "Only the number of their cuts tells two foundings of format 4 apart",
          () -> assertThat(objection).hasMessageContaining("founded again"),
          () -> assertThat(objection).isNull());
    }
  }

  private static Lists withOneBackup() throws IOException {
    var origin = new BackupStore.Origin("c", 1, 1, Map.of(), Map.of(), null, List.of(), Map.of());
    var shard = new BackupStore.Shard(new ShardCut(1, 0, 1, 0, 1000, List.of()), List.of());
    Lists store = new Lists();
    store.write(Instant.EPOCH, new BackupStore.Contents(4, origin, List.of(shard)));
    return store;
  }

  private static @Nullable Throwable objection(BackupStore store, long oldCuts, long cuts) {
    Asked cluster = new Asked(5, new Backup.Founding("new", oldCuts), cuts);
    return catchThrowable(() -> Lineage.requireContinued(store, cluster));
  }

  private static final class Lists extends BackupStore {
    private final Map<String, String> lists = new LinkedHashMap<>();

    @Override
    protected List<String> list(String folder) {
      return lists.keySet().stream()
          .filter(path -> path.startsWith(folder))
          .map(path -> path.substring(folder.length()))
          .toList();
    }

    @Override
    protected InputStream open(String path) {
      return new ByteArrayInputStream(
          lists.getOrDefault(path, "").getBytes(StandardCharsets.UTF_8));
    }

    @Override
    protected void writeList(String path, String json) {
      lists.put(path, json);
    }

    @Override
    protected void delete(String path) {
      lists.remove(path);
    }

    @Override
    public String describe(String path) {
      return path;
    }

    @Override
    public void close() {}
  }
}
