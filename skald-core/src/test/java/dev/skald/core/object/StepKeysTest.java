package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.object.StepRecord.StepId;
import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Parts;
import dev.skald.model.wire.Bytes;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepKeysTest {
  private static final Address HOT = new Address("stock", "hot");

  private int storeReads;
  private final LoneShard shard =
      new LoneShard(
          Topology.even(1, 1).shards().getFirst(),
          new PartialStore() {
            @Override
            public Position position() {
              return Position.NONE;
            }

            @Override
            public byte[] get(byte[] key) {
              storeReads++;
              return null;
            }

            @Override
            public void scan(byte[] from, byte[] to, RowVisitor visitor) {
              storeReads++;
            }
          });
  private BatchContext context = new BatchContext(shard.replica());
  private StepKeys keys = new StepKeys(context);

  private void failOver() {
    shard.commit(context);
    context = new BatchContext(shard.replica());
    keys = new StepKeys(context);
  }

  private void tick(long afterMillis) {
    shard.beginRound(context, afterMillis);
    context.noteResidentWork();
    keys.tick();
    shard.commit(context);
  }

  private int rows() {
    return context.rows.keys(Table.STEP_KEY.key(), Integer.MAX_VALUE).size();
  }

  /** Release 0.5.0 wrote these bytes. They end in its flag, journal number and mark. */
  @ParameterizedTest
  @CsvSource({"0007,true", "010701,true", "010702,false"})
  void aStepOfFormatFiveIsOpenUnlessItsUndoWasAnsweredAsDone(String ending, boolean open) {
    StepRecord step =
        StepRecord.read(HexFormat.of().parseHex("01057075727365017003616464027b7d00" + ending));

    assertThat(step.object()).isEqualTo(open ? new Address("purse", "p") : null);
    assertThat(step.handler()).isEqualTo(open ? "add" : "");
  }

  private boolean anyUndoable(Address object) throws Failure {
    return keys.anyUndoable(object);
  }

  private static StepId id(int saga) {
    return new StepId(HOT.hash(), saga, 0);
  }

  private static StepRecord undoable(Address object, int bytes) {
    return new StepRecord(object, "reserve", new byte[bytes], Bytes.EMPTY);
  }

  @Test
  void aDeletionReadsVeryManyKeysOverSeveralTriesAndMissesNoNewStep() throws Failure {
    for (int saga = 1; saga <= 50_000; saga++) {
      keys.add(id(saga), StepRecord.CLOSED);
    }
    while (keys.resident.bytes() > 0) {
      tick(5000);
    }
    assertThatThrownBy(() -> anyUndoable(HOT))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ResultCode.BUSY));
    assertThat(anyUndoable(HOT)).isFalse();

    keys.add(id(0), undoable(HOT, 0));
    assertThat(anyUndoable(HOT)).isTrue();
    tick(5000);
    assertThat(keys.resident.all()).isEmpty();
    assertThat(anyUndoable(HOT)).isTrue();
  }

  @Test
  void freeingAKeyTwiceHidesNoLaterFence() {
    keys.add(id(1), StepRecord.CLOSED);
    keys.remove(id(1));

    keys.remove(id(1));
    assertThat(keys.find(id(1))).isNull();

    keys.add(id(1), StepRecord.CLOSED);
    assertThat(keys.find(id(1))).isEqualTo(StepRecord.CLOSED);
  }

  @Test
  void norDoesFreeingASpilledKeyTwice() {
    keys.add(id(1), StepRecord.CLOSED);
    tick(5000);
    assertThat(rows()).isOne();
    keys.remove(id(1));

    keys.remove(id(1));
    assertThat(keys.find(id(1))).isNull();

    keys.add(id(1), StepRecord.CLOSED);
    tick(5000);
    assertThat(rows()).isOne();
    assertThat(keys.find(id(1))).isEqualTo(StepRecord.CLOSED);
  }

  @Test
  void aKeyThatIsFreedInItsOwnBatchIsNeverLogged() {
    keys.add(id(1), undoable(HOT, 10_000));
    keys.remove(id(1));

    assertThat(context.rows.seal(0)).hasSizeLessThan(1000);
  }

  @Test
  void theOldestSpillWhenMemoryIsShort() {
    for (int saga = 0; saga < 10; saga++) {
      keys.add(id(saga), undoable(HOT, context.mostResidentBytes / 4));
    }

    assertThat(keys.resident.all())
        .map(ResidentKeys.ResidentKey::id)
        .containsExactly(id(7), id(8), id(9));
    assertThat(rows()).isEqualTo(7);
  }

  @Test
  void allSpillBeforeASplit() {
    keys.add(id(1), undoable(HOT, 1));
    context.prepareSplit();
    failOver();

    assertThat(keys.resident.all()).isEmpty();
    assertThat(keys.find(id(1)).object()).isEqualTo(HOT);
  }

  @Test
  void spilledKeysDoNotSendNewStepsToTheStore() {
    for (int saga = 0; saga < 1500; saga++) {
      keys.add(id(saga), StepRecord.CLOSED);
    }
    tick(5000);
    tick(20);
    failOver();
    tick(20);
    assertThat(rows()).isEqualTo(1500);

    storeReads = 0;
    for (int saga = 10_000; saga < 20_000; saga++) {
      assertThat(keys.find(id(saga))).isNull();
      keys.remove(id(saga)); // It must not take another key out of the filter.
    }

    assertThat(storeReads).isBetween(1, 200);
    for (int saga = 0; saga < 1500; saga++) {
      assertThat(keys.find(id(saga))).isNotNull();
    }
  }

  @Test
  void aBackupNeedsTheUndosOfItsResidentKeys() {
    keys.add(id(1), undoable(HOT, 1));
    shard.commit(context);

    List<String> needed = new ArrayList<>();
    StoredWork.residentNeeds(context.rows, needed::add);

    assertThat(needed).contains(Parts.undo("stock", "reserve"));
  }

  /** There are more keys than a new leader counts at once. */
  @Test
  void keysAreFoundWhereverSpillsAndTakeoversHaveLeftThem() throws Failure {
    Random random = new Random(Cases.firstSeed());
    Map<StepId, StepRecord> model = new HashMap<>();
    for (int n = 0; n < 40_000; n++) {
      int saga = random.nextInt(4000);
      Address object = new Address("stock", "s" + saga);
      StepId id = new StepId(object.hash(), Bytes.mix(saga), saga % 200);
      StepRecord known = model.get(id);
      StepRecord found = keys.find(id);
      assertThat(found == null ? null : found.body())
          .isEqualTo(known == null ? null : known.body());
      if (n % 16 == 0) {
        assertThat(anyUndoable(object)).isEqualTo(known != null && known.object() != null);
      }
      StepRecord next =
          random.nextBoolean() ? StepRecord.CLOSED : undoable(object, 1 + random.nextInt(50));
      if (random.nextInt(4) == 0) {
        model.remove(id);
        keys.remove(id);
      } else if (model.put(id, next) == null) {
        keys.add(id, next);
      } else {
        keys.replace(id, next);
      }
      switch (random.nextInt(1000)) {
        case 0 -> failOver();
        case 1, 2, 3, 4 -> tick(random.nextInt(4000));
        case 5, 6, 7, 8 -> shard.commit(context);
        default -> {}
      }
    }
    assertThat(rows()).isGreaterThan(2048);
    assertThat(keys.resident.all()).hasSize(model.size() - rows());
  }
}
