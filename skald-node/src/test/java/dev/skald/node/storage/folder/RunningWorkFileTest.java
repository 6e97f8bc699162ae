package dev.skald.node.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningWorkFileTest {
  @TempDir Path dir;

  @Test
  void theNextProcessSeesWhatTheLastLeft() throws IOException {
    RunningWorkFile.map(dir.resolve("page"), "ext4").put(3, 7);

    assertThat(RunningWorkFile.map(dir.resolve("page"), "ext4").get(3)).isEqualTo(7);
  }

  @Test
  void nothingIsMappedWhereAStoreCanFailForLackOfRoom() throws IOException {
    assertThat(RunningWorkFile.map(dir.resolve("page"), "btrfs").isDirect()).isFalse();
  }
}
