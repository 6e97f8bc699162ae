package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Keyed;
import dev.skald.api.Refusal;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.MapStore;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a handler can and can't do to the shard through its turn. */
class BufferedTurnTest {
  private static final Keyed<String> NOTES = new Keyed<>("notes", String.class);

  private final MapStore rows = new MapStore();
  private Runnable beforeRead = () -> {};
  private final Store store =
      new PartialStore() {
        @Override
        public Position position() {
          return Position.NONE;
        }

        @Override
        public byte[] get(byte[] key) {
          beforeRead.run();
          return rows.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, RowVisitor visitor) {
          beforeRead.run();
          rows.scan(from, to, visitor);
        }
      };
  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst(), store);
  private final Context context = shard.newContext();
  private final ObjectRow object = ObjectRow.load(context.rows, new Address("book", "b"));

  BufferedTurnTest() {
    object.life = 1;
  }

  private void handle(Consumer<BufferedTurn> handler) throws Refusal, Failure {
    context.user.run(
        object.address,
        new CodeName(object.address.type(), ""),
        new byte[0],
        () ->
            new BufferedTurn(context, object, context.now())
                .run(
                    (state, turn) -> {
                      handler.accept(turn);
                      return state;
                    },
                    ""));
  }

  private void stored(String key, byte[] json) {
    rows.preload(new Output(64).raw(BufferedTurn.entryKey(object, "notes", key).bytes()), json);
  }

  @Test
  void aTurnThatAnotherThreadHasUsedFailsEvenIfItsHandlerReturns() {
    assertThatThrownBy(
            () ->
                handle(
                    turn ->
                        CompletableFuture.runAsync(() -> turn.put(NOTES, "a", "text"))
                            .exceptionally(ignored -> null)
                            .join()))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("own thread");
  }

  @Test
  void aHandlerCannotHideDamageToTheStore() {
    beforeRead =
        () -> {
          throw new DamagedException("a bad block", new RuntimeException());
        };
    assertThatThrownBy(() -> handle(turn -> catchingAll(() -> turn.get(NOTES, "a"))))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void anEntryThatThisBuildCannotReadMakesItsWorkWaitThoughTheHandlerCaughtThat() {
    stored("a", Json.write(List.of(1)));
    assertThatThrownBy(() -> handle(turn -> catchingAll(() -> turn.page(NOTES, "", 1))))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.needsAnotherBuild()).isTrue());
  }

  @Test
  void aHandlerThatMeetsAHeapWhichOthersHaveFilledIsNotQuarantined() throws Exception {
    shard.heapFull = true;
    assertThatThrownBy(
            () ->
                handle(
                    turn -> {
                      throw new OutOfMemoryError("Java heap space");
                    }))
        .hasMessageContaining("short of memory");

    handle(turn -> assertThat(turn.get(NOTES, "a")).isEmpty());
  }

  @Test
  void aHandlerMayCatchItsOwnMistake() throws Exception {
    handle(
        turn -> {
          catchingAll(() -> turn.put(NOTES, "k".repeat(600), "text"));
          assertThat(turn.effects()).isEmpty();
        });
  }

  private static void catchingAll(Runnable use) {
    try {
      use.run();
    } catch (RuntimeException | StackOverflowError caught) {
      // As a careless handler does.
    }
  }

  @Test
  void aRecursionThatReadsAtEveryDepthOverflowsOutsideTheStore() {
    int[] reading = {0};
    beforeRead =
        () -> {
          reading[0]++;
          descend(100);
          reading[0]--;
        };
    for (int i = 0; i < 20; i++) {
      assertThatThrownBy(() -> handle(BufferedTurnTest::readForEver))
          .isInstanceOf(Failure.class)
          .hasMessageContaining("StackOverflowError");
      assertThat(reading[0]).as("reads that were cut short").isZero();
    }
  }

  private static void readForEver(BufferedTurn turn) {
    if (turn.get(NOTES, "parent").isEmpty()) {
      readForEver(turn);
    }
  }

  private static int descend(int frames) {
    return frames == 0 ? 0 : 1 + descend(frames - 1);
  }

  @Test
  void takingEntriesOneAtATimeReadsEachOnlyAFewTimes() throws Exception {
    for (int i = 0; i < 2000; i++) {
      stored("k" + i, Json.write("text"));
    }
    handle(
        turn -> {
          for (int i = 0; i < 2000; i++) {
            turn.remove(NOTES, turn.page(NOTES, "", 1).getFirst().getKey());
          }
          assertThat(turn.page(NOTES, "", 1)).isEmpty();
        });
    assertThat(rows.rowsScanned).isLessThan(10_000);
  }

  @Test
  void aPageFarOverItsLimitFailsWithoutReadingMuchMore() {
    byte[] large = Json.write("x".repeat(200_000));
    for (int i = 0; i < 1000; i++) {
      stored("k" + i, large);
    }
    assertThatThrownBy(() -> handle(turn -> turn.page(NOTES, "", 1000)))
        .hasMessageContaining("ask for fewer entries");
    assertThat(rows.bytesScanned).isLessThan(24 << 20);
  }

  @Test
  void aPageThatFindsNothingForLongGivesWayAndTheShardLooksOnByItself() throws Exception {
    for (int i = 0; i < 50_000; i++) {
      stored("k" + i, Json.write("taken"));
      context.rows.delete(BufferedTurn.entryKey(object, "notes", "k" + i));
    }
    stored("last", Json.write("text"));
    beforeRead = () -> shard.beginRound(context, 100);

    assertThatThrownBy(() -> handle(turn -> turn.page(NOTES, "", 1)))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code().isTransient()).isTrue());
    while (context.rows.anyToExplore()) {
      context.rows.explore();
    }
    handle(turn -> assertThat(turn.page(NOTES, "", 1)).containsExactly(Map.entry("last", "text")));
  }

  @Test
  void pagesAndGetsShowTheTurnsOwnChangesOverWhatIsStored() throws Exception {
    Random random = new Random(Cases.firstSeed());
    TreeMap<String, String> before = new TreeMap<>();
    for (int i = 0; i < 200; i += 2) {
      before.put("k" + i, "stored");
      stored("k" + i, Json.write("stored"));
    }
    for (int round = 0; round < 100; round++) {
      TreeMap<String, String> model = new TreeMap<>(before);
      handle(
          turn -> {
            for (int i = 0; i < 300; i++) {
              String key = "k" + random.nextInt(200);
              if (random.nextInt(4) == 0) {
                model.put(key, "v" + i);
                turn.put(NOTES, key, "v" + i);
              } else {
                model.remove(key);
                turn.remove(NOTES, key);
              }
              String after = random.nextBoolean() ? "" : "k" + random.nextInt(200);
              int limit = 1 + random.nextInt(20);
              assertThat(turn.page(NOTES, after, limit))
                  .isEqualTo(model.tailMap(after, false).entrySet().stream().limit(limit).toList());
              assertThat(turn.get(NOTES, key).orElse(null)).isEqualTo(model.get(key));
            }
          });
    }
  }
}
