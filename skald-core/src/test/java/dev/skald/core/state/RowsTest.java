package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.skald.core.port.Position;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

class RowsTest {
  private final MapStore store = new MapStore();
  private final CommittedState state = new CommittedState(store);
  private final Rows rows = new Rows(state);

  private byte[] commit() {
    return apply(rows.seal(0));
  }

  private byte[] apply(byte[] batch) {
    state.apply(new Position(1, state.applied() + 1), batch);
    rows.committed();
    return batch;
  }

  @Test
  void aLeaderThatHasNotHeardOfTheAgreementKeepsToTheShardsFormat() {
    IntSupplier outdated = () -> Format.newest() - 1;
    assertThat(new Rows(state, outdated).format()).isEqualTo(Format.oldestWritten());
    state.apply(new Position(1, 1), new Rows(state, Format::newest).seal(0));

    state.apply(new Position(2, 2), new Rows(state, outdated).seal(0));

    assertThat(new Rows(state, outdated).format()).isEqualTo(Format.newest());
  }

  /** Half of these stay decoded after their commit, and a third are encoded at once. */
  private record Value(byte[] bytes) implements Row {
    @Override
    public void writeTo(Output out) {
      out.raw(bytes);
    }

    @Override
    public int keptBytes() {
      return bytes[0] % 2 == 0 ? 200_000 : 0; // So that the limit is reached.
    }

    @Override
    public boolean settled() {
      return bytes[0] % 3 == 0;
    }
  }

  private static Key key(int number) {
    return Key.of(Table.OBJECT.key().i32(number % 7).i32(number));
  }

  @Test
  void theLayersReadAsOneSortedMapAndAFollowerSavesTheSame() {
    Cases.check(
        200,
        any -> {
          RowsTest leader = new RowsTest();
          RowsTest follower = new RowsTest();
          Random random = new Random(any.seed());
          TreeMap<Key, byte[]> model = new TreeMap<>();
          for (int i = 0; i < 2000; i++) {
            Key key = key(random.nextInt(300));
            int choice = random.nextInt(100);
            if (choice < 45) {
              Value row =
                  new Value(new Output(8).varint(i).raw(new byte[i % 3 * (i % 11)]).toBytes());
              if (model.put(key, row.bytes()) == null && random.nextBoolean()) {
                leader.rows.insert(key, row);
              } else {
                leader.rows.put(key, row);
              }
            } else if (choice < 60) {
              model.remove(key);
              leader.rows.deleteSettled(key);
            } else if (choice < 80) {
              model.remove(key);
              leader.rows.delete(key);
            } else if (choice < 90) {
              byte[] batch = leader.rows.seal(0);
              if (random.nextBoolean()) {
                model.remove(key);
                leader.rows.delete(key); // In the next batch, while this one commits.
              }
              leader.apply(batch);
              follower.state.apply(new Position(1, leader.state.applied()), batch);
            } else if (choice < 92) {
              (random.nextBoolean() ? leader : follower).state.checkpoint(index -> {});
            } else if (choice < 94) {
              (random.nextBoolean() ? leader : follower).store.finishCheckpoint();
            } else {
              int limit = 1 + random.nextInt(40);
              assertThat(leader.rows.keys(key, Key.of(Table.OBJECT.key()).endOfPrefix(), limit))
                  .isEqualTo(model.tailMap(key).keySet().stream().limit(limit).toList());
            }
            Key probe = key(random.nextInt(300));
            Value found = leader.rows.get(probe, in -> new Value(in.raw(in.remaining())));
            assertThat(found == null ? null : found.bytes()).isEqualTo(model.get(probe));
          }
          byte[] last = leader.commit();
          follower.state.apply(new Position(1, leader.state.applied()), last);
          for (RowsTest replica : List.of(leader, follower)) {
            replica.store.finishCheckpoint();
            replica.state.checkpoint(index -> {});
            replica.store.finishCheckpoint();
            assertThat(replica.store.rows).hasSize(model.size() + 1);
            model.forEach(
                (key, value) -> assertThat(replica.store.get(key.bytes())).isEqualTo(value));
          }
        });
  }

