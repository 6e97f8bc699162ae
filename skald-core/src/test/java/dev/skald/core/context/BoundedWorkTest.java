package dev.skald.core.context;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.journal.ChangeFeed;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.leader.Leader;
import dev.skald.core.leader.UnreadableWork;
import dev.skald.core.port.Observer;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.Task;
import dev.skald.core.state.Key;
import dev.skald.core.state.MapStore;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** No step of a leader reads more because more is stored. */
class BoundedWorkTest {
  private static final int ROWS = 100_000;
  private static final int MOST_ROWS_A_STEP = 10_000;

  private final ShardSpec upper = Topology.even(1, 2).shards().getLast();
  private final MapStore store = new MapStore();
  private final LoneShard shard = new LoneShard(upper, store);

  @ParameterizedTest
  @EnumSource(names = {"STEP_KEY", "QUARANTINE", "SAGA_INPUT"})
  void aNewLeaderReadsFewOfItsOwnRowsAtOnce(Table table) {
    for (int i = 0; i < ROWS; i++) {
      store.preload(table.key(new Address("type", "k" + i)), Bytes.EMPTY);
    }
    leadForAFewRounds();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"QUARANTINE", "SAGA_INPUT", "STALLED", "SAGA_TIMER", "PARKED_TIMER", "PURGE"})
  void theUpperHalfOfASplitReadsFewOfTheLowerHalfsRowsAtOnce(Table table) {
    boolean timed = table.name().endsWith("TIMER") || table == Table.PURGE;
    for (int i = 0; i < ROWS; i++) {
      Address owner = new Address("type", "k" + i);
      if (!upper.holds(owner.hash())) {
        store.preload(timed ? owner.writeTo(table.key().i64(0)) : table.key(owner), Bytes.EMPTY);
      }
    }
    store.preload(Table.SWEEP.key(), Table.META.key().toBytes());
    leadForAFewRounds();
  }

  private void leadForAFewRounds() {
    Context context = shard.newContext();
    Leader leader = new Leader(context, new UnreadableWork(0, context.loop, Observer.NONE));
    for (int round = 0; round < 5; round++) {
      for (Task task : leader.beginRound(false)) {
        assertThat(store.rowsScanned).isLessThan(MOST_ROWS_A_STEP);
        store.rowsScanned = 0;
        if (task.ready()) {
          task.run(shard.nanos(), shard.nanos());
        }
      }
    }
  }

  @Test
  void aListingOfLargeRowsReadsAFewMegabytesForEachPageAndMissesNone() throws Failure {
    List<String> expected = new ArrayList<>();
    byte[] large = new byte[800_000];
    for (int i = 0; i < 2000; i++) {
      Address object = new Address("doc", "d" + i);
      store.preload(Table.OBJECT.key(object), large);
      if (upper.holds(object.hash())) {
        expected.add(object.key());
      }
    }
    Context context = shard.newContext();
    List<String> listed = new ArrayList<>();

    for (String cursor = ""; cursor != null; ) {
      store.bytesScanned = 0;
      JsonNode page =
          Json.tree(
              Scan.ofShard(
                      context,
                      context.rows::page,
                      Table.OBJECT,
                      cursor,
                      1000,
                      "rows",
                      BoundedWorkTest::describe)
                  .body());
      assertThat(store.bytesScanned).isLessThan(8 << 20);
      listed.addAll(page.findValuesAsString("key"));
      cursor = page.hasNonNull("next") ? page.get("next").asString() : null;
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"doc", "none"})
  void aListingOfSlowRowsTakesLittleTimeForEachPageAndMissesNone(String wanted) throws Failure {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      Address object = new Address(i % 3 == 0 ? "doc" : "secret", "k" + i);
      store.preload(Table.OBJECT.key(object), Bytes.EMPTY);
      if (upper.holds(object.hash()) && object.type().equals(wanted)) {
        expected.add(object.key());
      }
    }
    Context context = shard.newContext();
    Function<Key, JsonObject> slowly =
        row -> {
          shard.spend(10, 0);
          return Address.read(row.from(Table.OWNER_AT)).type().equals(wanted)
              ? describe(row)
              : null;
        };
    List<String> listed = new ArrayList<>();

    for (String cursor = ""; cursor != null; ) {
      assertThat(new String(Cursors.decode(cursor), ISO_8859_1)).doesNotContain("secret");
      long began = shard.millis();
      JsonNode page =
          Json.tree(
              Scan.ofShard(context, context.rows::page, Table.OBJECT, cursor, 1000, "rows", slowly)
                  .body());
      assertThat(shard.millis() - began).isLessThan(100);
      listed.addAll(page.findValuesAsString("key"));
      cursor = page.hasNonNull("next") ? page.get("next").asString() : null;
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 1000})
  void aListingOfFewRowsAmongManyOthersTakesFewPagesAndMissesNone(int limit) throws Failure {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      Address object = new Address(i % 500 == 0 ? "doc" : "secret", "k" + i);
      store.preload(Table.OBJECT.key(object), Bytes.EMPTY);
      if (upper.holds(object.hash()) && object.type().equals("doc")) {
        expected.add(object.key());
      }
    }
    Context context = shard.newContext();
    Function<Key, JsonObject> docs =
        row -> Address.read(row.from(Table.OWNER_AT)).type().equals("doc") ? describe(row) : null;
    List<String> listed = new ArrayList<>();
    int pages = 0;

    for (String cursor = ""; cursor != null; pages++) {
      assertThat(new String(Cursors.decode(cursor), ISO_8859_1)).doesNotContain("secret");
      JsonNode page =
          Json.tree(
              Scan.ofShard(context, context.rows::page, Table.OBJECT, cursor, limit, "rows", docs)
                  .body());
      assertThat(page.get("rows").size()).isLessThanOrEqualTo(limit);
      listed.addAll(page.findValuesAsString("key"));
      cursor = page.hasNonNull("next") ? page.get("next").asString() : null;
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(pages).isLessThanOrEqualTo(2 + expected.size() / limit);
  }

  @Test
  void onePauseDoesNotCutAPageShort() throws Failure {
    Address owner = new Address("doc", "d");
    for (int i = 0; i < 10; i++) {
      store.preload(Table.COLLECTION.key(owner).i32(i), Bytes.EMPTY);
    }
    LoneShard whole = new LoneShard(Topology.even(1, 1).shards().getFirst(), store);
    long[] pause = {5000};
    Function<Key, JsonObject> pausingOnce =
        row -> {
          whole.spend(0, pause[0]);
          pause[0] = 0;
          return describe(row);
        };

    Response page =
        Scan.ofPrefix(
            whole.newContext(), Table.COLLECTION.key(owner), "", 100, "rows", pausingOnce);

    assertThat(Json.tree(page.body()).get("rows")).hasSize(10);
  }

  @Test
  void aFeedOfSlowEntriesTakesLittleTimeForEachPageAndMissesNone() throws Failure {
    LoneShard whole = new LoneShard(Topology.even(1, 1).shards().getFirst());
    Context context = whole.newContext();
    Journal journal = new Journal(context);
    ChangeFeed feed = new ChangeFeed(context, journal, 0);
    Duration retention = Duration.ofHours(1);
    ChangeFeed.View slowly =
        change -> {
          whole.spend(10, 0);
          return new JsonObject().text("key", change.owner().key());
        };
    JsonNode page =
        Json.tree(
            feed.page(
                    "doc",
                    retention,
                    FeedCursor.at(context.shard.id(), context.shard.end(), 0).encode(),
                    1000,
                    slowly)
                .body());
    List<String> expected = IntStream.range(0, 200).mapToObj(i -> "d" + i).toList();
    for (String key : expected) {
      journal.appendToFeed(
          new Address("doc", key), Head.NONE, retention, entryOf(Bytes.EMPTY), Bytes.EMPTY);
      whole.commit(context);
    }
    List<String> listed = new ArrayList<>();

    do {
      long began = whole.millis();
      String cursor = page.get("next").get(0).asString();
      page = Json.tree(feed.page("doc", retention, cursor, 1000, slowly).body());
      assertThat(whole.millis() - began).isLessThan(100);
      listed.addAll(page.findValuesAsString("key"));
    } while (!page.get("caughtUp").asBoolean());

    assertThat(listed).isEqualTo(expected);
  }

  @Test
  void aFirstPageThatOnlySortsNewKeysIsNotTakenForTheLast() throws Failure {
    LoneShard first = new LoneShard(Topology.even(1, 1).shards().getFirst());
    Address owner = new Address("doc", "d");
    Context context = first.newContext();
    for (int i = 0; i < 40_000; i++) {
      context.rows.put(Key.of(Table.COLLECTION.key(owner).i32(i)), Row.Raw.EMPTY);
    }
    first.commit(context);

    Response answer =
        Scan.ofPrefix(
            context, Table.COLLECTION.key(owner), "", 10, "rows", BoundedWorkTest::describe);

    JsonNode page = Json.tree(answer.body());
    assertThat(page.get("rows")).isEmpty();
    assertThat(page.get("next").asString()).isNotEmpty();
  }

  @Test
  void aJournalAmongOthersLargeEntriesIsReadInSeveralPages() throws Failure {
    Context context = shard.newContext();
    Journal journal = new Journal(context);
    Address owner = new Address("wallet", "quiet");
    Duration retention = Duration.ofHours(1);
    Head head = Head.NONE;
    for (int i = 0; i < 80; i++) {
      journal.append(new Address("doc", "loud"), Head.NONE, retention, entryOf(new byte[1 << 20]));
      head = journal.append(owner, head, retention, entryOf(Bytes.EMPTY));
      shard.commit(context);
    }

    JsonNode first = Json.tree(journal.page(owner, head, 0, "", 1000).body());
    assertThat(first.get("entries")).hasSizeLessThan(80);
    JsonNode second =
        Json.tree(journal.page(owner, head, 0, first.get("next").asString(), 1000).body());
    assertThat(first.get("entries").size() + second.get("entries").size()).isEqualTo(80);
  }

  private static Entry entryOf(byte[] body) {
    return new Entry("client", "write", "", body, Entry.Verdict.APPLIED, Bytes.EMPTY);
  }

  private static JsonObject describe(Key row) {
    return new JsonObject().text("key", Address.read(row.from(Table.OWNER_AT)).key());
  }
}
