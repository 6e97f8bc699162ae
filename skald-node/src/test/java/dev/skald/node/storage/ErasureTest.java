package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.StoredParcel;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Sweep;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Family;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** What has been deleted, replaced or has expired must leave every file of the data folder. */
@Timeout(120)
class ErasureTest {
  /** No part of it repeats, so that compression leaves it as it is. */
  private static final String SECRET = "12 Qwerty-Lane,Zx9";

  private static final long LATER = 100_000;

  private final TestLoop loop = new TestLoop();
  @TempDir Path data;
  private NodeStorage storage;
  private Store store;
  private Log log;
  private long index = 1;

  @BeforeEach
  void format() {
    NodeStorage.format(data, "c", 0, List.of(0));
    start();
  }

  @AfterEach
  void stop() {
    storage.close();
  }

  @Test
  void aDeletedRowLeavesTheStoreAndItsKeyLeavesTheManifest() {
    byte[] named = new Output(32).u8(2).raw(SECRET.getBytes(ISO_8859_1)).toBytes();
    save(new Rows().put(key(4, 1), secret(0)).put(named, Rows.value(LATER, 8)));
    save(new Rows().put(key(4, 1), null).put(named, null).put(key(4, 2), Rows.value(2, 8)));
    assertThat(filesWithSecret()).anyMatch(name -> name.startsWith("MANIFEST"));
    storage.eraser.pass();
    await(() -> filesWithSecret().isEmpty());
    assertThat(store.get(key(4, 2))).isEqualTo(Rows.value(2, 8));
  }

  @Test
  void aWindowIsCompressedWhenItIsMergedWhole() throws Exception {
    for (int i = 0; i < 2; i++) {
      save(new Rows().put(key(2, 1), new Output(8).i64(LATER).raw(new byte[100_000]).toBytes()));
    }
    storage.eraser.pass();
    assertThat(((RocksStore) store).live.current().windows().getFirst().family().bytes())
        .isLessThan(20_000);
  }

  @Test
  void replacedRowsLeaveWindowsAndTheJournal() {
    save(new Rows().put(key(3, 1), secret(LATER)).put(journalKey(1, 1), secret(LATER)));
    save(new Rows().put(journalKey(1, 2), Rows.value(LATER, 50)));
    save(new Rows().put(journalKey(1, 3), secret(LATER)));
    Rows purged = new Rows().put(key(3, 1), Rows.value(LATER, 8));
    for (int batch : List.of(1, 3, 4)) {
      purged.put(journalKey(1, batch), Rows.value(LATER, 8));
    }
    save(purged);
    storage.eraser.pass();
    await(() -> filesWithSecret().isEmpty());
    purged.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    assertThat(store.get(journalKey(1, 2))).isEqualTo(Rows.value(LATER, 50));
    store.expire(2 * LATER);
    await(() -> purged.map.keySet().stream().allMatch(key -> store.get(key) == null));
  }

