package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.deploy.BuildsView;
import dev.skald.model.json.Json;
import dev.skald.node.Skald;
import dev.skald.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest extends Pipelines {
  @Test
  void aRecordKeepsItsOutcomeUnderAnotherHandlerValueOrName() throws Exception {
    assertThat(replay(appends("renamed", 0, -1))).hasSize(1);
    assertThat(replay(appends("renamed", 7, 7, 1), "skald.handler=add")).hasSize(1);
    assertThat(replay(appends("renamed", 8))).isEmpty();
    assertThat(replay(List.of(record(0, now, "renamed", "{")))).isEmpty();
    assertThat(replay(appends("renamed", 0), "name=other")).isEmpty();
    replay(appends("renamed", 0), "name=b", "skald.handler=add", "skald.former.handlers=append");
    sendAsOldSink(appends("renamed", 0).getFirst(), "append");
    assertThat(tape("renamed")).isEqualTo(new Tape(2, 0));
  }

  @Test
  void twoSinksGiveOneRecordToTwoHandlers() throws Exception {
    replay(appends("twice", 0), "name=one");
    replay(appends("twice", 0), "name=two", "skald.handler=add");
    assertThat(tape("twice").length()).isEqualTo(2);

    sendAsOldSink(appends("twice4", 0).getFirst(), "append");
    sendAsOldSink(appends("twice4", 0).getFirst(), "add");
    assertThat(replay(appends("twice4", 0))).isEmpty();
    assertThat(tape("twice4").length()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "none"})
  void anOperatorSaysWhoseAKeyOfFormat4Is(String former) throws Exception {
    String key = "former-" + former;
    List<SinkRecord> records = List.of(appends(key, 0).getFirst(), record(1, now, key, "{"));
    sendAsOldSink(records.getFirst(), "append");
    try (Pipeline undeclared = pipeline("skald.handler=add")) {
      records.forEach(undeclared::add);
      assertThat(failure(undeclared)).contains("offset 0", "append", "skald.former.handlers");
    }
    assertThat(replay(records, "skald.handler=add", "skald.former.handlers=" + former)).hasSize(1);
    assertThat(tape(key).length()).isEqualTo(former.equals("append") ? 1 : 2);
  }

  @Test
  void aRecordThatCouldNotBeReadStaysADeadLetterUnderOtherSettings() {
    List<SinkRecord> records = appends("unlisted", 9, 9, 0);
    records.getFirst().headers().addString("skald.handler", "add");
    records.get(1).headers().addString("skald.handler", "append");
    records.get(2).headers().addString("skald.handler", "append");
    assertThat(replay(List.of(records.get(0), record(1, now, "unlisted", "{"), records.get(2))))
        .satisfiesExactly(
            first -> assertThat(first).contains("one of [append]"),
            second -> assertThat(second).contains("not valid JSON"));
    assertThat(replay(records, "skald.handler=add,append")).hasSize(2);
    assertThat(tape("unlisted")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void anUnreadRecordStaysADeadLetterForEverySinkThatListsTheSameHandler() {
    List<SinkRecord> records = appends("succeeded", 0);
    records.getFirst().headers().addString("skald.handler", "add");
    assertThat(replay(records)).hasSize(1);

    assertThat(replay(records, "name=successor", "skald.handler=add,append"))
        .singleElement()
        .asString()
        .contains("could not read");
    assertThat(tape("succeeded").length()).isZero();

    assertThat(replay(records, "name=neighbour", "skald.handler=add")).isEmpty();
    assertThat(tape("succeeded").length()).isOne();
  }

  @Test
  void aStartThatCouldNotBeReadStaysADeadLetter() {
    String[] sagas = {"skald.object=", "skald.handler=", "skald.saga=splice"};
    for (String value : List.of("text", "{\"tape\":\"unread\",\"by\":1}")) {
      assertThat(replay(List.of(record(0, now, "unread", value)), sagas)).hasSize(1);
    }
  }

  @Test
  void tasksThatRaceOverTheSameRecordsApplyEachOnceInOrder() {
    reporter = (record, reason) -> new Write();
    List<Pipeline> rivals = List.of(pipeline(), pipeline(), pipeline());
    for (int offset = 0, n = 0; offset < 3000; offset++) {
      SinkRecord record =
          record(offset, now, "raced", offset % 300 == 7 ? Tape.append(-1) : Tape.append(n++));
      rivals.forEach(rival -> rival.add(record));
    }
    rivals.forEach(rival -> assertThat(safeOffset(rival, 3000, LONG)).isEqualTo(3000));
    assertThat(tape("raced")).isEqualTo(new Tape(2990, 0));
  }

  @Test
  void anInvalidRecordIsADeadLetterThatNoReplayApplies() {
    reporter = (record, reason) -> new Write();
    // In the last replay the record is valid, as it might be after a deploy.
    for (String first : List.of("{\"m\":0}", "{\"m\":0}", Tape.append(9))) {
      Pipeline pipeline = pipeline();
      pipeline.add(record(0, now, "invalid", first));
      pipeline.add(record(1, now, "invalid", Tape.append(0)));
      assertThat(safeOffset(pipeline, 2, LONG)).isEqualTo(2);
    }
    assertThat(tape("invalid")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void anInvalidRecordWaitsForTheEndOfAnUpgrade() {
    reporter = (record, reason) -> new Write();
    Pipeline pipeline = pipeline();
    beginUpgrade();
    try {
      pipeline.add(record(0, now, "upgraded", "{\"m\":0}"));
      pipeline.add(record(1, now, "upgraded", Tape.append(0)));
      assertThat(safeOffset(pipeline, 2, Duration.ofSeconds(2))).isZero();
      assertThat(pipeline.awaitRoom(Duration.ZERO)).isTrue();
      assertThat(tape("upgraded").length()).isZero();
    } finally {
      endUpgrade();
    }
    assertThat(safeOffset(pipeline, 2, LONG)).isEqualTo(2);
  }

  @Test
  void nodesWithDifferentBuildsAreAnUpgradeThoughNoneWasAnnounced() {
    for (String other : List.of("old", "new")) {
      var nodes = List.of(new BuildsView.Node(0, "old", 4), new BuildsView.Node(1, other, 4));
      byte[] builds = Json.write(new BuildsView(4, true, nodes, null, List.of(), Map.of()));
      assertThat(UpgradeWatch.underWay(Json.tree(builds))).isEqualTo(other.equals("new"));
    }
  }

  @Test
  void withNoDeadLetterTopicAnInvalidRecordIsLeftForAnotherBuild() throws Exception {
    reporter = null;
    Pipeline before = pipeline();
    before.add(record(0, now, "deployed", "{\"m\":0}"));
    before.add(record(1, now, "deployed", Tape.append(1)));
    assertThat(failure(before)).contains("offset 0", "400");
    before.close();

    Pipeline replay = pipeline(); // The first record has the same key, and is now valid.
    replay.add(record(0, now, "deployed", Tape.append(0)));
    replay.add(record(1, now, "deployed", Tape.append(1)));
    assertThat(safeOffset(replay, 2, LONG)).isEqualTo(2);
    assertThat(tape("deployed")).isEqualTo(new Tape(2, 0));
  }

  @Test
  void aTopicThatIsMadeAgainHasNewRecords() {
    for (int n = 0; n < 2; n++) {
      Pipeline pipeline = pipeline();
      pipeline.add(record(0, now + n, "again", Tape.append(n)));
      assertThat(safeOffset(pipeline, 1, LONG)).isOne();
    }
    assertThat(tape("again")).isEqualTo(new Tape(2, 0));
  }

  @Test
  void nothingOvertakesARecordWhoseHandlerThrowsAndAllBeforeItAreApplied() throws Exception {
    Pipeline pipeline = pipeline("skald.handler=append,jam");
    for (int offset = 0; offset < 12; offset++) {
      SinkRecord record =
          record(offset, now, "jam" + Math.min(offset, 10), offset == 10 ? "{}" : Tape.append(0));
      record.headers().addString("skald.handler", offset == 10 ? "jam" : "append");
      pipeline.add(record);
    }
    assertThat(failure(pipeline)).contains("offset 10 of topic-0", "500");
    assertThat(safeOffset(pipeline, 12, Duration.ZERO)).isEqualTo(10);
    assertThat(tape("jam9").length()).isOne();
    assertThat(tape("jam10").length()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"skald.token=wrong", "skald.handler=missing"})
  void aWrongSettingFailsTheTaskAndMakesNoDeadLetter(String setting) throws Exception {
    reporter = (record, reason) -> new Write();
    Pipeline pipeline = pipeline(setting);
    pipeline.add(record(0, now, "wrong", Tape.append(0)));
    assertThat(failure(pipeline)).containsPattern("40[14]: ");
    assertThat(safeOffset(pipeline, 1, Duration.ZERO)).isZero();
  }

  @Test
  void aBadRecordIsNotCommittedUnlessItsDeadLetterIsWritten() throws Exception {
    List<SinkRecord> reported = new ArrayList<>();
    reporter =
        (record, reason) -> {
          reported.add(record);
          return deadLetter;
        };
    Pipeline pipeline = pipeline("skald.buffer.bytes=100");
    pipeline.add(record(0, now, "lost", "{"));
    eventually("the report", () -> !pipeline.awaitRoom(Duration.ZERO) && !reported.isEmpty());
    assertThat(safeOffset(pipeline, 1, Duration.ZERO)).isZero();
    assertThat(pipeline.awaitRoom(Duration.ZERO)).isFalse();
    deadLetter.completeExceptionally(new IOException("too large"));
    assertThat(failure(pipeline)).contains("dead-letter", "too large");
    assertThat(safeOffset(pipeline, 1, Duration.ZERO)).isZero();
  }

  @Test
  void aTimeIsSentAsANumberWhereTheHandlerDeclaresOne() {
    Schema schema = SchemaBuilder.struct().field("n", Timestamp.SCHEMA).build();
    Struct value = new Struct(schema).put("n", Timestamp.toLogical(Timestamp.SCHEMA, 0));
    reporter = null;
    Pipeline pipeline = pipeline();
    pipeline.add(
        new SinkRecord(
            "topic", 0, null, "timed", schema, value, 0, now, TimestampType.CREATE_TIME));

    assertThat(safeOffset(pipeline, 1, LONG)).isEqualTo(1);
    assertThat(tape("timed").length()).isEqualTo(1);
  }

  @Test
  void aTimeWaitsWithLaterRecordsUntilSkaldDescribesItsField() throws Exception {
    Object value = Map.of("n", Timestamp.toLogical(Timestamp.SCHEMA, 0));
    CompletableFuture<Void> back = new CompletableFuture<>();
    try (Relay relay = new Relay(settings())) {
      relay.answers = json -> back.thenApply(up -> json).join();
      Pipeline pipeline = pipeline("skald.urls=" + relay.url());
      try {
        pipeline.add(
            new SinkRecord(
                "topic", 0, null, "cut", null, value, 0, now, TimestampType.CREATE_TIME));
        pipeline.add(record(1, now, "cut", Tape.append(1)));
        assertThat(pipeline.awaitRoom(Duration.ZERO)).isFalse();
        assertThat(safeOffset(pipeline, 2, Duration.ZERO)).isZero();
      } finally {
        back.complete(null);
      }
      assertThat(safeOffset(pipeline, 2, LONG)).isEqualTo(2);
    }
    assertThat(tape("cut")).isEqualTo(new Tape(2, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{", "{\"m\":1}"})
  void withNoDeadLetterTopicABadRecordFailsTheTask(String bad) throws Exception {
    reporter = null;
    Pipeline pipeline = pipeline();
    pipeline.add(record(0, now, bad, bad));
    pipeline.add(record(1, now, bad, Tape.append(0)));
    assertThat(failure(pipeline)).contains("offset 0", "errors.deadletterqueue.topic.name");
    assertThat(tape(bad).length()).isZero();
  }

  @Test
  void withNoDeadLetterTopicNoRecordPassesOneThatIsRefused() throws Exception {
    reporter = null;
    for (int run = 0; run < 2; run++) {
      try (Pipeline pipeline = pipeline()) {
        appends("fee", 0, 1, 2, -1, 3, 4).forEach(pipeline::add);
        assertThat(failure(pipeline)).contains("offset 3");
      }
      assertThat(tape("fee")).isEqualTo(new Tape(3, 0));
    }
  }

  @Test
  void aDeadLetterThatConnectCallsWrittenAtOnceIsNotBelieved() throws Exception {
    reporter = (record, reason) -> CompletableFuture.completedFuture(null);
    Pipeline pipeline = pipeline();
    pipeline.add(record(0, now, "unproven", Tape.append(-1)));
    assertThat(safeOffset(pipeline, 1, Duration.ofSeconds(1))).isZero();
    assertThat(failure(pipeline)).contains("offset 0", "dead-letter", "no negative numbers");
  }

  @Test
  void onlyTheTasksThreadUsesConnectsReporter() {
    Set<Thread> callers = ConcurrentHashMap.newKeySet();
    reporter =
        (record, reason) -> {
          callers.add(Thread.currentThread());
          return new Write();
        };
    Pipeline pipeline = pipeline();
    for (int offset = 0; offset < 20; offset++) {
      pipeline.add(record(offset, now, "refused" + offset, Tape.append(-1)));
    }
    assertThat(safeOffset(pipeline, 20, LONG)).isEqualTo(20);
    assertThat(callers).containsExactly(Thread.currentThread());
  }

  @Test
  void theLowestUnsettledOffsetIsCommittedInWhateverOrderRecordsCome() {
    Pipeline pipeline = pipeline();
    pipeline.add(record(7, now, "shuffled", "{"));
    pipeline.add(record(3, now, "shuffled", "{"));
    assertThat(safeOffset(pipeline, 8, Duration.ZERO)).isEqualTo(3);
  }

  @Test
  void aBatchThatAProxyFindsTooLargeGoesInSmallerOnes() throws Exception {
    try (Relay relay = new Relay(settings())) {
      relay.maxBytes = 1000;
      Pipeline pipeline = pipeline("skald.urls=" + relay.url());
      for (int offset = 0; offset < 100; offset++) {
        pipeline.add(record(offset, now, "halved", Tape.append(offset)));
      }
      assertThat(safeOffset(pipeline, 100, LONG)).isEqualTo(100);
      assertThat(tape("halved")).isEqualTo(new Tape(100, 0));
    }
  }

  @Test
  void aRecordThatFailsDuringAnUpgradeWaitsForTheBuildThatStays() throws Exception {
    Pipeline pipeline = pipeline("skald.handler=jam");
    beginUpgrade();
    try {
      pipeline.add(record(0, now, "midway", "{}"));
      assertThat(safeOffset(pipeline, 1, Duration.ofSeconds(2))).isZero();
      assertThat(pipeline.awaitRoom(Duration.ZERO)).isTrue();
    } finally {
      endUpgrade();
    }
    assertThat(failure(pipeline)).contains("offset 0", "500");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeWaitsUntilNothingIsAppliedPastAnUnsettledRecord(boolean sagas) throws Exception {
    String[] old =
        sagas
            ? new String[] {"skald.object=", "skald.handler=", "skald.saga=splice"}
            : new String[0];
    String key = "overlap" + sagas;
    String value = sagas ? "{\"tape\":\"" + key + "\",\"by\":1}" : Tape.append(0);
    List<SinkRecord> records =
        List.of(record(0, now, key + "bad", "{"), record(1, now, key, value));
    try (Pipeline behind = pipeline(old)) {
      records.forEach(behind::add); // The first one's dead letter is never written.
      eventually(
          "the later record", () -> behind.awaitRoom(Duration.ZERO) && tape(key).length() == 1);
      assertThat(safeOffset(behind, 2, Duration.ZERO)).isZero();
    }
    try (Pipeline changed = start(allowed(settings("transforms=rekey")))) {
      changed.add(record(1, now, key + "rekeyed", Tape.append(0)));
      assertThat(failure(changed)).contains("earlier settings", "topic-0=2");
    }

    replay(records, old);
    // Connect may not have committed those offsets.
    List<SinkRecord> rekeyed = appends(key + "rekeyed", 7, 7, 0);
    replay(rekeyed, allowed(settings("transforms=rekey")));
    replay(rekeyed, settings("transforms=rekey"));

    assertThat(tape(key + "rekeyed")).isEqualTo(new Tape(1, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatOutlastsAChangeAppliesNoMoreRecords(boolean sagas) throws Exception {
    String key = "outlasted" + sagas;
    String value = sagas ? "{\"tape\":\"" + key + "\",\"by\":1}" : Tape.append(0);
    Pipeline frozen =
        sagas ? pipeline("skald.object=", "skald.handler=", "skald.saga=splice") : pipeline();
    safeOffset(frozen, 0, Duration.ZERO);
    eventually("admission", () -> frozen.admits(PARTITION));
    replay(appends(key + "rekeyed", 0), allowed(settings("transforms=rekey")));

    frozen.add(record(0, now, key, value));

    assertThat(failure(frozen)).contains("offset 0", "settings have changed");
    assertThat(tape(key).length()).isZero();
    assertThat(tape(key + "rekeyed").length()).isOne();
  }

  @Test
  void aLeaveThatWasCutShortAllowsNothing() throws Exception {
    replay(appends("short", 0));
    String leave = allowed(settings("transforms=a")).get(SinkConfig.ALLOW_CHANGE);

    assertThat(Changes.parse(leave).size()).isOne();
    for (int length = 0; length < leave.length(); length++) {
      assertThat(Changes.parse(leave.substring(0, length))).isEqualTo(Changes.NONE);
    }
  }

  @Test
  void aChangeOfHandlersAloneNeedNotWaitForThat() throws Exception {
    List<SinkRecord> records =
        List.of(record(0, now, "unready", "{"), record(1, now, "ready", Tape.append(0)));
    try (Pipeline behind = pipeline()) {
      records.forEach(behind::add);
      eventually(
          "the later record", () -> behind.awaitRoom(Duration.ZERO) && tape("ready").length() == 1);
    }

    assertThat(replay(records, allowed(settings("skald.handler=add")))).hasSize(1);
    assertThat(tape("ready")).isEqualTo(new Tape(1, 0));
  }

  /** A converter may have made dead letters of them, or an earlier release have applied them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aChangePassesOverSettledRecordsThatNoShardHasMarked(int seen) throws Exception {
    String key = "unmarked" + seen;
    clock.set(now + 10);
    try (Pipeline old = pipeline()) {
      appends(key, 0).subList(0, seen).forEach(old::add);
      safeOffset(old, 0, Duration.ZERO);
      eventually("admission", () -> old.admits(PARTITION));
      assertThat(safeOffset(old, 2, LONG)).isEqualTo(2);
    }
    replay(
        List.of(
            record(0, now, key, Tape.append(0)),
            record(1, now + 5, key, Tape.append(7)),
            record(2, now + 6, key, Tape.append(seen))),
        allowed(settings("transforms=a")));

    assertThat(tape(key)).isEqualTo(new Tape(seen + 1, 0));
  }

  @Test
  void aSinkWhoseTopicWasMadeAgainCanBeChangedBeforeItPassesTheOldOffsets() throws Exception {
    replay(appends("shorter", 0, 1, 2, 3));
    replay(appends("shorter", 0, 1, 2, 3), allowed(settings("transforms=a")));
    clock.set(now + 10);
    List<SinkRecord> fresh =
        List.of(
            record(0, now + 1, "shorter", Tape.append(4)),
            record(1, now + 2, "shorter", Tape.append(5)));
    fresh.forEach(topics::add);
    topics.end = fresh.size();
    replay(fresh.subList(0, 1), settings("transforms=a"));

    replay(fresh, allowed(settings("transforms=b")));

    assertThat(tape("shorter")).isEqualTo(new Tape(6, 0));
  }

  @Test
  void aChangePassesOverNoRecordOfATopicThatWasMadeAgain() {
    replay(appends("remade", 0));
    replay(
        List.of(record(0, now + 1, "remade", Tape.append(1))), allowed(settings("transforms=a")));

    assertThat(tape("remade")).isEqualTo(new Tape(2, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000}) // On the stream, and too large for it.
  void aSagasDeadLetterIsNotStartedByAReplayAndLeavesItsIdFree(int padding) throws Exception {
    List<Long> dead = new ArrayList<>();
    reporter =
        (record, reason) -> {
          dead.add(record.kafkaOffset());
          return new Write();
        };
    String id = "mended" + padding;
    String input = "{\"tape\":\"" + id + "\"," + " ".repeat(padding) + "\"by\":";
    // In the replay the first record is valid, as it might be after a deploy.
    for (SinkRecord record :
        List.of(
            record(0, now, id, input + "[]}"),
            record(0, now, id, input + "9}"),
            record(1, now, id, input + "1}"))) {
      Pipeline pipeline = pipeline("skald.object=", "skald.handler=", "skald.saga=splice");
      pipeline.add(record);
      assertThat(safeOffset(pipeline, 2, LONG)).isEqualTo(2);
    }
    assertThat(dead).containsExactly(0L, 0L);
    eventually("the saga's step", () -> tape(id).length() == 1);
  }

  @Test
  void aRecordWhoseKeyMayBeGoneFailsTheTask() throws Exception {
    long day = Duration.ofDays(1).toMillis();
    for (Long time : Arrays.asList(now - day, now + day, null)) {
      Pipeline pipeline = pipeline();
      pipeline.add(record(0, time, "aged", Tape.append(0)));
      assertThat(failure(pipeline)).contains("skald.allow.replay.until");
    }
    assertThat(tape("aged").length()).isZero();
  }

  @Test
  void aRaisedRetentionAdmitsNoRecordWhoseKeyHadExpired(@TempDir Path dir) throws Exception {
    int port = Ports.freeRow();
    Skald.embedded(Tape.app(), dir, port).close();
    Path file = dir.resolve("n1/node.toml");
    String config = Files.readString(file).replaceAll("(?m)^retention.*", "");
    String token = "skald.token=" + Files.readString(dir.resolve("n1/admin.tokens")).strip();
    for (String retention : List.of("1h", "24h")) {
      Files.writeString(file, "retention = \"" + retention + "\"\n" + config);
      try (Skald node = Skald.embedded(Tape.app(), dir, port)) {
        Pipeline pipeline = pipeline("skald.urls=" + node.uri(), token);
        pipeline.add(record(0, now, "raised", Tape.append(0)));
        pipeline.add(record(1, now - Duration.ofHours(2).toMillis(), "raised", Tape.append(1)));
        assertThat(failure(pipeline)).contains("offset 1", "skald.allow.replay.until");
        pipeline.close();
      }
    }
  }

  @Test
  void leaveToReplayRunsOut() throws Exception {
    Pipeline pipeline = pipeline("skald.allow.replay.until=" + Instant.ofEpochMilli(now + 1));
    pipeline.add(record(0, 1L, "replayed", Tape.append(0)));
    assertThat(safeOffset(pipeline, 1, LONG)).isOne();
    clock.incrementAndGet();
    pipeline.add(record(1, 1L, "replayed", Tape.append(1)));
    assertThat(failure(pipeline)).contains("offset 1");
    assertThat(tape("replayed").length()).isOne();
  }

  @Test
  void aRevokedPartitionsStuckRecordHoldsUpNothing() throws Exception {
    Pipeline pipeline = pipeline();
    pipeline.add(record(0, 1L, "revoked", Tape.append(5)));
    assertThat(failure(pipeline)).contains("offset 0");
    pipeline.revoke(PARTITION);
    pipeline.add(record(1, now, "revoked", Tape.append(0)));
    assertThat(safeOffset(pipeline, 2, LONG)).isEqualTo(2);
    assertThat(tape("revoked")).isEqualTo(new Tape(1, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "skald.object=reel",
        "skald.handler=add",
        "key.converter=Another",
        "value.converter.schemas.enable=false",
        "header.converter=Another",
        "transforms=rekey",
        "transforms.rekey.fields=account",
        "predicates.old.pattern=.*"
      })
  void aChangeOfWhatRecordsBecomeFailsTheTaskBeforeItSendsAny(String change) throws Exception {
    String name = "name=" + change;
    replay(appends(change, 0), name);

    Pipeline changed = start(settings(name, change));
    changed.add(record(0, now, change + " rekeyed", Tape.append(0)));

    assertThat(failure(changed)).contains("skald.allow.change");
    assertThat(safeOffset(changed, 1, Duration.ZERO)).isZero();
    assertThat(tape(change + " rekeyed").length()).isZero();
  }

  @Test
  void leaveHoldsForOneChangeAndOtherSettingsNeedNone() throws Exception {
    replay(appends("leave", 0), "name=leave");
    String refusal = failure(start(settings("name=leave", "transforms=a")));
    String leave = "skald.allow.change=" + lastWord(refusal);

    assertThat(failure(start(settings("name=leave", "transforms=b", leave)))).contains("changed");
    int offset = 0;
    for (String other : List.of(leave, "skald.buffer.bytes=9999", "topics=more")) {
      Pipeline pipeline = start(settings("name=leave", "transforms=a", other));
      pipeline.add(record(++offset, now, "leave", Tape.append(offset)));
      assertThat(safeOffset(pipeline, offset + 1, LONG)).isEqualTo(offset + 1);
    }
    assertThat(failure(start(settings("name=leave", leave)))).contains("changed");
    assertThat(tape("leave")).isEqualTo(new Tape(4, 0));
  }

  @Test
  void aSinksDigestNeverChanges() {
    assertThat(new SinkConfig(settings("transforms=a")).digest()).isEqualTo("3c0bf18ac1e6");
  }
}
