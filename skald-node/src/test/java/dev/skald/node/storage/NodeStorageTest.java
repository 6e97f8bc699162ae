package dev.skald.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStorageTest {
  private final TestLoop loop = new TestLoop();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  @TempDir Path data;

  @BeforeEach
  void format() {
    NodeStorage.format(data, "c", 1, List.of(0));
  }

  @Test
  void aClearedLogForgetsWhatHadCommitted() throws IOException {
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      for (long index = 2; index <= 9; index++) {
        append(log, index, 10);
      }
      log.clear(0);
      append(log, 3, 10);
      assertThat(log.committedIndex()).isEqualTo(2);
    }
    try (NodeStorage storage = open(true)) {
      assertThat(storage.openLog(0, loop.loop).committedIndex()).isEqualTo(2);
    }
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
  void recoveryDoesNotCopyTheWholeLogToTheHeap() {
    int entries = 200;
    int bytes = 100_000;
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      for (long index = 2; index <= entries; index++) {
        append(log, index, bytes);
      }
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    try (NodeStorage storage = open(true)) {
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(entries * bytes / 2);
      assertThat(storage.openLog(0, loop.loop).lastIndex()).isEqualTo(entries);
    }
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

  @ParameterizedTest
  @ValueSource(strings = {"cut", "cut after a crash", "cut to its header", "zeroed", "deleted"})
  void aLogThatHasLostItsEndIsDamaged(String how) throws IOException {
    try (NodeStorage storage = open(true)) {
      Log log = storage.openLog(0, loop.loop);
      for (long index = 2; index <= 9; index++) {
        append(log, index, 100);
      }
    }
    Path segment = data.resolve("log/000000000002.log");
    byte[] whole = Files.readAllBytes(segment);
    byte[] start = Arrays.copyOf(whole, how.endsWith("header") ? 4096 : 5 * 4096);
    Files.write(segment, how.equals("zeroed") ? Arrays.copyOf(start, whole.length) : start);
    for (String name : Folders.names(data.resolve("log"))) {
      boolean later = name.endsWith(".log") && !name.endsWith("1.log");
      if (how.equals("deleted") ? later : how.startsWith("cut ") && name.equals("end")) {
        Files.delete(data.resolve("log").resolve(name));
      }
    }

    assertThatThrownBy(() -> open(true).close())
        .hasMessageContaining("000000000002.log is damaged");
    try (NodeStorage storage = open(false)) {
      Log log = storage.openLog(0, loop.loop);
      assertThat(log.lastIndex()).isLessThan(5);
      append(log, log.lastIndex() + 1, 100);
    }
    open(true).close();
  }

  @Test
  void nothingIsAcknowledgedIntoALogThatHasBeenDeleted() throws IOException {
    try (NodeStorage storage = open(false)) {
      Log log = storage.openLog(0, loop.loop);
      append(log, 2, 100);
      Files.delete(data.resolve("log/000000000002.log"));

      log.append(new Log.Entry(3, 3, 3, Rows.value(3, 100)), 2);

      ErasureTest.await(() -> log.trouble() != null || !loop.tasks.isEmpty());
      assertThat(log.trouble()).contains("has been deleted");
      assertThat(loop.tasks).isEmpty();
    }
  }

  @Test
  void aSecondProcessIsKeptOutEvenIfTheLockFileWasDeleted() throws Exception {
    try (NodeStorage storage = open(true)) {
      append(storage.openLog(0, loop.loop), 2, 100);
      Files.delete(data.resolve("lock"));
      Path underWay = Files.createFile(data.resolve("scratch/under-way"));

      Process second = SecondProcess.start(data, "open");

      assertThat(new String(second.getInputStream().readAllBytes(), UTF_8)).contains("is in use");
      assertThat(underWay).exists();
    }
  }

  @Test
  void aSecondProcessIsKeptOutAfterTheFirstHasOpenedAndClosedItsOwnFiles() throws Exception {
    try (DataFolder folder = DataFolder.lock(data)) {
      Files.readAllBytes(folder.log().resolveSibling("lock"));

      Process second = SecondProcess.start(data, "open");

      assertThat(new String(second.getInputStream().readAllBytes(), UTF_8)).contains("is in use");
    }
    assertThat(NodeStorage.isInUse(data)).isFalse();
  }

  @Test
  void aFolderIsInUseIfAnEarlierReleaseHasLockedIt() throws Exception {
    assertThat(NodeStorage.isInUse(data)).isFalse();
    Process earlier = SecondProcess.start(data, "lock");
    try {
      assertThat(earlier.inputReader().lines().anyMatch("locked"::equals)).isTrue();
      assertThat(NodeStorage.isInUse(data)).isTrue();
    } finally {
      earlier.destroyForcibly().waitFor();
    }
  }

  /** Opens a data folder and exits, or locks it as 0.2.0 does and waits. */
  static final class SecondProcess {
    private SecondProcess() {}

    static Process start(Path data, String task) throws IOException {
      return new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-cp",
              System.getProperty("java.class.path"),
              SecondProcess.class.getName(),
              data.toString(),
              task)
          .redirectErrorStream(true)
          .start();
    }

    public static void main(String[] args) throws IOException {
      if (args[1].equals("lock")) {
        try (FileChannel lock =
            FileChannel.open(Path.of(args[0], "lock"), StandardOpenOption.WRITE)) {
          lock.lock();
          System.out.println("locked");
          System.in.readAllBytes();
        }
        return;
      }
      NodeStorage.open(Path.of(args[0]), "c", 1, true, Rows.limits(0, 8 << 20), failure -> {})
          .close();
    }
  }

  @Test
  void aMapThatCantBeReadIsNotTakenForAbsent() throws IOException {
    Files.createSymbolicLink(data.resolve("map"), data.resolve("map"));
    try (NodeStorage storage = open(false)) {
      assertThatThrownBy(storage::loadMap).hasMessageContaining("can't be read");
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
  void aStartWithoutALogIsRememberedUntilTheNodeIsRefilled() throws IOException {
    try (NodeStorage storage = open(false)) {
      assertThat(storage.refilling()).isFalse();
    }
    Folders.delete(data.resolve("log"));
    try (NodeStorage storage = open(false)) {
      append(storage.openLog(0, loop.loop), 2, 10);
    }
    try (NodeStorage storage = open(false)) {
      assertThat(storage.refilling()).isTrue();
      storage.refilled();
      CompletableFuture<Void> saved = new CompletableFuture<>();
      storage.saveMap(new byte[1], () -> saved.complete(null)); // Small files keep their order.
      saved.join();
    }
    try (NodeStorage storage = open(false)) {
      assertThat(storage.refilling()).isFalse();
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
    Files.writeString(
        identity, Files.readString(identity).replaceFirst("format=\\d+", "format=99"));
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