  @Test
  void keysThatMustBeKeptOutlastTheirExpiryButJournalsDoNot() {
    store.keepFrom(LATER);
    save(new Rows().put(key(2, 1), secret(LATER)).put(journalKey(1, 1), secret(LATER)));
    store.expire(2 * LATER);
    await(() -> store.get(journalKey(1, 1)) == null);
    save(new Rows().put(key(3, 1), secret(LATER)));
    assertThat(store.get(key(2, 1))).isNotNull();
    assertThat(store.get(key(3, 1))).isNotNull();

    store.keepFrom(3 * LATER);
    store.expire(3 * LATER);
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void anAppendedKeyIsKeptAsLongAsItMustBeAndThenLeavesEveryFile() {
    store.keepFrom(LATER);
    save(new Rows().append(key(2, 1), secret(LATER)).put(journalKey(1, 1), secret(LATER)));
    store.expire(2 * LATER);
    await(() -> store.get(journalKey(1, 1)) == null);
    save(new Rows().append(key(2, 2), secret(LATER)).append(key(2, 3), secret(LATER - 1)));
    storage.eraser.pass();
    assertThat(store.get(key(2, 1))).isEqualTo(secret(LATER));
    assertThat(store.get(key(2, 2))).isEqualTo(secret(LATER));
    assertThat(filesWithSecret()).isNotEmpty();

    store.keepFrom(3 * LATER);
    store.expire(3 * LATER);
    await(() -> filesWithSecret().isEmpty());
    assertThat(store.get(key(2, 1))).isNull();
  }

  @Test
  void keysThatWereSavedWhileAllHadToBeKeptExpireOnTime() {
    long far = 1000 * LATER;
    store.keepFrom(0);
    store.expire(far - 1);
    save(new Rows().put(key(2, 1), secret(far)));
    assertThat(filesWithSecret()).isNotEmpty();

    store.keepFrom(far + StoreContract.WINDOW);
    store.expire(far + StoreContract.WINDOW);
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void windowsWidenWhileExpiryIsHeldAndAllGoOnceItIsNot() {
    store.keepFrom(0);
    for (int i = 1; i <= 64; i++) {
      store.expire(i * StoreContract.WINDOW);
      save(new Rows().put(key(2, i), secret(i * StoreContract.WINDOW)));
    }
    assertThat(((RocksStore) store).live.current().windows()).hasSizeBetween(17, 40);
    for (int i = 1; i <= 64; i++) {
      assertThat(store.get(key(2, i))).isNotNull();
    }

    store.keepFrom(68 * StoreContract.WINDOW);
    store.expire(68 * StoreContract.WINDOW);
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void rowsExpireWithoutAnyCheckpoint() {
    save(new Rows().put(key(2, 1), secret(LATER)).put(journalKey(1, 1), secret(LATER)));
    store.expire(LATER);
    loop.finish(done -> store.checkpoint(new Rows(), Position.NONE, 0, done));
    assertThat(filesWithSecret()).hasSize(2);
    store.expire(LATER + StoreContract.WINDOW);
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void aQuietJournalsOldFilesAreNotKeptByBeingJoinedToNewOnes() {
    long period = Rows.limits(0, 0).erasePeriodMillis();
    for (int batch = 0; batch < 70; batch++) {
      long expiry = batch < 5 ? LATER : LATER + period;
      save(
          new Rows().put(journalKey(1, batch), batch < 5 ? secret(expiry) : Rows.value(expiry, 8)));
    }
    await(() -> names(data.resolve("stores/0")).size() < 80);
    store.expire(LATER + 1);
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void aJournalFileFromAFastClockKeepsNoLaterOne() {
    List<Integer> distant = List.of(1, 4);
    for (int batch = 0; batch < 7; batch++) {
      byte[] block = distant.contains(batch) ? Rows.value(1000 * LATER, 8) : secret(LATER);
      save(new Rows().put(journalKey(1, batch), block));
    }
    store.expire(LATER + 1);
    storage.eraser.pass();
    await(() -> filesWithSecret().isEmpty());
    for (int batch : distant) {
      assertThat(store.get(journalKey(1, batch))).isEqualTo(Rows.value(1000 * LATER, 8));
    }
  }

  @Test
  void whatExpiresWhileItIsInUseIsDeletedAfterwards() throws RocksDBException {
    save(new Rows().put(key(2, 1), secret(LATER)).put(journalKey(1, 1), secret(LATER)));
    Database database = ((RocksStore) store).live.current();
    Family window = database.windows().getFirst().family();
    Family.Work expire =
        () -> {
          store.expire(2 * LATER);
          save(new Rows()); // The store's thread has then had its round.
          assertThat(filesWithSecret()).hasSize(2);
        };
    database.journal.use(() -> window.use(expire));
    storage.eraser.pass();
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void nothingIsSaidToBeErasedWhileAStoreHasRowsOfASplitsOtherHalf() {
    save(new Rows().put(Sweep.KEY.bytes(), Rows.value(1, 8)));
    storage.eraser.pass();
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isZero();
    save(new Rows().put(Sweep.KEY.bytes(), null));
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PURGE", "REDACTION", "REFUSAL_ERASURE"})
  void norWhatADeletionHasLeftToBeRemovedLater(Table queue) {
    erasedAfterTwoPasses();
    byte[] queued = queued(queue, "bob", 1);
    long deleted = System.currentTimeMillis();
    save(new Rows().put(queued, Rows.value(1, 8)));
    await(() -> System.currentTimeMillis() > deleted);
    assertThat(erasedAfterTwoPasses()).isPositive().isLessThanOrEqualTo(deleted);

    save(new Rows().put(queued, null));
    assertThat(erasedAfterTwoPasses()).isGreaterThan(deleted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PURGE", "REDACTION", "REFUSAL_ERASURE"})
  void aQueueThatIsNeverEmptyHoldsNothingBackWhileItsRowsChange(Table queue) {
    erasedAfterTwoPasses();
    long deleted = aMomentAgo();
    for (int i = 1; i <= 4; i++) {
      replace(queued(queue, "p" + (i - 1), 1), queued(queue, "p" + i, 1));
      storage.eraser.pass();
    }
    assertThat(storage.erasedBefore()).isGreaterThan(deleted);
  }

  @Test
  void aLongJournalCountsFromItsPurgeUntilItsLastEntryIsBlank() {
    erasedAfterTwoPasses();
    long purged = aMomentAgo();
    for (int entry = 4; entry > 0; entry--) {
      replace(queued(Table.REDACTION, "bob", entry + 1), queued(Table.REDACTION, "bob", entry));
      storage.eraser.pass();
    }
    assertThat(storage.erasedBefore()).isPositive().isLessThanOrEqualTo(purged);
  }

  @Test
  void aBacklogFromBeforeARestartRaisesTheAlert() {
    save(new Rows().put(queued(Table.PURGE, "bob", 1), Rows.value(1, 8)));
    long deleted = aMomentAgo();
    storage.close();
    start();
    assertThat(erasedAfterTwoPasses()).isPositive().isLessThanOrEqualTo(deleted);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aMessageThatRemovesDataCountsUntilItsReceiverHasHadTimeToErase(
      boolean ofIndex, boolean spilled) {
    erasedAfterTwoPasses();
    long deleted = aMomentAgo();
    Envelope message =
        ofIndex ? indexEntry(false) : new Envelope.PurgeCopy(0, 1, new Address("sale", "bob"), 1);
    byte[] row = saveUnconfirmed(message, spilled);
    erasedAfterTwoPasses();
    assertThat(erasedAfterTwoPasses()).isPositive().isLessThanOrEqualTo(deleted);

    save(new Rows().put(row, null));
    assertThat(erasedAfterTwoPasses()).isLessThanOrEqualTo(deleted);
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isGreaterThan(deleted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void otherMessagesHoldNothingBack(boolean spilled) {
    long sent = aMomentAgo();
    saveUnconfirmed(indexEntry(true), spilled);
    assertThat(erasedAfterTwoPasses()).isGreaterThan(sent);
  }

  @Test
  void whatAMessageRemovesCountsFromItsDeletionUntilItIsErased() {
    long deleted = aMomentAgo();
    assertThat(erasedAfterTwoPasses()).isGreaterThan(deleted);

    applyRemoval(deleted);
    assertThat(storage.erasedBefore()).isEqualTo(deleted);
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isEqualTo(deleted);
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isGreaterThan(deleted);
  }

  @Test
  void soDoesAPurgeThatIsStillToBePassedOn() {
    long purged = aMomentAgo();
    erasedAfterTwoPasses();
    applyRemoval(purged);
    byte[] row =
        saveUnconfirmed(new Envelope.PurgeCopy(0, 1, new Address("sale", "bob"), purged), true);
    erasedAfterTwoPasses();
    assertThat(erasedAfterTwoPasses()).isEqualTo(purged);

    save(new Rows().put(row, null));
    erasedAfterTwoPasses();
    assertThat(erasedAfterTwoPasses()).isGreaterThan(purged);
  }

  @Test
  void aDatedMessageCountsFromNoEarlierThanItsDeletion() {
    erasedAfterTwoPasses();
    applyRemoval(aMomentAgo());
    long deleted = aMomentAgo();
    saveUnconfirmed(new Envelope.IndexEntry(1, new Term(1, 2, 3), "bob", false, 0, deleted), false);

    assertThat(erasedAfterTwoPasses()).isEqualTo(deleted);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void nothingIsKnownUntilAnUndatedRemovalIsErased(int format) {
    erasedAfterTwoPasses();
    applyRemoval(0, format);

    assertThatNothingIsKnownForTwoPasses();
  }

  @Test
  void norUntilASnapshotIs() {
    save(new Rows().put(key(4, 1), secret(0)));
    save(new Rows().put(key(4, 1), null));
    Store.Export export = loop.await(store::export);
    List<byte[]> files = new ArrayList<>();
    while (files.size() < export.parts().size()) {
      files.add(loop.await(done -> export.read(files.size(), 0, Integer.MAX_VALUE, done)));
    }
    export.close();
    long deleted = aMomentAgo();
    await(() -> erasedAfterTwoPasses() > deleted && filesWithSecret().isEmpty());

    Store.Import arriving = store.beginImport(export.parts());
    for (int part = 0; part < files.size(); part++) {
      arriving.append(part, files.get(part), taken -> {});
    }
    assertThat(loop.<Boolean>await(arriving::install)).isTrue();

    assertThat(filesWithSecret()).isNotEmpty();
    assertThatNothingIsKnownForTwoPasses();
    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void anUndatedRemovalDoesNotSilenceTheAlertForAnOverdueOne() {
    erasedAfterTwoPasses();
    applyRemoval(LATER);
    applyRemoval(0);

    assertThat(storage.erasedBefore()).isEqualTo(Eraser.NOTHING_ERASED);
  }

  private void assertThatNothingIsKnownForTwoPasses() {
    long arrived = aMomentAgo();
    for (int pass = 0; pass < 2; pass++) {
      assertThat(storage.erasedBefore()).isZero();
      storage.eraser.pass();
    }
    assertThat(storage.erasedBefore()).isGreaterThan(arrived);
  }

  private void applyRemoval(long deletedAt) {
    applyRemoval(deletedAt, 5);
  }

  private void applyRemoval(long deletedAt, int format) {
    CommittedState state = new CommittedState(store);
    var batch = new dev.skald.core.state.Rows(state, () -> format);
    batch.removesLate(deletedAt);
    state.apply(new Position(1, ++index), batch.seal(aMomentAgo()));
  }

  private static Envelope indexEntry(boolean present) {
    return new Envelope.IndexEntry(1, new Term(1, 2, 3), "bob", present, 0, 0);
  }

  /** Gives the key of the row that holds the message. */
  private byte[] saveUnconfirmed(Envelope message, boolean spilled) {
    Output parcel = new Output(64);
    message.writeTo(parcel);
    byte[] row = spilled ? StoredParcel.spilledKey() : StoredParcel.residentKey();
    save(new Rows().put(row, spilled ? parcel.toBytes() : StoredParcel.resident(parcel)));
    return row;
  }

  private static byte[] queued(Table queue, String owner, long detail) {
    return new Address("person", owner).writeTo(queue.key().i64(0)).i64(detail).toBytes();
  }

  private void replace(byte[] old, byte[] next) {
    save(new Rows().put(old, null).put(next, Rows.value(1, 8)));
  }

  private static long aMomentAgo() {
    long then = System.currentTimeMillis();
    await(() -> System.currentTimeMillis() > then);
    return then;
  }

  @Test
  void norWhatASnapshotStillLinksTo() {
    save(new Rows().put(key(4, 1), secret(0)));
    List<Store.Export> exports = new ArrayList<>();
    store.export(exports::add);
    loop.runUntil(() -> !exports.isEmpty());
    save(new Rows().put(key(4, 1), null));
    long deleted = System.currentTimeMillis();
    assertThat(erasedAfterTwoPasses()).isLessThan(deleted);

    exports.getFirst().close();
    await(() -> erasedAfterTwoPasses() >= deleted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"set-aside-1", "stores/0.damaged", "stores/7", "log/1.log.damaged", "scratch/7-1"})
  void norWhatIsLeftInTheFolderForAnyOtherReason(String name) throws IOException {
    long deleted = System.currentTimeMillis();
    Files.createDirectory(data.resolve(name));
    assertThat(erasedAfterTwoPasses()).isPositive().isLessThan(deleted);

    Files.delete(data.resolve(name));
    assertThat(erasedAfterTwoPasses()).isGreaterThanOrEqualTo(deleted);
  }

  private long erasedAfterTwoPasses() {
    log.trim(log.lastIndex(), 0);
    storage.eraser.pass();
    storage.eraser.pass();
    return storage.erasedBefore();
  }

  @Test
  void norIsAKeyThatIsKeptPastItsExpiry() {
    store.keepFrom(0); // As a replica does until it knows its shard's retention.
    save(new Rows().put(key(2, 1), secret(LATER)));
    store.expire(2 * LATER);
    storage.eraser.pass();
    storage.eraser.pass();

    assertThat(storage.erasedBefore())
        .satisfiesAnyOf(
            time -> assertThat(time).isLessThanOrEqualTo(LATER + StoreContract.WINDOW),
            time -> assertThat(store.get(key(2, 1))).isNull());
  }

  @Test
  void aFileThatAnEarlierProcessKeptForReuseIsNotUsedAgain() throws IOException {
    append(Rows.value(1, 100));
    storage.eraser.pass();
    log.trim(log.lastIndex(), 0);
    storage.close();
    // It stopped before it had deleted these, which were closed with the rest.
    for (int i = 0; i < 8; i++) {
      Files.writeString(
          data.resolve("log/00000000000" + i + ".log.free"), " ".repeat(60_000) + SECRET);
    }
    start();
    for (int i = 0; i < 100; i++) {
      append(Rows.value(i, 10));
    }

    await(() -> filesWithSecret().isEmpty());
  }

  @Test
  void checkpointedEntriesLeaveTheLogAfterTwoPassesThoughAPeerWantsThem() {
    // Enough for segments to be reused, which leaves old frames beyond the end of the new ones.
    for (int i = 0; i < 400; i++) {
      append(new Output(64).raw(Rows.value(i, 50_000)).raw(secret(0)).toBytes());
      log.trim(log.lastIndex(), log.lastIndex());
    }
    append(secret(0));
    // This tells the log that the secret is committed. Until then it may be moved to the head.
    append(Rows.value(1, 100));
    storage.eraser.pass();
    await(log::wantsCheckpoint);
    log.trim(log.lastIndex(), 0);
    restart();
    assertThat(filesWithSecret()).isNotEmpty();
    storage.eraser.pass();
    assertThat(filesWithSecret()).isEmpty();
    // The earlier process may have relocated entries into a segment that only this pass closed.
    assertThat(storage.erasedBefore()).isZero();
    storage.eraser.pass();
    assertThat(storage.erasedBefore()).isPositive();
    append(Rows.value(1, 100));
    restart();
    assertThat(List.of(log.firstIndex(), log.lastIndex())).containsExactly(404L, 404L);
  }

  @Test
  void readsGoOnWhileTheStoreIsErased() {
    AtomicBoolean over = new AtomicBoolean();
    save(new Rows().put(key(4, 0), Rows.value(7, 8)).put(key(2, 0), Rows.value(LATER, 8)));
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (!over.get()) {
                assertThat(store.get(key(4, 0))).isEqualTo(Rows.value(7, 8));
                assertThat(store.get(key(2, 0))).isEqualTo(Rows.value(LATER, 8));
              }
            });
    try {
      for (int round = 1; round < 10; round++) {
        save(new Rows().put(key(4, round), secret(0)).put(key(2, round), secret(LATER)));
        assertThat(((RocksStore) store).upkeep.erase()).isTrue();
      }
    } finally {
      over.set(true);
      reader.join();
    }
    assertThat(store.damaged()).isFalse();
  }

  private void start() {
    storage =
        NodeStorage.open(
            data, "c", 0, false, Rows.limits(16 << 20, 4 << 20), Throwable::printStackTrace);
    store = storage.openStore(0, loop.loop);
    log = storage.openLog(0, loop.loop);
  }

  private void restart() {
    storage.close();
    start();
    log.trim(403, 0);
  }

  private void save(Rows rows) {
    loop.finish(done -> store.checkpoint(rows, new Position(1, ++index), 0, done));
  }

  private void append(byte[] payload) {
    log.append(new Log.Entry(log.lastIndex() + 1, 1, 1, payload), log.lastIndex());
    loop.runUntil(() -> log.synced() == log.written());
  }

  private static byte[] secret(long expiry) {
    return new Output(32).i64(expiry).raw(SECRET.getBytes(ISO_8859_1)).toBytes();
  }

  static void await(BooleanSupplier condition) {
    for (int waits = 0; !condition.getAsBoolean(); waits++) {
      assertThat(waits).as("waits of 10 ms").isLessThan(3000);
      LockSupport.parkNanos(10_000_000);
    }
  }

  private List<String> filesWithSecret() {
    List<String> found = new ArrayList<>();
    for (Path folder : List.of(data.resolve("log"), data.resolve("stores/0"))) {
      for (String name : names(folder)) {
        try {
          if (Files.readString(folder.resolve(name), ISO_8859_1).contains(SECRET)) {
            found.add(name);
          }
        } catch (NoSuchFileException renamedOrDeleted) {
          return filesWithSecret();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return found;
  }

  private static List<String> names(Path folder) {
    try {
      return Folders.names(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
