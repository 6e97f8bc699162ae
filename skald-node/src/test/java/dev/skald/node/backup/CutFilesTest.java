package dev.skald.node.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutFilesTest {
  @Test
  void anUploadRestsAfterEachReadThatABusyNodeWasSlowToAnswer() throws IOException {
    Store.Part table = new Store.Part("1.sst", 2L * CutReader.MAX_READ);
    ShardCut cut = new ShardCut(1, 0, 1, 0, 0, List.of(table));
    List<Long> askedAt = new ArrayList<>();
    CutFiles.Source busy =
        new CutFiles.Source() {
          @Override
          public byte[] read(ShardCut of, int part, long offset, int length) throws IOException {
            askedAt.add(System.nanoTime());
            Attempts.sleep(8);
            return new byte[length];
          }

          @Override
          public long restNanos(long tookNanos) {
            return Upload.restAfter(tookNanos);
          }

          @Override
          public void renew(ShardCut kept) {}

          @Override
          public void release(ShardCut copied) {}
        };

    new CutFiles(busy, List.of(cut), 1000).transfer(cut, 0, bytes -> {});

    assertThat(askedAt.get(1) - askedAt.get(0)).isGreaterThan(MILLISECONDS.toNanos(80));
  }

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

  @Test
  void oneVerySlowReadDoesNotStopAnUpload() {
    assertThat(Upload.restAfter(MILLISECONDS.toNanos(30_000))).isEqualTo(MILLISECONDS.toNanos(100));
  }
}
