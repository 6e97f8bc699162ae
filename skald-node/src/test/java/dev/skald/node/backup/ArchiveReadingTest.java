package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.backup.BackupStore.Shard;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a restore lists, holds and downloads of an archive of two shards, 0 and 100. */
class ArchiveReadingTest {
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final AtomicInteger listed = new AtomicInteger();
  private final AtomicInteger downloaded = new AtomicInteger();
  private final AtomicInteger headsRead = new AtomicInteger();
  private final List<String> warnings = new ArrayList<>();
  private final BackupBucket bucket = new BackupBucket(new Counting(), "s3://backups");
  private final List<ShardCut> base =
      List.of(
          new ShardCut(1, 0, 100, 0, 1000, List.of(), markAt(1)),
          new ShardCut(1, 100, 200, 0, 1000, List.of(), markAt(1)));

  @TempDir private Path folder;
  private String backup;
  private long settings;

  @BeforeEach
  void backUp() throws IOException {
    backup = backUpWith(Map.of());
  }

  private String backUpWith(Map<String, String> app) throws IOException {
    Origin origin = new Origin("c", 3, 1, Map.of(), app, null, List.of(), Map.of());
    List<Shard> shards = base.stream().map(cut -> new Shard(cut, List.of())).toList();
    return bucket.write(Instant.EPOCH, new Contents(6, origin, shards));
  }

  private static Mark markAt(int second) {
    return new Mark(0, second, 1000L * second, 1000L * second);
  }

  private static Segment segment(int shard, int second, int upper, boolean inDoubt) {
    Segment.Link link = new Segment.Link(shard, markAt(second - 1), markAt(second), upper, inDoubt);
    return new Segment(link, List.of(new byte[] {(byte) shard, (byte) second}));
  }

