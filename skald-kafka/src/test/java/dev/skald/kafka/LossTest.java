package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.kafka.Changes.Change;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.SinkMarks.Mark;
import dev.skald.node.Skald;
import dev.skald.testsupport.OpenBug;
import dev.skald.testsupport.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a sink goes on from, and with which records, once the cluster has lost some. */
class LossTest extends Pipelines {
  private static final String DEAD_LETTERS = "errors.deadletterqueue.topic.name=" + FakeTopics.DEAD;
  private static final String PLAIN = "skald.object=tape";
  private static final String REKEYED = "transforms=rekey";

  /** Has the sink apply a record in one history, and then meet another. */
  private void loseFirstRecord(String sink, Path dir) throws Exception {
    try (Skald before = Skald.embedded(Tape.app(), dir, Ports.freeRow());
        Relay relay =
            new Relay(
                settings(
                    "skald.urls=" + before.uri(),
                    "skald.token=" + Files.readString(dir.resolve("n1/admin.tokens")).strip()))) {
      Pipeline pipeline = pipeline("name=" + sink, "skald.urls=" + relay.url());
      pipeline.add(record(4, now, sink, Tape.append(0)));
      assertThat(safeOffset(pipeline, 5, LONG)).isEqualTo(5);

      relay.cluster = settings();
      pipeline.add(record(5, now, sink, Tape.append(1)));
      assertThat(failure(pipeline)).contains("history");
      pipeline.close();
    }
  }

  /** Stands for a cluster that has lost the records from that offset on. */
  private void keepMarks(String sink, long offset) throws Exception {
    keepMarks(sink, new Mark(offset, now));
  }

  private static void keepMarks(String sink, Mark mark) throws Exception {
    String list = SettledMarks.listOf(new SinkConfig(settings("name=" + sink)));
    for (int hash = 0; hash < Address.HASHES; ) {
      hash = ShardLists.endOf(shards().write(list, hash, Map.of("topic-0", mark)).get());
    }
  }

  private String assertStaysStopped(String sink, long offset) throws Exception {
    try (Pipeline restarted = pipeline("name=" + sink)) {
      restarted.add(record(offset, now, sink, Tape.append(1)));
      String failure = failure(restarted);
      assertThat(failure).contains("history", "topic-0 is at offset " + offset);
      assertThat(safeOffset(restarted, offset + 1, Duration.ZERO)).isEqualTo(offset);
      assertThat(tape(sink).length()).isZero();
      return failure;
    }
  }

  @Test
  void inAnotherHistoryAPartitionGoesOnOnlyFromAnOffsetThatTheClusterHasMarked(@TempDir Path dir)
      throws Exception {
    loseFirstRecord("restored", dir);
    keepMarks("restored", 4);
    assertThat(assertStaysStopped("restored", 5)).contains("topic-0=4");

    // An operator skips a record, and then deletes the offsets of a sink that starts at the end.
    new SkaldSinkConnector().alterOffsets(settings("name=restored"), Map.of(PARTITION, 6L));
    assertStaysStopped("restored", 6);
    new SkaldSinkConnector().alterOffsets(settings("name=restored"), Map.of());
    assertStaysStopped("restored", 9);
    // A mark may be of an earlier topic, so nobody goes on untold. Connect can fail to set an
    // offset.
    assertStaysStopped("restored", 4);
    new SkaldSinkConnector().alterOffsets(settings("name=restored"), Map.of(PARTITION, 3L));
    assertStaysStopped("restored", 5);

    try (Pipeline rewound = pipeline("name=restored")) {
      safeOffset(rewound, 3, Duration.ZERO); // A transaction's marker is at that offset.
      rewound.add(record(4, now, "restored", Tape.append(0)));
      rewound.add(record(5, now, "restored", Tape.append(1)));
      assertThat(safeOffset(rewound, 6, LONG)).isEqualTo(6);
    }
    Pipeline later = pipeline("name=restored");
    later.add(record(60, now, "restored", Tape.append(2)));
    assertThat(safeOffset(later, 61, LONG)).isEqualTo(61);
    assertThat(tape("restored")).isEqualTo(new Tape(3, 0));
  }

