package dev.skald.node.backup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.ShardCut;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutFilesTest {
  @Test
  void aCutIsKeptWhileItsCopierIsBusyWithSomethingElse() throws IOException {
    ShardCut cut = new ShardCut(1, 0, 1, 0, 0, List.of());
    CompletableFuture<List<String>> renewed = new CompletableFuture<>();
    CutFiles.Source node =
        new CutFiles.Source() {
          @Override
          public byte[] read(ShardCut of, int part, long offset, int length) {
            return new byte[length];
          }

          @Override
          public void renew(ShardCut kept) {
            renewed.complete(List.of("file"));
          }

          @Override
          public void release(ShardCut copied) {}
        };

    assertThat(
            new CutFiles(node, List.of(cut), 1)
                .copyEach(each -> renewed.orTimeout(50, SECONDS).join()))
        .containsExactly(new BackupStore.Shard(cut, List.of("file")));
  }
}
