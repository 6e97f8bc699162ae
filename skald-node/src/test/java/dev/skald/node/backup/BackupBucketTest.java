package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.node.backup.BackupBucket.Shareable;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.backup.BackupStore.Shard;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups that fail, or pause while another runs, at each of their steps. */
class BackupBucketTest {
  private static final Origin ORIGIN =
      new Origin("c", 3, 1, Map.of(), Map.of(), null, List.of(), Map.of());
  private static final Step NO_FAULT = () -> {};

  /** More than any backup here takes. */
  private static final int STEPS = 38;

  /** Runs before each request to the store or the cluster. */
  private interface Step {
    void take() throws IOException;
  }

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final AtomicLong latestCut = new AtomicLong();
  private final List<String> warnings = new CopyOnWriteArrayList<>();
  private final BackupBucket bucket = bucket(NO_FAULT);

  /** What the next backup says of the cluster and its code. */
  private Origin origin = ORIGIN;

  private Duration every = Duration.ZERO;

  @Test
  void noRunOfExtraBackupsShortensTheHistoryEvenAfterAClocksLeap() throws IOException {
    every = Duration.ofSeconds(100);
    backUp("a", 4, 0, NO_FAULT);
    backUp("b", 4, 100, NO_FAULT);
    String third = backUp("c", 4, 200, NO_FAULT);
    backUp("d", 4, 300, NO_FAULT);
    for (int second = 9000; second <= 9100; second += 10) {
      backUp("e", 4, second, NO_FAULT);
    }
    assertThat(bucket.names()).hasSize(13).startsWith(third);

    for (int second = 9200; second <= 9400; second += 100) {
      backUp("f", 4, second, NO_FAULT);
    }
    assertThat(bucket.names()).hasSize(4);
  }

  @Test
  void aBackupUploadsWhatIsNewAndDeletesWhatIsNoLongerNeeded() throws IOException {
    backUp("ab", 1, 0, NO_FAULT);
    objects.put("files/notes.txt", new byte[1]);
    AtomicInteger steps = new AtomicInteger();
    String second = backUp("bcd", 1, 0, steps::incrementAndGet);

    assertThat(bucket.names()).containsExactly(second);
    assertThat(bucket.list("files/"))
        .containsExactly(file('b', 1), file('c', 2), file('d', 2), "notes.txt");
    assertThat(steps).hasValueLessThan(STEPS);
  }

  @Test
  void whereverABackupDiesAllThatAreListedAreWholeAndTheNextTidiesUp() throws IOException {
    for (int lastStep = 0; lastStep < STEPS; lastStep++) {
      objects.clear();
      backUp("ab", 1, 0, NO_FAULT);
      AtomicInteger left = new AtomicInteger(lastStep);
      var unused =
          tryBackUp(
              "bcd",
              0,
              () -> {
                if (left.getAndDecrement() <= 0) {
                  throw new IOException("dead");
                }
              });
      assertSomeListedAndAllWhole();

      String next = backUp("ce", 1, 0, NO_FAULT);
      assertThat(bucket.names()).containsExactly(next);
      assertThat(bucket.list("files/")).hasSameElementsAs(bucket.read(next).files());
    }
  }

  @Test
  void aMarkWhoseUploadComesLateHidesNoBackup() throws IOException {
    backUp("a", 1, 0, NO_FAULT);
    String only = backUp("b", 1, 0, NO_FAULT);

    objects.put("pending/" + only, new byte[1]);

    assertThat(bucket.names()).containsExactly(only);
    assertThat(bucket.list("whole/")).containsExactly(only);
  }

  @Test
  void theFilesOfAFailedAttemptAreNotUploadedAgain() throws IOException {
    backUp("a", 1, 0, NO_FAULT);
    String left = bucket.add("b".repeat(64), latestCut.incrementAndGet(), out -> out.write(1));

    assertThat(bucket.read(backUp("b", 1, 0, NO_FAULT)).files()).containsExactly(left);
  }

  /**
   * The first pauses, and the second runs until it pauses. The first takes more steps, and both
   * finish.
   */
  @ParameterizedTest
  @CsvSource({"10, 1", "10, 38", "30, 38"})
  void twoBackupsAtOnceNeverLeaveAListWithoutItsFiles(int secondsClock, int moreSteps)
      throws IOException {
    for (int first = 0; first < STEPS; first++) {
      for (int second = 0; second < STEPS; second++) {
        objects.clear();
        backUp("ab", 1, 0, NO_FAULT);

        Paused one = new Paused("bc", 20);
        one.advance(first);
        Paused other = new Paused("ad", secondsClock);
        other.advance(second);
        one.advance(moreSteps);
        other.advance(STEPS);
        while (!one.ended.isDone()) { // It may die after any step.
          assertSomeListedAndAllWhole();
          one.advance(1);
        }
        assertThat(CompletableFuture.allOf(one.ended, other.ended)).isCompleted();
        assertSomeListedAndAllWhole();

        // Both may have failed: one was overtaken, and withdrew a list that the other was reading.
        String retried = backUp("ad", 1, secondsClock, NO_FAULT);
        assertThat(bucket.names()).containsExactly(retried);
        assertSomeListedAndAllWhole();
      }
    }
  }