  @Test
  void everyShardHearsHowFarAPartitionIsSettledAndNoMore() throws Exception {
    Pipeline pipeline = pipeline();
    pipeline.add(record(0, now, "marked", Tape.append(0)));
    pipeline.add(record(1, now, "marked", "{")); // Its dead letter is never written.
    pipeline.add(record(2, now, "marked2", Tape.append(0)));
    String list = SettledMarks.listOf(new SinkConfig(settings()));

    eventually(
        "the marks",
        () ->
            pipeline.awaitRoom(Duration.ZERO)
                && tape("marked2").length() == 1
                && shards().common(list).equals(Map.of("topic-0", new Mark(1, now))));
    assertThat(shards().highest(list)).containsExactly(Map.entry("topic-0", new Mark(1, now)));
  }

  @Test
  void onePartitionsRewindAdmitsNoOther(@TempDir Path dir) throws Exception {
    loseFirstRecord("halfway", dir);
    TopicPartition other = new TopicPartition("topic", 1);
    try (Pipeline rewound = pipeline("name=halfway")) {
      rewound.settled(Map.of(other, new OffsetAndMetadata(0)), Duration.ZERO);
      eventually("its admission", () -> rewound.admits(other));
    }
    assertStaysStopped("halfway", 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void withNoMarksAPartitionGoesOnFromItsBeginningOrWithLeave(int first, @TempDir Path dir)
      throws Exception {
    String sink = "afresh" + first;
    loseFirstRecord(sink, dir);
    String leave = first == 0 ? "" : lastWord(assertStaysStopped(sink, first));
    Pipeline pipeline = pipeline("name=" + sink, "skald.allow.loss=" + leave);
    pipeline.add(record(first, now, sink, Tape.append(0)));
    assertThat(safeOffset(pipeline, first + 1, LONG)).isEqualTo(first + 1);
    assertThat(tape(sink).length()).isOne();
  }

  private static void setOffset(String sink, long offset) {
    new SkaldSinkConnector().alterOffsets(settings("name=" + sink), Map.of(PARTITION, offset));
  }

  /** Stands for a restored cluster, in which the sink has those marks. */
  private String restoredWith(Mark mark) throws Exception {
    String sink = settings().get("name");
    beginInAnotherHistory(sink);
    keepMarks(sink, mark);
    return sink;
  }

  private void assertGoesOn(String sink, long offset, String... more) {
    setOffset(sink, offset);
    Pipeline pipeline = pipeline(more);
    pipeline.add(record(offset, now, sink, Tape.append(0)));
    assertThat(safeOffset(pipeline, offset + 1, LONG)).isEqualTo(offset + 1);
    assertThat(tape(sink).length()).isOne();
  }

  @Test
  void aMarkSaysWhereItsRunOfOffsetsBegan() throws Exception {
    String list = SettledMarks.listOf(new SinkConfig(settings()));
    // Each is a task's first offset, and where its mark begins: a restart, a skip, and a rewind.
    for (long[] run : new long[][] {{2, 2}, {3, 2}, {5, 5}, {1, 1}}) {
      try (Pipeline pipeline = pipeline()) {
        pipeline.add(record(run[0], now, "runs", Tape.append(0)));
        assertThat(safeOffset(pipeline, run[0] + 1, LONG)).isEqualTo(run[0] + 1);
        Map<String, Mark> expected = Map.of("topic-0", new Mark(run[1], run[0] + 1, now));
        eventually("the mark", () -> shards().common(list).equals(expected));
      }
    }
  }

  @Test
  void noOffsetIsSafeBeyondRecordsThatALostRewindMayHaveApplied() throws Exception {
    String sink = restoredWith(new Mark(2, 4, now));
    setOffset(sink, 4);
    assertThat(assertStaysStopped(sink, 4)).contains("are safe: {}", "a skip: {topic-0=4}");
    assertGoesOn(sink, 0);
  }

  @Test
  void recordsThatLeftTheTopicBeforeTheMarkBeganAreNoGap() throws Exception {
    topics.first = 2;
    assertGoesOn(restoredWith(new Mark(2, 4, now)), 4);
  }

  @Test
  void aMarkProvesNothingOfATopicThatWasMadeAgain() throws Exception {
    String sink = restoredWith(new Mark(3, now - 1));
    topics.add(record(0, now, sink, Tape.append(0)));
    setOffset(sink, 3);
    assertThat(assertStaysStopped(sink, 3)).contains("are safe: {topic-0=0}");
    assertGoesOn(sink, 0);
  }

  @Test
  void lostRecordsThatHaveLeftTheTopicAreGivenUpOnlyWithLeave() throws Exception {
    String sink = restoredWith(new Mark(2, now));
    topics.first = 3;
    setOffset(sink, 2);
    assertStaysStopped(sink, 2);
    setOffset(sink, 3);
    String status = assertStaysStopped(sink, 3);
    assertThat(status).contains("read again: {topic-0=3}");

    String leave = "skald.allow.loss=" + lastWord(status);
    try (Pipeline outOfRange = pipeline(leave)) {
      safeOffset(outOfRange, 2, Duration.ZERO);
      assertThat(failure(outOfRange)).contains("has left the topic");
    }
    assertGoesOn(sink, 3, leave);
  }

  @ParameterizedTest
  @ValueSource(strings = {"skald.object=tape", "skald.saga=splice"})
  void aDeadLetterOfTheLostTimeStaysOneThroughEveryReplay(String target) throws Exception {
    String sink = restoredWith(new Mark(0, now));
    boolean sagas = target.contains("saga");
    List<SinkRecord> records = new ArrayList<>();
    for (int n = 0; n < 3; n++) {
      String value = sagas ? "{\"tape\":\"" + sink + "\",\"by\":1}" : Tape.append(n);
      records.add(record(n, now, sagas ? sink + "-" + n : sink, value));
    }
    records.forEach(topics::add);
    topics.addDeadLetter(records.get(0), "another sink");
    topics.addDeadLetter(record(1, now - 1, "an earlier topic's", "{}"), sink);
    topics.addDeadLetter(records.get(2), sink);
    String[] settings = {"skald.object=", sagas ? "skald.handler=" : target, target, DEAD_LETTERS};

    assertThat(replay(records.subList(0, 1), settings)).isEmpty(); // The task then moves.
    assertThat(replay(records, settings)).singleElement().asString().contains("has lost");
    assertThat(replay(records, Arrays.copyOf(settings, 3))).hasSize(1);
    eventually("the others' effects", () -> tape(sink).length() == 2);
  }

  @Test
  void aDeadLetterThatNamesNoRecordStopsTheSinkAtItsLike() throws Exception {
    String sink = restoredWith(new Mark(0, now));
    List<SinkRecord> records = appends(sink, 0, 9, 1);
    records.forEach(topics::add);
    topics.addDeadLetter(records.get(1), "");
    try (Pipeline pipeline = pipeline(DEAD_LETTERS)) {
      records.forEach(pipeline::add);
      assertThat(failure(pipeline)).contains("offset 1 of topic-0", "A dead letter");
    }
    assertThat(tape(sink)).isEqualTo(new Tape(1, 0));

    Pipeline skipped = pipeline(DEAD_LETTERS);
    skipped.add(records.get(2));
    assertThat(safeOffset(skipped, 3, LONG)).isEqualTo(3);
    assertThat(tape(sink)).isEqualTo(new Tape(2, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"transforms=rekey", "skald.handler=add"})
  void lostRecordsFromBeforeAChangeReturnUnderTheSettingsOfTheirTime(String change)
      throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    String leave = leave(changed(Changes.NONE, 2, PLAIN, change));
    setOffset(sink, 1);
    for (String given : List.of(leave, "skald.allow.change=")) {
      try (Pipeline early = start(settings(change, given))) {
        early.add(record(1, now, sink + "new", Tape.append(9)));
        assertThat(failure(early)).contains("Put those back");
      }
    }

    try (Pipeline back = start(settings(leave))) {
      back.add(record(1, now, sink, Tape.append(0)));
      back.add(record(2, now, sink, Tape.append(9)));
      assertThat(failure(back)).contains("make that change again");
      assertThat(safeOffset(back, 3, Duration.ZERO)).isEqualTo(2);
    }
    Pipeline again = start(settings(change, leave));
    again.add(record(2, now, sink + "new", Tape.append(0)));
    assertThat(safeOffset(again, 3, LONG)).isEqualTo(3);
    assertThat(List.of(tape(sink), tape(sink + "new"))).containsOnly(new Tape(1, 0));
  }

  @Test
  void aChangeAndItsReversalAreNotLostUnseen() throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    String leave = leave(changed(changed(Changes.NONE, 2, PLAIN, REKEYED), 3, REKEYED, PLAIN));

    assertThat(statusAt(appends(sink, 9, 9, 9, 9).subList(3, 4), leave))
        .contains("are safe: {topic-0=1}", "Put those back");
  }

  @Test
  void settingsThatReadAnotherTopicWaitForTheLostRecordsOfTheOldOne() throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    String leave = leave(changed(Changes.NONE, 2, PLAIN, REKEYED));
    TopicPartition next = new TopicPartition("next", 0);
    try (Pipeline early = start(settings(REKEYED, "topics=next", leave))) {
      early.settled(Map.of(next, new OffsetAndMetadata(1)), Duration.ZERO);
      assertThat(failure(early)).contains("Put those back", "must read [topic]");
    }

    setOffset(sink, 1);
    assertThat(statusAt(appends(sink, 9, 0, 9).subList(1, 3), leave))
        .contains("make that change again");
    assertThat(tape(sink)).isEqualTo(new Tape(1, 0));
    Pipeline again = start(settings(REKEYED, "topics=next", leave));
    again.settled(Map.of(next, new OffsetAndMetadata(0)), Duration.ZERO);
    eventually("its admission", () -> again.admits(next));
  }

