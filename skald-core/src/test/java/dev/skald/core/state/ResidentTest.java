package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Position;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidentTest {
  private static final Resident.Kind KIND = Resident.Kind.SAGAS;

  private static final class Tallies extends Resident {
    private static final int ADDED = 1;
    private static final int DROPPED = 2;

    final Map<String, Long> counts = new TreeMap<>();

    void add(String name, long amount) {
      recordAdded(name, amount);
      counts.merge(name, amount, Long::sum);
    }

    private void recordAdded(String name, long amount) {
      record(ADDED).string(name).varint(amount);
    }

    void drop(String name) {
      record(DROPPED).string(name);
      counts.remove(name);
    }

    @Override
    protected void replay(int tag, Input in) {
      switch (tag) {
        case ADDED -> add(in.string(), in.varlong());
        case DROPPED -> drop(in.string());
        default -> throw new MalformedException("unknown record " + tag);
      }
    }

    @Override
    protected void recordImage() {
      counts.forEach(this::recordAdded);
    }
  }

  private final MapStore store = new MapStore();
  private CommittedState state = new CommittedState(store);
  private Rows rows;
  private Recorder<Tallies> recorder;

  private Tallies lead() {
    rows = new Rows(state, Format::newest);
    recorder = rows.record(KIND, Tallies::new, 200, true);
    return recorder.work();
  }

  private void commit() {
    state.apply(new Position(1, state.applied() + 1), rows.seal(0));
    rows.committed();
  }

  private void restartFromTheStore() {
    store.finishCheckpoint();
    state.checkpoint(index -> {});
    store.finishCheckpoint();
    state = new CommittedState(store);
  }

  @Test
  void aNewLeaderHasExactlyTheCommittedWork() {
    Cases.check(100, any -> new ResidentTest().changeLeadersAtRandom(new Random(any.seed())));
  }

  private void changeLeadersAtRandom(Random random) {
    Tallies work = lead();
    Map<String, Long> committed = Map.of();
    for (int i = 0; i < 1000; i++) {
      String name = "n" + random.nextInt(30);
      int choice = random.nextInt(100);
      if (choice < 50) {
        work.add(name, i);
      } else if (choice < 70) {
        work.drop(name);
      } else if (choice < 90) {
        recorder.tick(100L * i);
        commit();
        committed = Map.copyOf(work.counts);
      } else if (choice < 96) {
        state.checkpoint(index -> {});
      } else {
        if (random.nextBoolean()) {
          restartFromTheStore();
        }
        work = lead();
        assertThat(work.counts).isEqualTo(committed);
      }
    }
  }

  @Test
  void aLongStreamIsSavedAsSmallRowsThoughFormat4HadItInOne() {
    lead().add("x".repeat(200_000), 1);
    commit();
    restartFromTheStore();
    byte[] first = Table.META.key().u8(KIND.ordinal()).toBytes();
    Map<byte[], byte[]> parts = store.rows.tailMap(first);
    Output whole = new Output(0);
    parts.values().forEach(whole::raw);
    parts.clear();
    store.rows.put(first, whole.toBytes());
    state = new CommittedState(store);
    assertThat(lead().counts).containsOnlyKeys("x".repeat(200_000));

    // Some of these end the stream exactly where a row ends.
    for (int length :
        IntStream.concat(IntStream.range(65_510, 65_540), IntStream.of(300_000, 1)).toArray()) {
      Tallies work = lead();
      List.copyOf(work.counts.keySet()).forEach(work::drop);
      work.add("x".repeat(length), 1);
      commit();
      restartFromTheStore();

      assertThat(lead().counts).isEqualTo(work.counts);
      assertThat(store.rows.values()).allMatch(row -> row.length <= 64 << 10);
    }
    assertThat(store.rows).hasSize(2);
  }

  @Test
  void aStreamCanGiveBackTheRoomOfWorkThatHasEnded() {
    Tallies work = lead();
    work.add("kept", 1);
    work.add("x".repeat(200_000), 1);
    commit();
    work = lead();
    work.drop("x".repeat(200_000));
    commit();
    state.streams().trim();

    assertThat(state.streams().heapBytes()).isLessThan(1000);
    assertThat(lead().counts).containsOnlyKeys("kept");
  }

  @Test
  void whatANewLeaderReplaysDoesNotGrowWithTheLog() {
    Tallies work = lead();
    for (int i = 0; i < 10_000; i++) {
      work.add("n" + i % 10, 1);
      commit();
      work = i % 7 == 0 ? lead() : work;

      assertThat(state.streams().records(KIND).remaining()).isLessThan(1000);
    }
  }

  @Test
  void theRecordsOfEndedWorkLeaveAnIdleShardsStore() {
    Tallies work = lead();
    work.add("secret", 1);
    commit();
    work.drop("secret");
    commit();
    restartFromTheStore();
    lead();

    recorder.tick(0);
    assertThat(rows.weight()).isZero();
    recorder.tick(5000);
    assertThat(rows.weight()).isPositive();
    commit();
    recorder.tick(60_000);
    restartFromTheStore();

    assertThat(rows.weight()).isZero();
    assertThat(store.rows.values())
        .allSatisfy(value -> assertThat(value).asString().doesNotContain("secret"));
  }

  @Test
  void aChangeWithoutARecordIsCaught() {
    Tallies work = lead();
    work.add("a", 1);
    work.counts.put("b", 1L);

    assertThatThrownBy(this::commit).hasMessageContaining("Tallies differs");
  }
}