  private void ship(int source, List<Segment> segments) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Shipment.write(7, new Shipment.Program(0, settings), segments, bytes);
    objects.put(
        "archive/" + Shipment.nameOf(segments, Shipment.saltOf(source, 0)), bytes.toByteArray());
  }

  private void shipEach(int source, int shard, int first, int last) throws IOException {
    for (int second = first; second <= last; second++) {
      ship(source, List.of(segment(shard, second, 0, false)));
    }
  }

  private RestorePoint at(int second, boolean anyOrder) throws IOException {
    return RestorePoint.at(
        bucket, List.of(backup), Instant.ofEpochSecond(second), anyOrder, warnings::add);
  }

  /** The batches of the shard at that place, by way of its node's file. */
  private List<byte[]> replayed(RestorePoint point, int place) throws IOException {
    Replay replay = Json.read(Json.write(point.replayOf(i -> i == place)), Replay.class);
    List<byte[]> batches = new ArrayList<>();
    List<ShardCut> cuts = point.base().shards().stream().map(Shard::cut).toList();
    try (Spool spool = Spool.download(bucket.archive(), cuts, replay, folder)) {
      for (ReplayPlan.Step step : spool.withSteps(replay.shards().get(place)).steps()) {
        batches.addAll(spool.batchesOf(step));
      }
    }
    assertThat(folder).isEmptyDirectory();
    return batches;
  }

  @Test
  void anEarlySecondListsLittleBeyondItself() throws IOException {
    shipEach(1, 0, 2, 1000);
    shipEach(2, 100, 2, 1000);

    assertThat(at(5, false).time()).isEqualTo(5000);
    assertThat(listed).hasValueLessThan(12);
  }

  @Test
  void aBacklogIsFoundFarAheadAndDownloadedOnce() throws IOException {
    shipEach(1, 0, 2, 1000);
    ship(2, IntStream.rangeClosed(2, 100).mapToObj(s -> segment(100, s, 0, false)).toList());

    assertThat(replayed(at(50, false), 1)).hasSize(49).endsWith(new byte[] {100, 50});
    assertThat(downloaded).hasValue(1);
    assertThat(listed).hasValueLessThan(250);
  }

  @Test
  void aLongArchiveHasASmallPlanThatLeadsThroughASplit() throws IOException {
    shipEach(1, 0, 2, 15_000);
    shipEach(2, 100, 2, 9);
    ship(3, List.of(segment(100, 10, 150, false)));
    shipEach(4, 100, 11, 15_000);
    shipEach(5, 150, 10, 15_000);

    RestorePoint point = RestorePoint.latest(bucket, backup, false, warnings::add);

    assertThat(point.time()).isEqualTo(15_000_000);
    assertThat(Json.write(point.replayOf(all -> true))).hasSizeLessThan(1000);
    assertThat(replayed(point, 2))
        .hasSize(14_999)
        .containsSequence(new byte[] {100, 9}, new byte[] {(byte) 150, 10});
    assertThat(downloaded).hasValue(15_000);
  }

  @Test
  void secondsInDoubtGiveWayToTheLastThatNoShardDoubts() throws IOException {
    for (int second = 2; second <= 8; second++) {
      ship(1, List.of(segment(0, second, 0, second == 5), segment(100, second, 0, second == 6)));
    }

    assertThat(at(7, false).time()).isEqualTo(7000);
    assertThat(at(6, true).time()).isEqualTo(6000);
    assertThat(warnings).isEmpty();
    assertThat(at(6, false).time()).isEqualTo(4000);
    assertThat(warnings).singleElement().asString().contains("00:00:04Z", "--any-order");
  }

  private String backUpAt(long cut) throws IOException {
    Mark mark = new Mark(1, cut, cut, cut);
    List<Shard> shards =
        Stream.of(0, 100)
            .map(id -> new ShardCut(1, id, id + 100, 0, cut, List.of(), mark))
            .map(shard -> new Shard(shard, List.of()))
            .toList();
    return bucket.write(
        Instant.ofEpochMilli(cut), new Contents(6, bucket.read(backup).origin(), shards));
  }

  private RestorePoint atMillis(long millis, String... backups) throws IOException {
    return RestorePoint.at(
        bucket, List.of(backups), Instant.ofEpochMilli(millis), false, warnings::add);
  }

  @Test
  void aSecondInDoubtNeverGivesWayToALaterBackup() throws IOException {
    for (int second = 2; second <= 8; second++) {
      ship(1, List.of(segment(0, second, 0, second > 4), segment(100, second, 0, false)));
    }
    String later = backUpAt(7400);

    assertThat(atMillis(4000, backup, backUpAt(4400)).time()).isEqualTo(4000);
    assertThat(warnings).isEmpty();
    assertThat(atMillis(8000, backup, later).backup()).isEqualTo(later);
    assertThat(warnings).singleElement().asString().contains("00:00:07.400Z");
    assertThat(atMillis(7000, backup, later).time()).isEqualTo(4000);
    assertThat(atMillis(6000, backup, later).time()).isEqualTo(4000);
    assertThat(atMillis(7399, backup, later).time()).isEqualTo(4000);
  }

  @Test
  void onlyTheSecondAfterABackupNamesItWhereTheArchiveIsMissing() throws IOException {
    shipEach(1, 0, 2, 4);
    shipEach(2, 100, 2, 4);
    String later = backUpAt(7400);

    assertThat(atMillis(8000, backup, later).backup()).isEqualTo(later);
    assertThat(atMillis(8000, later).backup()).isEqualTo(later);
    assertThatThrownBy(() -> atMillis(7000, backup, later)).hasMessageContaining("00:00:07.400Z");
    assertThatThrownBy(() -> atMillis(7000, later)).hasMessageContaining("00:00:07.400Z");
    assertThatThrownBy(() -> atMillis(9000, later)).hasMessageContaining("can't be restored");
    assertThatThrownBy(() -> atMillis(6000, backup, later))
        .hasMessageContaining("can't be restored");
    assertThatThrownBy(() -> atMillis(7399, later)).hasMessageContaining("can't be restored");
  }

  @Test
  void aSecondGetsTheSettingsThatItsLeadersHadOrNone() throws IOException {
    Map<String, String> changed = Map.of("account", "current");
    settings = Origin.hashOf(Map.of(), Map.of());
    shipEach(1, 0, 2, 3);
    shipEach(2, 100, 2, 5);
    settings = Origin.hashOf(Map.of(), changed);
    shipEach(3, 0, 4, 9);
    shipEach(4, 100, 6, 9);
    assertThat(appAt(9)).isEmpty();

    backUpWith(changed);
    assertThat(appAt(3)).contains(Map.of());
    assertThat(appAt(5)).isEmpty();
    assertThat(appAt(9)).contains(changed);
  }

  private Optional<Map<String, String>> appAt(int second) throws IOException {
    RestorePoint point = at(second, false);
    return point.withItsSettings(point.base(), bucket).map(list -> list.origin().app());
  }

  @Test
  void anObjectThatGoesAfterThePlanFailsTheRestore() throws IOException {
    shipEach(1, 0, 2, 9);
    shipEach(2, 100, 2, 9);
    RestorePoint point = at(9, false);
    objects.remove(objects.ceilingKey("archive/" + Shipment.namesFrom(5000)));

    assertThatThrownBy(() -> replayed(point, 0)).hasMessageContaining("has changed");
  }

  /** Ten nodes with a shard each ship these seconds, as their shippers would. */
  private String shipFromTenNodes(int seconds) throws IOException {
    List<Shard> shards = new ArrayList<>();
    for (int id = 0; id < 10; id++) {
      shards.add(new Shard(new ShardCut(1, id, id + 1, 0, 1000, List.of(), markAt(1)), List.of()));
      Archive archive = bucket.archive();
      for (int second = 2; second <= seconds; second++) {
        archive.add(7, new Shipment.Program(0, 0), List.of(segment(id, second, 0, false)));
        archive.index().writeEnded();
      }
    }
    return bucket.write(Instant.EPOCH, new Contents(7, bucket.read(backup).origin(), shards));
  }

  private void lose(String folder, int second) {
    objects.remove(objects.ceilingKey(folder + Shipment.namesFrom(1000L * second)));
  }

  private long latestFrom(String name) throws IOException {
    return RestorePoint.latest(bucket, name, false, warnings::add).time();
  }

  @Test
  void manyNodesArePlannedFromTheIndexButForTheLastPeriod() throws IOException {
    String name = shipFromTenNodes(604);

    assertThat(latestFrom(name)).isEqualTo(604_000);
    assertThat(headsRead).hasValue(50);
  }

  @Test
  void aLostIndexCostsOnlyRequestsAndNoIndexHidesALostObject() throws IOException {
    String name = shipFromTenNodes(604);
    lose("heads/", 100);
    assertThat(latestFrom(name)).isEqualTo(604_000);

    lose("archive/", 300);
    assertThat(latestFrom(name)).isEqualTo(299_000);
    assertThat(warnings).singleElement().asString().contains("goes on to 1970-01-01T00:10:04Z");
  }

  /** Fifty sources with a shard each ship and index ten minutes, and the last second is planned. */
  private RestorePoint latestOfFiftySources() throws IOException {
    List<Shard> shards = new ArrayList<>();
    for (int id = 0; id < 50; id++) {
      shards.add(new Shard(new ShardCut(1, id, id + 1, 0, 1000, List.of(), markAt(1)), List.of()));
      ArchiveIndex index = bucket.archive().index();
      for (int second = 2; second <= 604; second++) {
        List<Segment> segments = List.of(segment(id, second, 0, false));
        ship(id, segments);
        index.note(
            Shipment.nameOf(segments, Shipment.saltOf(id, 0)),
            Shipment.of(7, new Shipment.Program(0, 0), segments));
        index.writeEnded();
      }
    }
    Contents contents = new Contents(7, bucket.read(backup).origin(), shards);
    return RestorePoint.latest(bucket, bucket.write(Instant.EPOCH, contents), false, warnings::add);
  }

  @Test
  void aNodeListsTheArchiveOnlyWhereItsIndexIsMissing() throws IOException {
    RestorePoint point = latestOfFiftySources();
    objects.remove(objects.ceilingKey("heads/" + Shipment.namesFrom(100_000) + "-0007"));
    listed.set(0);

    assertThat(replayed(point, 7)).hasSize(603).endsWith(new byte[] {7, (byte) 604});
    assertThat(downloaded).hasValue(603);
    assertThat(listed).as("of 30,150 objects").hasValueLessThan(3000);
  }

  @Test
  void aRouterListsNothing() throws IOException {
    RestorePoint point = latestOfFiftySources();
    listed.set(0);

    Spool.download(bucket.archive(), base, point.replayOf(none -> false), folder).close();

    assertThat(listed).hasValue(0);
  }

  @Test
  void anIndexedObjectThatHasGoneGivesWayToItsRepeat() throws IOException {
    String name = latestOfFiftySources().backup();
    objects.remove(objects.ceilingKey("archive/" + Shipment.namesFrom(300_000)));
    shipEach(99, 0, 300, 300);

    assertThat(replayed(RestorePoint.latest(bucket, name, false, warnings::add), 0)).hasSize(603);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void unneededFilesAreDeletedManyAtOnce() throws IOException {
    List<String> files = IntStream.range(0, 8).mapToObj(String::valueOf).toList();
    files.forEach(name -> objects.put("files/" + name, new byte[1]));
    Phaser allAsked = new Phaser(files.size());
    ObjectStore store =
        new Counting() {
          @Override
          public void delete(String path) {
            allAsked.arriveAndAwaitAdvance();
            super.delete(path);
          }
        };

    new BackupBucket(store, "s3://backups")
        .remove(new BackupStore.Unneeded(List.of(), files, 0), any -> true);

    assertThat(objects.subMap("files/", "files/~")).isEmpty();
  }

  @Test
  void theIndexIsPrunedWithTheArchive() throws IOException {
    var unused = shipFromTenNodes(104);

    bucket.archive().deleteUpTo(70_000);

    assertThat(objects.subMap("heads/", "heads/~")).hasSize(20);
  }

  @Test
  void headsFarBeyondAGapAreNotRead() throws IOException {
    shipEach(1, 0, 2, 2000);
    shipEach(2, 100, 2, 2000);
    lose("archive/", 30);

    assertThat(latestFrom(backup)).isEqualTo(29_000);
    assertThat(headsRead).hasValueLessThan(400);
  }

  @Test
  @Timeout(30)
  void aStopOfYearsIsCrossedAtOnce() throws IOException {
    int later = 2_000_000_000;
    for (int shard : List.of(0, 100)) {
      shipEach(shard, shard, 2, 5);
      Mark resumed = new Mark(0, 6, 1000L * later, 1000L * later);
      Segment.Link link = new Segment.Link(shard, markAt(5), resumed, 0, false);
      ship(shard, List.of(new Segment(link, List.of(new byte[1]))));
    }

    assertThat(latestFrom(backup)).isEqualTo(1000L * later);
    assertThat(at(later - 100, false).time()).isEqualTo(1000L * (later - 100));
  }

  @Test
  void anAuditReadsEachHeadOnceAndFindsAnObjectThatWentSince() throws IOException {
    shipEach(1, 0, 2, 100);
    shipEach(2, 100, 2, 100);
    ArchiveAudit audit = new ArchiveAudit();
    assertThat(audit.reachOf(bucket, 50_000)).isEqualTo(50_000);
    assertThat(audit.reachOf(bucket, 50_000)).isEqualTo(50_000);
    assertThat(audit.reachOf(bucket, 90_000)).isEqualTo(90_000);
    assertThat(headsRead).hasValueLessThan(190);

    lose("archive/", 30);

    assertThat(audit.reachOf(bucket, 100_000)).isEqualTo(29_000).isEqualTo(latestFrom(backup));
  }

  @Test
  void anAuditFindsABackupThatHasLostAFileOrItsList() throws IOException {
    List<Shard> shards = base.stream().map(cut -> new Shard(cut, List.of("a"))).toList();
    var unused = bucket.write(Instant.EPOCH, new Contents(7, bucket.read(backup).origin(), shards));
    objects.put("files/a", new byte[1]);
    ArchiveAudit audit = new ArchiveAudit();
    assertThat(audit.reachOf(bucket, 1000)).isEqualTo(1000);

    objects.remove("files/a");
    assertThat(audit.reachOf(bucket, 1000)).isZero();
    objects.clear();
    assertThat(audit.reachOf(bucket, 1000)).isZero();
  }

  private class Counting implements ObjectStore {
    @Override
    public List<String> list(String start) {
      return List.copyOf(objects.subMap(start, start + "~").keySet());
    }

    @Override
    public void list(String start, String from, Visitor visitor) throws IOException {
      ObjectStore.super.list(
          start, from, path -> listed.incrementAndGet() > 0 && visitor.goesOnAfter(path));
    }

    @Override
    public InputStream get(String path, String label) throws IOException {
      if (!objects.containsKey(path)) {
        throw new IOException(path + " is missing");
      }
      downloaded.addAndGet(path.startsWith("archive/") ? 1 : 0);
      return new ByteArrayInputStream(objects.get(path));
    }

    @Override
    public InputStream getStart(String path, String label) {
      headsRead.incrementAndGet();
      return new ByteArrayInputStream(objects.get(path));
    }

    @Override
    public void put(String path, String label, Content content) throws IOException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      content.writeTo(bytes);
      objects.put(path, bytes.toByteArray());
    }

    @Override
    public void delete(String path) {
      objects.remove(path);
    }

    @Override
    public void close() {}
  }
}