  @Test
  void aBackupSparesTheFilesOfAnotherThatSharesItsCut() throws IOException {
    bucket.claim(ORIGIN.cluster());
    String twins = bucket.add("b".repeat(64), latestCut.get() + 1, out -> out.write(1));

    backUp("a", 1, 0, NO_FAULT);

    assertThat(bucket.list("files/")).contains(twins);
  }

  @Test
  void aListThatCannotBeDecryptedKeepsEveryFileUntilItIsOld() throws IOException {
    String damaged = backUp("a", 2, 0, NO_FAULT);
    objects.put("backups/" + damaged + ".json", new byte[0]);

    backUp("b", 2, 0, NO_FAULT);
    assertThat(warnings).singleElement().asString().contains(damaged + ".json is damaged");
    assertThat(bucket.list("files/")).containsExactly(file('a', 1), file('b', 2));

    backUp("b", 2, 0, NO_FAULT);
    assertThat(bucket.list("files/")).containsExactly(file('b', 2));
  }

  @Test
  void aSharedFileThatIsDamagedIsUploadedAgainForEveryBackup() throws IOException {
    backUp("ab", 1, 0, NO_FAULT);
    objects.put("files/" + file('a', 1), new byte[0]);
    Shareable all = new Shareable(0, Set.of());

    for (String letter : List.of("a", "b")) {
      bucket.shareOrAdd(letter.repeat(64), 2, all, bytes -> {}, warnings::add, out -> out.write(2));
    }

    assertThat(bucket.list("files/")).containsExactly(file('a', 1), file('b', 1));
    assertThat(objects.get("files/" + file('a', 1))).containsExactly(2);
    assertThat(objects.get("files/" + file('b', 1))).containsExactly(1);
    assertThat(warnings).singleElement().asString().contains(file('a', 1));
  }

  private record Asked(String id, long latestCut) implements AncestryCheck.Cluster {
    @Override
    public Backup.Founding founding() {
      return new Backup.Founding(id, 1);
    }
  }

  @Test
  void aClusterMustGoOnFromTheBackupsThatItWouldPrune() throws IOException {
    backUp("a", 1, 0, NO_FAULT);
    assertThatThrownBy(() -> AncestryCheck.requireContinued(bucket, new Asked("x", 0)))
        .hasMessageContaining("founded again");
    assertThat(objects.get("backups/" + bucket.names().getFirst() + ".json"))
        .asString()
        .doesNotContain("founding");
    assertThat(AncestryCheck.requireContinued(bucket, new Asked("x", 1))).isEqualTo("x");

    bucket.write(Instant.EPOCH, new Contents(5, ORIGIN, List.of(), "x"));

    assertThat(AncestryCheck.requireContinued(bucket, new Asked("x", 9))).isEqualTo("x");
    assertThatThrownBy(() -> AncestryCheck.requireContinued(bucket, new Asked("y", 9)))
        .hasMessageContaining("founded again");
  }

  @Test
  void aPrefixServesOneClusterOnly() throws IOException {
    backUp("a", 1, 0, NO_FAULT);
    assertThatThrownBy(() -> bucket.claim("other")).hasMessageContaining("another cluster");

    objects.remove("cluster");
    assertThatThrownBy(() -> bucket.claim("c")).hasMessageContaining("cluster is missing");
  }

  @Test
  void keepSparesTheLatestCodeUntilALaterBackupHasSome() throws IOException {
    bucket.claim(ORIGIN.cluster());
    backUpWithCode('e');
    String withCode = backUpWithCode('f');
    origin = new Origin("c", 3, 1, Map.of(), Map.of(), "Shop", List.of(), Map.of());
    for (int steps = 0; steps <= STEPS; steps++) {
      AtomicInteger left = new AtomicInteger(steps);
      tryBackUp(
          "bc",
          0,
          () -> {
            if (left.getAndDecrement() <= 0) {
              throw new IOException("the node has died");
            }
          });
      assertThat(bucket.names()).contains(withCode);
      assertSomeListedAndAllWhole();
    }
    String without = backUp("bc", 1, 0, NO_FAULT);
    assertThat(bucket.names()).containsExactly(withCode, without);
    assertThat(warnings).anyMatch(warning -> warning.contains("no later one holds the code"));

    String latest = backUpWithCode('d');

    assertThat(bucket.names()).containsExactly(latest);
    assertThat(bucket.list("files/"))
        .containsExactlyInAnyOrderElementsOf(bucket.read(latest).files());
  }