  @Test
  void anAppendedRowIsFoundInEveryLayerAndReplacesOneOfAnEarlierFormat() {
    Cases.check(
        100,
        any -> {
          RowsTest leader = new RowsTest();
          RowsTest follower = new RowsTest();
          Random random = new Random(any.seed());

          Rows view = new Rows(leader.state);
          TreeMap<Key, byte[]> model = new TreeMap<>();
          byte[] sealed = null;
          for (int i = 0; i < 3000; i++) {
            int choice = random.nextInt(i < 2000 ? 100 : 1000);
            if (choice >= 10) {
              Key key = Key.of(Table.CLIENT_KEY.key().i32(random.nextInt(2000)));
              model.put(key, new Output(8).i32(i).raw(new byte[i % 200]).toBytes());
              if (i <= 500) {
                view.put(key, new Row.Raw(model.get(key))); // As format 5 stored it.
              } else {
                view.append(key, new Row.Raw(model.get(key)));
              }
              assertThat(view.onlyInStore(key)).isFalse();
            } else if (choice < 6 && sealed == null) {
              sealed = view.seal(0);
            } else if (choice < 6) {
              leader.apply(sealed);
              follower.apply(sealed);
              view.committed();
              sealed = null;
            } else if (choice < 8) {
              (random.nextBoolean() ? leader : follower).state.checkpoint(index -> {});
            } else {
              (random.nextBoolean() ? leader : follower).store.finishCheckpoint();
            }
            if (i == 500) {
              assertThat(leader.store.appended).isEmpty();
            }
            Key probe = Key.of(Table.CLIENT_KEY.key().i32(random.nextInt(2000)));
            Row.Raw found = view.get(probe, Row.Raw::read);
            assertThat(found == null ? null : found.bytes()).isEqualTo(model.get(probe));
          }
          if (sealed != null) {
            leader.apply(sealed);
            follower.apply(sealed);
            view.committed();
          }
          follower.apply(view.seal(0));
          Rows successor = new Rows(follower.state);
          model.forEach(
              (key, value) ->
                  assertThat(successor.require(key, Row.Raw::read).bytes()).isEqualTo(value));
        });
  }

  @Test
  void aRowThatWasAbsentWhenItWasReadAheadIsFoundOnceItIsWritten() {
    Cases.check(
        100,
        any -> {
          RowsTest leader = new RowsTest();
          Random random = new Random(any.seed());
          Table table = random.nextBoolean() ? Table.CLIENT_KEY : Table.OBJECT;
          List<Key> keys =
              IntStream.range(0, 300).mapToObj(i -> Key.of(table.key().i32(i))).toList();
          Rows view = new Rows(leader.state, Format::oldestWritten, 4096);
          TreeMap<Key, byte[]> model = new TreeMap<>();
          long[] absentBefore = view.readAhead(keys);
          assertThat(absentBefore).containsOnly(view.batch());
          byte[] sealed = null;
          for (int i = 0; i < 300; i++) {
            Key key = keys.get(random.nextInt(keys.size()));
            int choice = random.nextInt(12);
            if (choice < 6) {
              model.put(key, new Output(4).i32(i).toBytes());
              if (table == Table.CLIENT_KEY && i > 50) {
                view.append(key, new Row.Raw(model.get(key)));
              } else {
                view.put(key, new Row.Raw(model.get(key)));
              }
            } else if (choice < 8) {
              absentBefore = view.readAhead(keys);
            } else if (choice < 10 && sealed == null) {
              sealed = view.seal(0);
            } else if (choice < 10) {
              leader.apply(sealed);
              view.committed();
              sealed = null;
            } else if (choice == 10) {
              leader.state.checkpoint(index -> {});
            } else {
              leader.store.finishCheckpoint();
            }
            for (int k = 0; k < keys.size(); k++) {
              Row.Raw found = view.get(keys.get(k), absentBefore[k], Row.Raw::read);
              assertThat(found == null ? null : found.bytes()).isEqualTo(model.get(keys.get(k)));
            }
          }
        });
  }

  @Test
  void aCollectionsEntryIsCachedUntilItChanges() {
    Key entry = Key.of(Table.COLLECTION.key().i32(1));
    for (byte value = 1; value <= 2; value++) {
      rows.put(entry, new Row.Raw(new byte[] {value}));
      commit();
      state.checkpoint(index -> {});
      store.finishCheckpoint();
      store.rows.clear(); // So only the cache can have it.

      assertThat(rows.onlyInStore(entry)).isFalse();
      assertThat(rows.require(entry, Row.Raw::read).bytes()).containsExactly(value);
    }
    rows.delete(entry);
    commit();

    assertThat(rows.get(entry, Row.Raw::read)).isNull();
  }

  private static Key backupKey(int number) {
    return Key.of(Table.BACKUP.key().u8(number));
  }