  @Test
  void settingsThatNeverHadARecordAreOfferedNoneInAReplay() throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    String leave = leave(changed(changed(Changes.NONE, 2, PLAIN, REKEYED), 2, REKEYED, PLAIN));
    List<SinkRecord> records = appends(sink, 9, 0, 1);
    topics.end = 3;
    setOffset(sink, 1);
    assertThat(statusAt(records.subList(1, 3), leave)).contains("make that change again");

    assertThat(statusAt(records.subList(2, 3), REKEYED, leave))
        .contains("after its last change", "Put those back");

    assertThat(replay(records, settings(leave))).isEmpty();
    keepMarks(sink, 3);
    assertThat(statusAt(records, REKEYED, leave)).contains("If the change is meant");
    assertThat(tape(sink)).isEqualTo(new Tape(2, 0));
  }

  /** The leave for a change, as 0.6.0 gave it. */
  private static String leaveWithNoOffsets() {
    String old = new SinkConfig(settings(REKEYED)).digest();
    return "skald.allow.change=" + old + ":" + new SinkConfig(settings()).digest();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void noOffsetIsSafeThatMayLieBeforeAChangeWithNoOffsets(int marked) throws Exception {
    String sink = restoredWith(marked == 0 ? new Mark(0, 0) : new Mark(1, marked, now));
    noted(settings());
    setOffset(sink, 0);

    String status = statusAt(appends(sink, 0), leaveWithNoOffsets());

    assertThat(status).contains("changed before 0.7.0").doesNotContain("are safe");
    assertThat(tape(sink).length()).isZero();
    assertGoesOn(sink, 2, leaveWithNoOffsets(), "skald.allow.loss=" + lastWord(status));
  }

  @Test
  void aRewindPassesOverRecordsFromBeforeAChangeWithNoOffsets() throws Exception {
    String sink = settings().get("name");

    replay(appends(sink, 0), leaveWithNoOffsets()); // The old settings applied it elsewhere.

    OpenBug.expect(
        "A change that was made before 0.7.0 has no floor",
        () -> assertThat(tape(sink).length()).isZero(),
        () -> assertThat(tape(sink).length()).isOne());
  }

  @Test
  void aRefusedChangeAsksForTheLeaveOfTheEarlierOnes() throws Exception {
    String sink = settings().get("name");
    replay(appends(sink, 0));
    reporter = (record, reason) -> deadLetter; // It is never written.
    Map<String, String> changed = allowed(settings(REKEYED));
    try (Pipeline failed = start(changed)) {
      failed.add(record(1, now, sink + "bad", "{"));
      failed.add(record(2, now, sink + "new", Tape.append(0)));
      eventually(
          "the later record",
          () -> failed.awaitRoom(Duration.ZERO) && tape(sink + "new").length() == 1);
    }

    try (Pipeline refused = start(allowed(settings()))) {
      assertThat(failure(refused))
          .contains("skald.allow.change set to " + changed.get(SinkConfig.ALLOW_CHANGE));
    }
  }

  /** Those changes, and then one at that offset. */
  private Changes changed(Changes earlier, long offset, String from, String to) {
    SinkConfig old = new SinkConfig(settings(from));
    SinkConfig next = new SinkConfig(settings(to));
    boolean moves = !old.destination().equals(next.destination());
    Map<String, Mark> ends = Map.of("topic-0", new Mark(offset, now));
    return earlier.plus(new Change(old.digest(), next.digest(), moves, ends));
  }

  private static String leave(Changes changes) {
    return "skald.allow.change=" + changes.text();
  }

  /** The status of a task that is given those records, and fails. */
  private String statusAt(List<SinkRecord> records, String... more) throws Exception {
    try (Pipeline pipeline = start(settings(more))) {
      records.forEach(pipeline::add);
      return failure(pipeline);
    }
  }

  @Test
  void settingsThatAreToHaveAllTheLostRecordsStillNeedTheRewind() throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    List<SinkRecord> records = appends(sink, 9, 0, 1, 2);
    List<SinkRecord> unread = records.subList(3, 4);
    String all = "skald.allow.loss=" + lastWord(statusAt(unread, REKEYED));
    String change = "skald.allow.change=" + lastWord(statusAt(unread, REKEYED, all));
    assertThat(statusAt(unread, REKEYED, all, change)).contains("are safe: {topic-0=1}");

    setOffset(sink, 1);
    Pipeline rewound = start(settings(REKEYED, all, change));
    records.subList(1, 4).forEach(rewound::add);
    assertThat(safeOffset(rewound, 4, LONG)).isEqualTo(4);
    assertThat(tape(sink)).isEqualTo(new Tape(3, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settingsBetweenTwoLostChangesRunOnlyUpToTheSecond(boolean triesOtherLeaves)
      throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    Changes one = changed(Changes.NONE, 2, PLAIN, REKEYED);
    String first = leave(one);
    String second = leave(changed(one, 3, REKEYED, PLAIN));
    List<SinkRecord> records = appends(sink, 9, 0, 1, 2);
    setOffset(sink, 1);
    assertThat(statusAt(records.subList(1, 4), REKEYED, second)).contains("Put those back");
    assertThat(statusAt(records.subList(1, 4), triesOtherLeaves ? first : second))
        .contains("make that change again");
    assertThat(statusAt(records.subList(2, 4), second)).contains("before change 2 of 2");
    assertThat(tape(sink)).isEqualTo(new Tape(1, 0));

    assertThat(statusAt(records.subList(2, 4), REKEYED, triesOtherLeaves ? first : second))
        .contains("make that change again");
    assertThat(tape(sink)).isEqualTo(new Tape(2, 0));
    Pipeline last = start(settings(second));
    last.add(records.get(3));
    assertThat(safeOffset(last, 4, LONG)).isEqualTo(4);
    assertThat(tape(sink)).isEqualTo(new Tape(3, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void oldSettingsTakeNoRecordOfATopicThatWasMadeAgain(int marked) throws Exception {
    String sink = restoredWith(new Mark(marked, now - 1));
    noted(settings());
    List<SinkRecord> records = appends(sink, 0, 1, 2, 3);
    records.forEach(topics::add);
    String old = new SinkConfig(settings()).digest();
    Map<String, Mark> ends = Map.of("topic-0", new Mark(3, now - 1));
    String next = new SinkConfig(settings(REKEYED)).digest();
    String leave = leave(Changes.NONE.plus(new Change(old, next, true, ends)));
    assertThat(statusAt(records, leave)).contains("Put those back");
    assertThat(tape(sink).length()).isZero();

    assertThat(replay(records, settings(REKEYED, leave))).isEmpty();
    assertThat(tape(sink)).isEqualTo(new Tape(4, 0));
  }

  /** Sets the marks of one shard, which stands for its having lost the records from there on. */
  private void turnBack(int hash, long offset) throws Exception {
    String list = SettledMarks.listOf(new SinkConfig(settings()));
    beginInAnotherHistory(settings().get("name"));
    shards().write(list, hash, Map.of("topic-0", new Mark(offset, now))).get();
  }

  /** Applies two records, makes the change, and applies a third to the key with "new" added. */
  private List<SinkRecord> runThrough(String change) throws Exception {
    String sink = settings().get("name");
    List<SinkRecord> records = appends(sink, 0, 1);
    replay(records);
    records.add(record(2, now, sink + "new", Tape.append(0)));
    replay(records, allowed(settings(change)));
    keepMarks(sink, 3);
    return records;
  }

  @ParameterizedTest
  @ValueSource(strings = {REKEYED, "skald.handler=add"})
  void whatOneShardLosesFromBeforeAChangeReturnsUnderTheOldSettings(String change)
      throws Exception {
    String sink = settings().get("name");
    List<SinkRecord> records = runThrough(change);
    turnBack(Address.HASHES - 1, 1);
    setOffset(sink, 1);

    assertThat(statusAt(records.subList(1, 3), change)).contains("before change 1 of 1");
    assertThat(statusAt(records.subList(1, 3))).contains("make that change again");
    assertThat(replay(records, settings(change))).isEmpty();
    assertThat(tape(sink)).isEqualTo(new Tape(2, 0));
    assertThat(tape(sink + "new")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void aChangeThatTheDirectoryHasLostIsFoundOnTheShards() throws Exception {
    String sink = settings().get("name");
    List<SinkRecord> records = runThrough(REKEYED);
    turnBack(0, 1);
    new SinkNotes(shards().transport(), sink).changes().write("none");
    noted(settings());
    setOffset(sink, 1);

    String all = "skald.allow.loss=" + lastWord(statusAt(records.subList(1, 3), REKEYED));
    assertThat(statusAt(records.subList(1, 3), all)).contains("applied twice");
    List<SinkRecord> asOld = appends(sink, 0, 1, 2);
    assertThat(statusAt(asOld.subList(1, 3))).contains("make that change again");
    assertThat(replay(records, settings(REKEYED))).isEmpty();
    assertThat(tape(sink)).isEqualTo(new Tape(2, 0));
    assertThat(tape(sink + "new")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void theRecordsOfALostChangeCanAllGoToTheNewSettings() throws Exception {
    String sink = restoredWith(new Mark(1, now));
    noted(settings());
    List<SinkRecord> records = appends(sink, 9, 0, 1, 2);
    String lost = leave(changed(Changes.NONE, 3, PLAIN, REKEYED));
    String all = "skald.allow.loss=" + lastWord(statusAt(records, REKEYED, lost));

    assertThat(replay(records, allowed(settings(REKEYED, lost, all)))).isEmpty();
    assertThat(tape(sink)).isEqualTo(new Tape(3, 0));
  }

  @Test
  void aReplayEndsThoughTheLastRecordBeforeAChangeWasCompactedAway() throws Exception {
    String sink = restoredWith(new Mark(0, now));
    noted(settings());
    Pipeline old = start(settings(leave(changed(Changes.NONE, 2, PLAIN, REKEYED))));
    old.add(record(0, now, sink, Tape.append(0)));
    eventually("admission", () -> old.admits(PARTITION));

    old.exhaust(PARTITION);

    assertThat(failure(old)).contains("make that change again");
    assertThat(tape(sink).length()).isOne();
  }

  @Test
  void aTopicThatWasMadeAgainWithOldDatesIsReplayedWhole() throws Exception {
    String sink = restoredWith(new Mark(3, now));
    appends(sink, 0, 1, 2, 3).forEach(topics::add); // They are new, but dated before the mark.

    String status = assertStaysStopped(sink, 4);

    OpenBug.expect(
        "A topic that was made again passes for the old one",
        () -> assertThat(status).contains("are safe: {topic-0=0}"),
        () -> assertThat(status).contains("are safe: {topic-0=3}"));
  }

  @Test
  void aDeadLetterThatHasLeftItsTopicStaysOne() throws Exception {
    String sink = restoredWith(new Mark(0, now));
    List<SinkRecord> records = appends(sink, 0);
    records.forEach(topics::add);
    topics.addDeadLetter(records.getFirst(), sink);
    topics.expireDeadLetters();

    replay(records, DEAD_LETTERS);

    OpenBug.expect(
        "A rewind applies a dead letter that has left its topic",
        () -> assertThat(tape(sink).length()).isZero(),
        () -> assertThat(tape(sink).length()).isOne());
  }

  @Test
  void whatAFailedSinkAppliedBeforeAChangeOfHandlerReturnsUnderThatHandler() throws Exception {
    String before = "name=before the loss";
    try (Pipeline failed = pipeline(before)) {
      failed.add(record(0, now, "unsettled", "{"));
      failed.add(record(1, now, "overtook", Tape.append(0)));
      eventually(
          "the later record",
          () -> failed.awaitRoom(Duration.ZERO) && tape("overtook").length() == 1);
    }
    String changes = allowed(settings(before, "skald.handler=add")).get(SinkConfig.ALLOW_CHANGE);
    restoredWith(new Mark(0, now));
    noted(settings());

    String status =
        statusAt(
            List.of(record(2, now, "later", Tape.append(0))),
            "skald.handler=add",
            "skald.allow.change=" + changes);

    OpenBug.expect(
        "The new handler gets lost records that the old one had applied past a failed one",
        () -> assertThat(status).contains("Put those back"),
        () -> assertThat(status).contains("are safe: {topic-0=0}"));
  }

  @Test
  void aLostChangeHoldsThoughItsLeaveWasRemoved() throws Exception {
    String sink = restoredWith(new Mark(0, now));

    // The second record came after a change. The old settings are back, and no task saw the leave.
    replay(appends(sink, 0, 1));

    OpenBug.expect(
        "A lost change is known only from its leave",
        () -> assertThat(tape(sink).length()).isOne(),
        () -> assertThat(tape(sink).length()).isEqualTo(2));
  }
}
