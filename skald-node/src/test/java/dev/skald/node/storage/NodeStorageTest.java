package dev.skald.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStorageTest {
  private final TestLoop loop = new TestLoop();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  @TempDir Path data;

  @BeforeEach
  void format() {
    NodeStorage.format(data, "c", 1, List.of(0));
  }

  @Test
  void theLogIsTrimmedAndSurvivesARestart() throws IOException {
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      log.saveTerm(3, 2);
      for (long index = 2; index <= 600; index++) {
        append(log, index, 50_001);
        log.trim(index, index);
      }
      append(log, 601, Log.MAX_PAYLOAD);
    }
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      assertThat(List.of(log.term(), log.vote())).containsExactly(3, 2);
      assertThat(log.firstIndex()).isGreaterThan(300);
      assertThat(log.committedIndex()).isEqualTo(600);
      List<Log.Entry> entries = loop.await(done -> log.read(601, 1, done));
      assertThat(entries.getFirst().payload()).isEqualTo(Rows.value(601, Log.MAX_PAYLOAD));
    }
    assertThat(Folders.names(data.resolve("log"))).hasSizeLessThan(25);
    assertThat(data.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void damageToTheLastEntryIsNotTakenForATornWrite() throws IOException {
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      append(log, 2, 100);
      append(log, 3, 100);
    }
    Path segment = data.resolve("log/000000000002.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[3 * 4096 + 80] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> open(true)).hasMessageContaining("000000000002.log is damaged");
    try (NodeStorage storage = open(false)) {
      assertThat(storage.openLog(0, loop.loop).lastIndex()).isEqualTo(2);
    }
  }

  @Test
  void anEmptiedFolderIsALostDisk() throws IOException {
    for (String name : Folders.names(data)) {
      Folders.delete(data.resolve(name));
    }
    try (NodeStorage storage = open(false)) {
      assertThat(storage.openLog(0, loop.loop).lastIndex()).isZero();
    }
  }

  @Test
  void otherUsersCantReadTheData() throws IOException {
    for (String name : List.of("log", "stores", "scratch")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data.resolve(name))))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void anErrorOnAStorageThreadIsFatalRatherThanAHang() {
    Error error = new InternalError("no direct memory");
    try (NodeStorage storage = open(true)) {
      Store.Changes changes =
          visitor -> {
            throw error;
          };
      storage.openStore(0, loop.loop).checkpoint(changes, new Position(1, 1), 0, () -> {});
      assertThat(failure).succeedsWithin(Duration.ofMinutes(1)).isSameAs(error);
    }
  }

  @Test
  void theOnlyCopyIsRefusedIfItsLogWasDeleted() throws IOException {
    try (NodeStorage storage = open(true)) {
      storage.openStore(0, loop.loop);
    }
    Folders.delete(data.resolve("log"));
    assertThatThrownBy(() -> open(true)).hasMessageContainingAll("log is gone", "backup");
    open(false).close();
  }

  @Test
  void theWrongFolderIsRefused() throws IOException {
    assertThatThrownBy(
            () -> NodeStorage.open(data, "d", 1, false, Rows.limits(0, 0), failure::complete))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(
            () -> NodeStorage.open(data, "c", 2, false, Rows.limits(0, 0), failure::complete))
        .hasMessageContaining("another node");
    assertThatThrownBy(() -> NodeStorage.format(data, "c", 1, List.of(0)))
        .hasMessageContaining("already holds");
    NodeStorage first = open(false);
    assertThatThrownBy(() -> open(false)).hasMessageContaining("in use");
    first.close();
    Path identity = data.resolve("identity.properties");
    Files.writeString(identity, Files.readString(identity).replace("format=2", "format=99"));
    assertThatThrownBy(() -> open(false)).hasMessageContaining("has format 99");
    Files.delete(identity);
    assertThatThrownBy(() -> open(false)).hasMessageContaining("has data but no");
  }

  private NodeStorage open(boolean onlyCopy) {
    return NodeStorage.open(
        data, "c", 1, onlyCopy, Rows.limits(16 << 20, 8 << 20), failure::complete);
  }

  private void append(Log log, long index, int size) {
    log.append(new Log.Entry(index, 3, 3, Rows.value(index, size)), index - 1);
    loop.runUntil(() -> log.synced() == log.written());
  }
}
