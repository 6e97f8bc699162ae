package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills a small file system of its own. It is skipped for a user who may not mount one. */
class FullDiskTest {
  private static final long EXPIRY = 100_000;

  private final TestLoop loop = new TestLoop();
  private final Random random = new Random(1);
  @TempDir Path disk;
  private boolean mounted;
  private NodeStorage storage;
  private Store store;
  private Log log;
  private int begun;
  private int saved;

  @BeforeEach
  void mount() throws Exception {
    mounted = succeeds("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk.toString());
    assumeTrue(mounted);
    NodeStorage.format(disk, "c", 0, List.of(0));
    start();
    storage.reserve.topUp();
  }

  @AfterEach
  void unmount() throws Exception {
    if (mounted) {
      storage.close();
      assertThat(succeeds("umount", "--lazy", disk.toString())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskFullOfJournalsFreesItselfOnceTheyExpire(boolean restarted) {
    while (store.trouble() == null) {
      checkpoint();
      loop.pollUntil(() -> saved == begun || store.trouble() != null);
    }
    while (log.trouble() == null) {
      log.append(new Log.Entry(log.lastIndex() + 1, 1, 1, noise(0, 200_000)), 0);
      loop.pollUntil(() -> log.synced() == log.written() || log.trouble() != null);
    }
    if (restarted) {
      storage.close();
      loop.tasks.clear();
      start();
      log.append(new Log.Entry(log.lastIndex() + 1, 1, 1, noise(0, 200_000)), 0);
      begun = saved;
      checkpoint();
    }
    assertThat(store.get(journalKey(1, 1))).isNotNull();

    store.expire(EXPIRY + 1);
    loop.pollUntil(() -> saved == begun && log.synced() == log.written());
    assertThat(store.trouble()).isNull();
    assertThat(store.get(journalKey(1, 1))).isNull();
    assertThat(store.get(key(4, 1))).isEqualTo(Rows.value(1, 8));
    loop.pollUntil(() -> disk.resolve("reserve").toFile().length() == 8 << 20);
  }

  private void start() {
    storage =
        NodeStorage.open(
            disk, "c", 0, true, Rows.limits(16 << 20, 4 << 20), Throwable::printStackTrace);
    store = storage.openStore(0, loop.loop);
    log = storage.openLog(0, loop.loop);
  }

  private void checkpoint() {
    begun++;
    Rows rows = new Rows().put(key(4, begun), Rows.value(begun, 8));
    rows.put(journalKey(1, begun), noise(EXPIRY, 3 << 20));
    store.checkpoint(rows, new Position(1, begun), 0, () -> saved++);
  }

  private byte[] noise(long expiry, int size) {
    byte[] value = new byte[size];
    random.nextBytes(value);
    Bytes.setLong(value, 0, expiry);
    return value;
  }

  private static boolean succeeds(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException notInstalled) {
      return false;
    }
  }
}