  @Test
  void aFollowerReadsTheLatestBackupRowsWhateverItHasIndexed() {
    Cases.check(
        100,
        any -> {
          RowsTest leader = new RowsTest();
          RowsTest follower = new RowsTest();
          Random random = new Random(any.seed());
          TreeMap<Key, byte[]> model = new TreeMap<>();
          for (int i = 0; i < 500; i++) {
            Key key = backupKey(random.nextInt(5));
            Row.Raw row = new Row.Raw(new Output(8).varint(i).toBytes());
            if (random.nextInt(3) == 0) {
              model.remove(key);
              leader.rows.delete(key);
            } else if (model.put(key, row.bytes()) == null) {
              leader.rows.insert(key, row);
            } else {
              leader.rows.put(key, row);
            }
            leader.rows.put(key(i), row);
            follower.state.apply(new Position(1, i + 1), leader.commit());
            switch (random.nextInt(20)) {
              case 0 -> follower.state.checkpoint(index -> {});
              case 1 -> follower.store.finishCheckpoint();
              case 2 -> assertThat(follower.state.contains(key(i))).isTrue();
              default -> {}
            }
            Key probe = backupKey(random.nextInt(5));
            Row.Raw found = new Rows(follower.state).get(probe, Row.Raw::read);
            assertThat(found == null ? null : found.bytes()).isEqualTo(model.get(probe));
          }
        });
  }

