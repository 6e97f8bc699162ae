package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.metrics.Workload;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Store;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.http.Router;
import dev.skald.node.security.Caller;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The routes that find and follow things, over a simulated cluster. */
class FindingTest {
  public record Till(long total) {
    @Exposed
    public record Add(long amount) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) throws Refusal {
        if (amount < 0) {
          throw new Refusal("negative");
        }
        return new Till(till.total + amount);
      }
    }

    @Exposed
    public record Close() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.delete();
        return till;
      }
    }

    @Exposed
    public record Plan() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.schedule("once", Instant.parse("2031-01-01T00:00:00Z"), new Add(1));
        turn.schedule("often", Recurrence.every(Duration.ofHours(1)), new Add(2));
        turn.schedule("daily", Recurrence.cron("0 9 * * *", ZoneId.of("UTC")), new Add(3));
        return till;
      }
    }

    @Exposed
    public record Jam() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.schedule("jam", turn.now(), new Fail());
        return till;
      }
    }

    public record Fail() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        throw new IllegalStateException("till/" + turn.key() + " is jammed");
      }
    }
  }

  public record Note() {
    @Exposed
    public record Touch() implements Event<Note> {
      @Override
      public Note apply(Note note, Turn<Note> turn) {
        return note;
      }
    }
  }

  private static final App APP = app(Duration.ofHours(1));

  private static App app(Duration journalRetention) {
    return App.named("tills")
        .object(ObjectType.of("till", new Till(0)).withJournalRetention(journalRetention))
        .object("note", new Note())
        .saga(
            Saga.of(
                "wait",
                String.class,
                plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(9))));
  }

  /** Checkpoints are frequent, so that rows are found both in the store and above it. */
  private static final Settings SETTINGS = new Settings(Duration.ofHours(24), 32 << 10, 8192);

  private Cluster cluster = start(1);
  private final Finding finding =
      new Finding(
          (requests, hurried, done) -> anyNode().submit(requests, done), () -> cluster.topology());

  private interface Route {
    Router.Action prepare(Incoming in) throws Rejection;
  }

  @Test
  void objectsAreFoundByPrefixAmongManyOthersThoughAShardSplits() {
    submit(IntStream.range(0, 5000).mapToObj(i -> call("note", "eu-" + i, "touch", "")).toList());
    submit(IntStream.range(0, 300).mapToObj(i -> add((i < 200 ? "eu-" : "us-") + i, i)).toList());
    submit(List.of(call("till", "eu-7", "close", ""), add("eu-refused", -1)));

    List<JsonNode> found =
        all(finding::objects, "objects/till?prefix=eu-&state=true&limit=70", this::splitFirstShard);

    assertThat(found)
        .extracting(row -> row.path("key").asString() + "=" + row.at("/state/total"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 200)
                .filter(i -> i != 7)
                .mapToObj(i -> "eu-" + i + "=" + i)
                .toList());
    assertThat(cluster.topology().shards()).hasSize(3);
    assertThat(ask(Request.read("till", "eu-0")).has("written")).isFalse();
    assertThat(ask(Request.read("till", "eu-0 ")).path("written").toString()).isEqualTo("false");
  }

  @Test
  void sagasAreFoundByStatusAndTimeUntilTheyExpire() {
    startSagas("early", 30);
    cluster.time().runFor(5000);
    long noon = cluster.time().trueMillis();
    cluster.time().runFor(5000);
    startSagas("late", 30);
    for (int i = 0; i < 10; i++) {
      ask(new Request.Signal(new Address("wait", "early" + i), "go", Json.write(true), "psp"));
      ask(new Request.Cancel(new Address("wait", "late" + i), "desk", false));
    }
    splitFirstShard(); // Both halves now have the rows of ended sagas.
    cluster.time().runFor(3000);

    assertThat(sagas("")).hasSize(60).doesNotHaveDuplicates();
    assertThat(sagas("status=running")).hasSize(40);
    assertThat(sagas("status=running&from=" + Instant.ofEpochMilli(noon))).hasSize(20);
    assertThat(sagas("prefix=late2")).hasSize(11);
    assertThat(sagas("status=completed&from=" + noon)).isEmpty();
    assertThat(sagas("status=completed&to=" + noon))
        .hasSize(10)
        .allMatch(
            saga -> saga.path("startedAt").asLong() < noon && saga.path("endedAt").asLong() > noon);
    assertThat(sagas("status=compensated"))
        .extracting(saga -> saga.path("reason").asString())
        .containsOnly("it was cancelled by client:desk");
    assertThat(ask(Request.journal("wait", "early0", "", 9)).findValuesAsString("sender"))
        .contains("client:psp");

    new Pace(cluster).advance(Duration.ofHours(25));
    cluster.time().runFor(2000); // The replicas compare their clocks.
    assertThat(sagas("")).hasSize(40);
  }

  @Test
  void anObjectShowsItsOwnSchedules() {
    submit(List.of(call("till", "a", "plan", ""), call("till", "b", "plan", "")));
    String path = "objects/till/a/schedules?limit=2";

    assertThat(all(finding::schedules, path, () -> {}))
        .extracting(
            row ->
                row.path("name").asString()
                    + row.at("/body/amount")
                    + row.path("cron").asString("")
                    + row.path("everyMillis"))
        .containsExactlyInAnyOrder("once1", "often23600000", "daily30 9 * * *");

    ask(call("till", "a", "close", ""));
    assertThat(all(finding::schedules, path, () -> {})).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aFollowerGetsEachChangeOnceAndInOrderThroughCrashesAndSplits(long seed) {
    cluster = start(seed);
    SplittableRandom random = new SplittableRandom(seed);
    ask(add("before", 1));
    List<String> cursors = firstCursors();
    Map<String, List<Long>> seen = new HashMap<>();

    for (int round = 0; round < 60; round++) {
      for (int i = 0; i < 20; i++) { // Some of these are cut short, and may or may not apply.
        List<Request> calls =
            List.of(add("t" + random.nextInt(40), 1), call("note", "n" + i, "touch", ""));
        cluster
            .time()
            .afterMillis(random.nextInt(100), () -> anyNode().submit(calls, answers -> {}));
      }
      if (round % 10 == 3) {
        List<ShardSpec> shards = cluster.topology().shards();
        new Reshaper(cluster).split(shards.get(random.nextInt(shards.size())));
      }
      cluster.time().runFor(random.nextInt(80));
      if (round % 20 == 7) {
        Node victim = cluster.node(random.nextInt(3));
        victim.losePower();
        cluster.time().runFor(2000);
        victim.start();
        assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
      }
      follow(cursors, random.nextInt(cursors.size()), seen);
    }
    cluster.time().runFor(10_000);
    for (int i = 0, pages = 0; i < cursors.size(); i += follow(cursors, i, seen) ? 1 : 0) {
      assertThat(pages++).isLessThan(5000);
    }

    assertThat(cursors).hasSameSizeAs(cluster.topology().shards()).hasSizeGreaterThan(3);
    assertThat(seen).hasSize(40);
    seen.forEach(
        (key, numbers) -> {
          long total = ask(Request.read("till", key)).at("/state/total").asLong();
          assertThat(numbers).as(key).isEqualTo(LongStream.rangeClosed(1, total).boxed().toList());
        });
  }

  @Test
  void aDeletionIsInTheFeedButNotInTheJournal() {
    List<String> cursors = firstCursors();
    submit(List.of(add("a", 1), add("a", -1), call("till", "a", "close", ""), add("a", 1)));

    assertThat(cursors.stream().flatMap(cursor -> changes(cursor).path("entries").valueStream()))
        .extracting(entry -> entry.path("number") + entry.path("outcome").asString())
        .containsExactly("1applied", "2refused", "3deleted", "1applied");
    assertThat(ask(Request.journal("till", "a", "", 9)).path("entries")).hasSize(1);
  }

  @Test
  void aFollowerIsToldOnceItMayHaveMissedAChangeButNotWhileItKeepsUp() {
    String idle = firstCursors().getFirst();
    String kept = idle;
    for (int i = 0; i < 3; i++) {
      new Pace(cluster).advance(Duration.ofMinutes(40));
      cluster.time().runFor(2000); // The replicas compare their clocks.
      kept = changes(kept).at("/next/0").asString();
    }
    assertThat(get(finding::changes, "changes/till?cursor=" + idle).status()).isEqualTo(410);

    submit(IntStream.range(0, 20).mapToObj(i -> add("t" + i, 1)).toList());
    assertThat(changes(kept).path("entries")).isNotEmpty();
  }

  @Test
  void aCursorFromBeforeARestoreIsRefusedEvenOnceTheNewJournalIsLonger() throws IOException {
    Snapshot backup = new Snapshot.Taker(cluster).take();
    for (int seed = 2; seed <= 3; seed++) { // The same backup is restored twice.
      String old = firstCursors().getFirst();
      cluster = new Cluster(APP, cluster.layout(), seed, null, backup);
      cluster.time().runUntil(cluster::healthy, 60_000);
      String fresh = firstCursors().getFirst();
      for (int i = 0; i < 50 * seed; i++) {
        submit(List.of(add("t" + i, 1)));
      }

      assertThat(get(finding::changes, "changes/till?cursor=" + old).status()).isEqualTo(410);
      assertThat(changes(fresh).path("entries")).isNotEmpty();
    }
  }

  @Test
  void aCursorFromBeforeACopyWasPutBackIsRefusedEvenOnceTheNewJournalIsLonger() {
    String beforeTheCopy = firstCursors().getFirst();
    cluster.nodes().forEach(Node::crash);
    var copies = cluster.nodes().stream().map(node -> node.disk().copy()).toList();
    restart(APP);
    addOneByOne("lost", 20);
    String later = firstCursors().getFirst();

    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.disk().restore(copies.get(node.index())));
    restart(APP);
    addOneByOne("new", 100);

    assertThat(get(finding::changes, "changes/till?cursor=" + later).status()).isEqualTo(410);
    assertThat(changes(beforeTheCopy).at("/entries/0/object").asString()).startsWith("new");
  }

  private List<String> objectsFrom(long time) {
    Answer start = get(finding::changes, "changes/till?from=" + time);
    assertThat(start.status()).isEqualTo(200);
    List<String> objects = new ArrayList<>();
    Deque<JsonNode> cursors = new ArrayDeque<>(Json.tree(start.body()).path("next").values());
    while (!cursors.isEmpty()) {
      JsonNode page = changes(cursors.remove().asString());
      page.path("entries").forEach(entry -> objects.add(entry.path("object").asString()));
      if (!page.path("caughtUp").asBoolean()) {
        page.path("next").forEach(cursors::add);
      }
    }
    return objects;
  }

  @Test
  void theFeedBeginsAtAPastTimeAcrossRetentionsAndLeaders() {
    addOneByOne("first", 300);
    cluster.time().runFor(50);
    long middle = cluster.time().trueMillis();
    cluster.time().runFor(50);
    addOneByOne("second", 20);
    restart(app(Duration.ofMinutes(10)));
    addOneByOne("third", 20);
    restart(APP);

    assertThat(objectsFrom(middle)).hasSize(40).noneMatch(key -> key.startsWith("first"));
    assertThat(objectsFrom(cluster.time().trueMillis() + 60_000)).isEmpty();

    new Pace(cluster).advance(Duration.ofMinutes(20));
    cluster.time().runFor(2000);
    assertThat(get(finding::changes, "changes/till?from=" + middle).status()).isEqualTo(410);
  }

  @Test
  void aTimeThatTheFeedCannotBeginAtIsRefused() {
    Answer old = get(finding::changes, "changes/till?from=2001-01-01T00:00:00Z");
    assertThat(old.status()).isEqualTo(410);
    assertThat(Json.tree(old.body()).path("detail").asString()).contains("whole only after 20");
    for (String query :
        List.of("from=", "from=noon", "from=5&cursor=" + firstCursors().getFirst())) {
      assertThat(get(finding::changes, "changes/till?" + query).status()).as(query).isEqualTo(400);
    }
  }

  @Test
  void aFollowerIsToldOfEntriesThatExpiredUnderARetentionThatCameAndWent() {
    String before = firstCursors().getFirst();
    restart(app(Duration.ofMinutes(10)));
    addOneByOne("brief", 20);
    restart(APP);
    addOneByOne("long", 20);
    String after = firstCursors().getFirst();
    assertThat(changes(before).at("/entries/0/object").asString()).startsWith("brief");
    String partWay = changes(before).at("/next/0").asString();

    new Pace(cluster).advance(Duration.ofMinutes(20));
    cluster.time().runFor(2000);

    for (String cursor : List.of(before, partWay)) {
      assertThat(get(finding::changes, "changes/till?cursor=" + cursor).status()).isEqualTo(410);
    }
    assertThat(changes(after).path("caughtUp").asBoolean()).isTrue();
  }

  @Test
  void aFollowerIsToldOfExpiredEntriesThoughAFastClockStampedEarlierOnes() {
    String cursor = firstCursors().getFirst();
    Node fast = cluster.node(1);
    cluster.node(2).crash();
    cluster.time().runFor(10_000);
    cluster.node(0).crash();
    fast.crash();
    fast.setClockError(Duration.ofMinutes(50).toMillis());
    cluster.node(0).start();
    fast.start();
    cluster.time().runFor(10_000);
    addOneByOne("early", 20);
    fast.setClockError(0);
    assertThatTheFeedSkipsNoLaterEntry(cursor);
  }

  @Test
  void orThoughAReleaseThatMarkedNoBatchesDatedThemAhead() {
    String marked = firstCursors().getFirst();
    FeedCursor at = FeedCursor.decode(marked);
    String cursor =
        new FeedCursor(
                at.from(),
                at.to(),
                at.batch(),
                0,
                at.time(),
                at.retentionMillis(),
                at.history(),
                0,
                0,
                false,
                FeedCursor.NO_ERA)
            .encode();
    addOneByOne("early", 20);
    cluster.time().runFor(120_000); // They are checkpointed.
    List<JsonNode> dates =
        succeed(finding::changes, "changes/till?cursor=" + marked).findValues("time");
    byte[] marks = Table.BACKUP.key().u8(17).toBytes();
    long ahead = Duration.ofMinutes(50).toMillis();
    for (Node node : cluster.nodes()) {
      node.crash();
      node.disk()
          .rows(0)
          .forEach(
              (key, block) -> {
                if (key[0] == Store.JOURNAL_TABLE) {
                  misdate(block, ahead);
                } else if (Arrays.equals(key, marks)) {
                  block[0] = 0; // The list is now empty.
                }
              });
    }
    restart(APP);
    assertThat(changes(cursor).findValue("time").asLong())
        .isEqualTo(dates.getFirst().asLong() + ahead);

    assertThatTheFeedSkipsNoLaterEntry(cursor);
  }

  /** Moves a block's expiry and its entries' dates, as a fast clock did on 0.2.0. */
  private static void misdate(byte[] block, long ahead) {
    int timeAt = 14; // Its entries' dates count from there.
    Bytes.setLong(block, timeAt, Bytes.getLong(block, timeAt) + ahead);
    Bytes.setLong(block, 0, Bytes.getLong(block, 0) + ahead);
  }

  private void assertThatTheFeedSkipsNoLaterEntry(String cursor) {
    restart(APP);
    addOneByOne("late", 20);

    List<String> written = objectsChangedAfter(cursor);

    new Pace(cluster).advance(Duration.ofMinutes(55));
    JsonNode page = succeed(finding::changes, "changes/till?limit=1&cursor=" + cursor);
    String partWay = page.at("/next/0").asString();
    new Pace(cluster).advance(Duration.ofMinutes(10));
    cluster.time().runFor(2000);

    if (get(finding::changes, "changes/till?cursor=" + partWay).status() != 410) {
      assertThat(objectsChangedAfter(partWay)).isEqualTo(written.subList(1, written.size()));
    }
  }

  private List<String> objectsChangedAfter(String cursor) {
    JsonNode page = succeed(finding::changes, "changes/till?limit=100&cursor=" + cursor);
    assertThat(page.path("caughtUp").asBoolean()).isTrue();
    return page.path("entries").findValuesAsString("object");
  }

  private void addOneByOne(String prefix, int count) {
    IntStream.range(0, count).forEach(i -> submit(List.of(add(prefix + i, 1))));
  }

  private void restart(App build) {
    cluster.nodes().stream().filter(Node::up).forEach(Node::crash);
    cluster.nodes().forEach(node -> node.install(build));
    cluster.nodes().forEach(Node::start);
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
  }

  @Test
  void aPlusSignInAQueryIsASpaceExceptInATime() {
    submit(List.of(add("a b", 1), add("a+b", 1)));
    assertThat(succeed(finding::objects, "objects/till?prefix=a+").findValuesAsString("key"))
        .containsExactly("a b");
    assertThat(succeed(finding::objects, "objects/till?prefix=a%2B").findValuesAsString("key"))
        .containsExactly("a+b");
    succeed(finding::sagas, "sagas/wait?from=2030-01-31T09:00:00+01:00");
  }

  @Test
  void aListingsCursorsHoldNoKeyOfAnotherType() {
    submit(
        IntStream.range(0, 3000).mapToObj(i -> call("note", "secret" + i, "touch", "")).toList());
    submit(IntStream.range(0, 20).mapToObj(i -> add("t" + i, 1)).toList());
    for (String prefix : List.of("t", "none")) {
      List<String> found = new ArrayList<>();
      String cursor = "";
      do {
        JsonNode page =
            succeed(
                finding::objects, "objects/till?limit=1&prefix=" + prefix + "&cursor=" + cursor);
        found.addAll(page.path("objects").findValuesAsString("key"));
        cursor = page.path("next").stringValue("");
        assertThat(new String(Cursors.decode(cursor), ISO_8859_1)).doesNotContain("secret");
      } while (!cursor.isEmpty());
      assertThat(found).doesNotHaveDuplicates().hasSize(prefix.equals("t") ? 20 : 0);
    }
  }

  @Test
  void mistakesAreRefusedRatherThanTakenForNoFilter() {
    for (String query :
        List.of(
            "status=running&status=completed",
            "status=done",
            "stauts=running",
            "from=yesterday",
            "cursor=*")) {
      assertThat(get(finding::sagas, "sagas/wait?" + query).status()).as(query).isEqualTo(400);
    }
    for (String cursor : List.of("", "*", "AAAAAA", "AAH___________8BAAA")) {
      assertThat(get(finding::changes, "changes/till?cursor=" + cursor).status()).isEqualTo(400);
    }
    assertThat(get(finding::objects, "objects/till?state=yes").status()).isEqualTo(400);
    assertThat(get(finding::objects, "objects/wait").status()).isEqualTo(404);
    assertThat(get(finding::sagas, "sagas/till").status()).isEqualTo(404);
    assertThat(get(finding::changes, "changes/tills").status()).isEqualTo(404);
  }

  @Test
  void leadersCountUnfinishedWorkByTypeAndCauseAfterASplitAndACrash() {
    startSagas("s", 1500);
    submit(IntStream.range(0, 130).mapToObj(i -> call("till", "k" + i, "jam", "")).toList());
    splitFirstShard();
    cluster.node(0).crash();
    for (int i = 0; i < 200; i++) { // Sagas start and end while the new leaders count.
      ask(new Request.Cancel(new Address("wait", "s" + i), "", false));
      startSagas("later" + i, 2);
    }
    cluster.time().runFor(10_000);

    List<Workload> work = cluster.leaders().values().stream().map(status -> status.work()).toList();
    assertThat(work.stream().mapToLong(each -> each.runningSagas().get("wait")).sum())
        .isEqualTo(1700);
    List<Workload.Stalled> stalled =
        work.stream().flatMap(each -> each.stalled().stream()).toList();
    assertThat(stalled.stream().mapToLong(Workload.Stalled::count).sum()).isEqualTo(130);
    assertThat(stalled)
        .hasSize(3)
        .allMatch(
            each -> each.kind().equals("schedule") && each.reason().contains("till/… is jammed"));
  }

  private static Cluster start(long seed) {
    Cluster started = new Cluster(APP, new Layout(3, 1, 2, SETTINGS), seed, null);
    started.time().runUntil(started::healthy, 60_000);
    return started;
  }

  private Node anyNode() {
    return cluster.nodes().stream().filter(Node::up).findFirst().orElseThrow();
  }

  private static Request call(String type, String key, String handler, String body) {
    return Request.invoke(type, key, handler, body.getBytes(UTF_8), "");
  }

  private static Request add(String key, long amount) {
    return call("till", key, "add", "{\"amount\":" + amount + "}");
  }

  private void startSagas(String prefix, int count) {
    submit(
        IntStream.range(0, count)
            .<Request>mapToObj(i -> Request.start("wait", prefix + i, Json.write(""), 0))
            .toList());
  }

  private void submit(List<Request> requests) {
    for (int from = 0; from < requests.size(); from += 100) {
      List<Response> responses = new ArrayList<>();
      anyNode()
          .submit(requests.subList(from, Math.min(requests.size(), from + 100)), responses::addAll);
      cluster.time().runUntil(() -> !responses.isEmpty(), 60_000);
      assertThat(responses).isNotEmpty().allMatch(each -> !each.code().isTransient());
    }
  }

  private JsonNode ask(Request request) {
    Response response = cluster.ask(anyNode(), request);
    assertThat(response.status()).as(new String(response.body(), UTF_8)).isEqualTo(200);
    return Json.tree(response.body());
  }

  private Answer get(Route route, String path) {
    List<Answer> answers = new ArrayList<>();
    try {
      var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/" + path);
      Incoming in = new Incoming(RequestHead.of(head), () -> false);
      in.caller = Caller.ADMIN;
      route.prepare(in).run(Bytes.EMPTY, answers::add);
    } catch (Rejection rejection) {
      return rejection.answer();
    }
    cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);
    return answers.getFirst();
  }

  private JsonNode succeed(Route route, String path) {
    Answer answer = get(route, path);
    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    return Json.tree(answer.body());
  }

  private List<JsonNode> all(Route route, String path, Runnable afterFirstPage) {
    List<JsonNode> rows = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = succeed(route, path + "&cursor=" + cursor);
      assertThat(page.path("unavailable")).isEmpty();
      page.iterator().next().forEach(rows::add);
      if (cursor.isEmpty()) {
        afterFirstPage.run();
      }
      cursor = page.get("next").stringValue(null);
    }
    return rows;
  }

  private List<JsonNode> sagas(String query) {
    return all(finding::sagas, "sagas/wait?limit=9&" + query, () -> {});
  }

  private List<String> firstCursors() {
    JsonNode next = succeed(finding::changes, "changes/till").path("next");
    return new ArrayList<>(next.valueStream().map(JsonNode::asString).toList());
  }

  private JsonNode changes(String cursor) {
    return succeed(finding::changes, "changes/till?limit=5&cursor=" + cursor);
  }

  /** Reads a page from one of the cursors, and says whether that one has caught up. */
  private boolean follow(List<String> cursors, int which, Map<String, List<Long>> seen) {
    JsonNode page = changes(cursors.remove(which));
    cursors.addAll(which, page.path("next").valueStream().map(JsonNode::asString).toList());
    for (JsonNode entry : page.path("entries")) {
      seen.computeIfAbsent(entry.path("object").asString(), key -> new ArrayList<>())
          .add(entry.path("number").asLong());
    }
    return page.path("caughtUp").asBoolean();
  }

  private void splitFirstShard() {
    ShardSpec whole = cluster.topology().shardOf(0);
    while (cluster.topology().shardOf(0).end() == whole.end()) {
      new Reshaper(cluster).split(whole);
      cluster.time().runFor(500);
    }
  }
}