  private String backUpWithCode(char letter) throws IOException {
    String jar =
        bucket.add(String.valueOf(letter).repeat(64), latestCut.get() + 1, out -> out.write(1));
    origin =
        new Origin("c", 3, 1, Map.of(), Map.of(), "Shop", List.of("a.jar"), Map.of("a.jar", jar));
    return backUp("a", 1, 0, NO_FAULT);
  }

  private void assertSomeListedAndAllWhole() throws IOException {
    assertThat(bucket.names()).isNotEmpty();
    for (String name : bucket.names()) {
      assertThat(bucket.list("files/")).containsAll(bucket.read(name).files());
    }
  }

  private static String file(char letter, int cut) {
    return String.valueOf(letter).repeat(64) + "-" + cut;
  }

  /** Each of the {@code letters} stands for one file's contents. */
  private String backUp(String letters, int keep, int clock, Step step) throws IOException {
    BackupBucket own = bucket(step);
    own.claim(ORIGIN.cluster());
    long cut = latestCut.incrementAndGet();
    Shareable shareable =
        own.lastCut()
            .map(last -> new Shareable(last.cut(), last.files()))
            .orElse(new Shareable(0, Set.of()));
    List<String> files = new ArrayList<>();
    for (int i = 0; i < letters.length(); i++) {
      String hash = letters.substring(i, i + 1).repeat(64);
      Optional<String> shared = own.find(hash, shareable);
      files.add(shared.isPresent() ? shared.get() : own.add(hash, cut, out -> out.write(1)));
    }
    Shard shard = new Shard(new ShardCut(cut, 0, 1, 0, 1000L * clock, List.of()), files);
    BackupBucket.Fence fence =
        () -> {
          step.take();
          if (latestCut.get() != cut) {
            throw new IOException("overtaken");
          }
        };
    Contents contents = new Contents(4, origin, List.of(shard));
    return own.complete(
        Instant.ofEpochSecond(clock), contents, new Keeping(keep, every), fence, warnings::add);
  }

  private Optional<String> tryBackUp(String letters, int clock, Step step) {
    try {
      return Optional.of(backUp(letters, 1, clock, step));
    } catch (IOException failed) {
      return Optional.empty();
    }
  }

  /** A backup on a thread of its own, which takes steps only when it is told to. */
  private final class Paused {
    private final Semaphore allowed = new Semaphore(0);
    private final CompletableFuture<Optional<String>> ended;
    private volatile CompletableFuture<Void> waiting = new CompletableFuture<>();

    Paused(String letters, int clock) {
      ended =
          CompletableFuture.supplyAsync(
              () -> tryBackUp(letters, clock, this::awaitTurn), Thread::startVirtualThread);
      CompletableFuture.anyOf(waiting, ended).join();
    }

    private void awaitTurn() {
      if (!allowed.tryAcquire()) {
        waiting.complete(null);
        allowed.acquireUninterruptibly();
      }
    }

    void advance(int steps) {
      if (steps > 0) {
        waiting = new CompletableFuture<>();
        allowed.release(steps);
        CompletableFuture.anyOf(waiting, ended).join();
      }
    }
  }

  private BackupBucket bucket(Step step) {
    return new BackupBucket(new InMemory(objects, step), "s3://backups");
  }

  /** An empty object stands for one that can't be decrypted. */
  private record InMemory(Map<String, byte[]> objects, Step step) implements ObjectStore {
    @Override
    public List<String> list(String start) throws IOException {
      step.take();
      return objects.keySet().stream().filter(path -> path.startsWith(start)).toList();
    }

    @Override
    public InputStream get(String path, String label) throws IOException {
      step.take();
      byte[] bytes = objects.get(path);
      if (bytes == null) {
        throw new IOException(path + " is missing");
      } else if (bytes.length == 0) {
        throw new UndecryptableException(path, new IOException());
      }
      return new ByteArrayInputStream(bytes);
    }

    @Override
    public void put(String path, String label, Content content) throws IOException {
      step.take();
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      content.writeTo(out);
      objects.put(path, out.toByteArray());
    }

    @Override
    public void delete(String path) throws IOException {
      step.take();
      objects.remove(path);
    }

    /** One at a time, so that a backup can be paused between any two. */
    @Override
    public void deleteAll(List<String> paths) throws IOException {
      for (String path : paths) {
        delete(path);
      }
    }

    @Override
    public void close() {}
  }
}