  @Test
  void aFollowerReadsABackupRowWithoutUnpackingItsOtherRows() {
    CommittedState follower = new CommittedState(new MapStore());
    rows.put(backupKey(9), Row.Raw.EMPTY);
    for (int i = 0; i < 200; i++) {
      rows.put(key(i), new Row.Raw(new byte[100_000]));
      follower.apply(new Position(1, i + 1), commit());
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    boolean found = follower.contains(backupKey(9));
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(found).isTrue();
    assertThat(allocated).isLessThan(follower.unsavedBytes() / 10);
  }

  @Test
  void aRowThatDiesBeforeTheCheckpointNeverReachesTheStore() {
    rows.insert(key(1), Row.Raw.EMPTY);
    commit();
    rows.delete(key(1));
    commit();
    state.checkpoint(index -> {});
    store.finishCheckpoint();
    assertThat(store.get(key(1).bytes())).isNull();
    assertThat(store.deletesSeen).isZero();
  }

  @Test
  void aQueueIsNotScannedFromItsStartAgainAndAgain() {
    int count = 3000;
    for (int i = 0; i < count; i++) {
      rows.put(Key.of(Table.COLLECTION.key().i32(i)), Row.Raw.EMPTY);
    }
    commit();
    state.checkpoint(index -> {});
    store.finishCheckpoint();
    for (int i = 0; i < count; i++) {
      List<Key> first = rows.keys(Table.COLLECTION.key(), 1);
      assertThat(first).containsExactly(Key.of(Table.COLLECTION.key().i32(i)));
      rows.delete(first.getFirst());
      commit();
    }
    assertThat(store.rowsScanned).isLessThan(3 * count);
  }

  @Test
  void anObjectThatWasReadIsNotAskedOfTheStoreAfterACheckpoint() {
    for (int round = 0; round < 5; round++) {
      rows.put(key(1), new Row.Raw(new byte[] {(byte) round}));
      commit();
      assertThat(rows.require(key(1), Row.Raw::read).bytes()).containsExactly(round);
      state.checkpoint(index -> {});
      store.finishCheckpoint();
      store.rows.clear();
      assertThat(rows.require(key(1), Row.Raw::read).bytes()).containsExactly(round);
    }
  }

  @Test
  void aRowThatIsReadAgainAtOnceIsAskedOfTheStoreOnce() {
    Key saga = Key.of(Table.SAGA_INPUT.key().i32(1));
    for (int round = 0; round < 3; round++) {
      rows.put(saga, new Row.Raw(new byte[] {(byte) round}));
      commit();
      state.checkpoint(index -> {});
      store.finishCheckpoint();
      assertThat(rows.require(saga, Row.Raw::read).bytes()).containsExactly(round);
      store.rows.clear();
      assertThat(rows.require(saga, Row.Raw::read).bytes()).containsExactly(round);
    }
  }

  @Test
  void aBatchWithAnyByteChangedIsRefused() {
    rows.put(key(1), new Row.Raw(new byte[40]));
    byte[] batch = rows.seal(0);
    CommittedState.check(batch);
    for (int i = 0; i < batch.length; i++) {
      byte[] damaged = batch.clone();
      damaged[i] ^= 4;
      assertThatThrownBy(() -> CommittedState.check(damaged))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aCommittedBatchThatUnpacksToMoreThanAnEntrysLimitIsRead() {
    Output changes = new Output(64);
    for (int i = 0; i < 40; i++) {
      byte[] value = new byte[1 << 20];
      value[0] = (byte) i;
      changes.u8(BatchFormat.PUT).bytes(key(i).bytes()).bytes(value);
    }
    Output batch =
        new BatchFormat.Header(2, 1, 0).writeTo(new Output(64)).i32(0).varint(changes.size());
    batch.raw(LZ4Factory.fastestInstance().fastCompressor().compress(changes.toBytes()));
    state.apply(new Position(1, 1), batch.toBytes());

    for (int i = 0; i < 40; i++) {
      assertThat(new Rows(state).require(key(i), Row.Raw::read).bytes()[0]).isEqualTo((byte) i);
    }
    state.checkpoint(index -> {});
    store.finishCheckpoint();
    assertThat(store.get(key(39).bytes())[0]).isEqualTo((byte) 39);
  }

  @Test
  void anImportIsSortedInStepsAndNoPageMissesAKeyMeanwhile() {
    for (int i = 0; i < 100_000; i++) {
      rows.put(Key.of(Table.COLLECTION.key().i32(i)), Row.Raw.EMPTY);
    }
    commit();
    Key first = Key.of(Table.COLLECTION.key());

    assertThat(rows.page(first, first.endOfPrefix(), 1)).isEqualTo(new KeyPage(List.of(), first));
    assertThat(rows.keys(Table.COLLECTION.key(), 200_000)).hasSize(100_000).isSorted();
  }

  @Test
  void aQueuesHeadIsRememberedHoweverManyOtherRangesAreScanned() {
    for (int i = 0; i < 1000; i++) {
      store.preload(Table.COLLECTION.key().i32(0).i32(i), new byte[0]);
    }
    for (int i = 0; i < 990; i++) {
      rows.delete(rows.keys(Table.COLLECTION.key().i32(0), 1).getFirst());
    }
    for (int other = 1; other < 5000; other++) {
      assertThat(rows.keys(Table.COLLECTION.key().i32(2 * other), 1)).isEmpty();
    }
    store.rowsScanned = 0;

    assertThat(rows.keys(Table.COLLECTION.key().i32(0), 100)).hasSize(10);
    assertThat(store.rowsScanned).isLessThan(20);
  }

  @Test
  void aDueQueueThatIsStillPassingDeletedRowsDoesNotClaimToBeEmpty() {
    DueQueue queue = new DueQueue(rows, Table.REDACTION.key(), 4);
    for (int i = 0; i < 20_000; i++) {
      store.preload(queue.key(i), new byte[0]);
      rows.delete(Key.of(queue.key(i)));
    }
    store.preload(queue.key(30_000), new byte[0]);

    assertThat(queue.firstDue(30_000)).isNull();
    for (int i = 0; i < 5; i++) {
      assertThat(queue.nextDue()).isLessThanOrEqualTo(30_000);
    }
    assertThat(queue.firstDue(30_000)).isEqualTo(Key.of(queue.key(30_000)));
  }

  @Test
  void aBatchMustFollowItsPredecessor() {
    byte[] first = commit();
    assertThatThrownBy(() -> state.apply(new Position(2, 2), first))
        .hasMessageContaining("does not follow");
  }

  @Test
  void aBatchIsStampedWithTheAgreedFormat() {
    Rows agreed = new Rows(state, () -> 7);
    agreed.put(key(1), Row.Raw.EMPTY);
    assertThat(agreed.seal(0)).startsWith(7);
  }

  @Test
  void aNewerFormatIsRefusedByName() {
    byte[] batch = rows.seal(0);
    batch[0] = (byte) (Format.newest() + 1);
    assertThatThrownBy(() -> state.apply(new Position(1, 1), batch))
        .hasMessageContaining("newer release");
  }

  @Test
  void aDueQueueGivesEveryKeyInOrderThroughASmallWindow() {
    Cases.check(
        200,
        any -> {
          RowsTest shard = new RowsTest();
          Random random = new Random(any.seed());
          DueQueue queue = new DueQueue(shard.rows, Table.SAGA_TIMER.key(), 4);
          TreeSet<Key> waiting = new TreeSet<>();
          for (int i = 0; i < 500; i++) {
            Key key = Key.of(queue.key(random.nextInt(50)).i32(i));
            switch (random.nextInt(7)) {
              case 0, 1, 2 -> {
                queue.add(key, Row.Raw.EMPTY);
                waiting.add(key);
              }
              case 3 -> queue.addTaken(key, Row.Raw.EMPTY);
              case 4 -> {
                shard.commit();
                shard.store.finishCheckpoint();
                shard.state.checkpoint(index -> {});
              }
              default -> {
                Key gone = random.nextBoolean() ? waiting.ceiling(key) : queue.firstDue(50);
                if (gone != null) {
                  queue.remove(gone);
                  waiting.remove(gone);
                }
              }
            }
            assertThat(queue.firstDue(50)).isEqualTo(waiting.isEmpty() ? null : waiting.first());
            assertThat(queue.firstDue(queue.nextDue() - 1)).isNull();
          }
        });
  }
}
