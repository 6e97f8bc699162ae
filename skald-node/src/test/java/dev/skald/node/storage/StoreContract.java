package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the real store and the simulated one must both do. */
abstract class StoreContract {
  static final long NEVER = Store.NEVER;
  static final long WINDOW = 25_000;
  private static final byte[] START = {0};
  private static final byte[] END = {-1, -1};

  final TestLoop loop = new TestLoop();
  Store store;
  Store peer;
  long index;

  /** Starts a process on the same disk as the last. */
  abstract Storage start();

  /** Damages some of the rows of shard 0. */
  abstract void damage() throws IOException;

  @BeforeEach
  void restart() {
    Storage storage = start();
    store = storage.openStore(0, loop.loop);
    peer = storage.openStore(1, loop.loop);
  }

  @Test
  void itAgreesWithAMapThroughRestarts() {
    Random random = new Random(1);
    Rows model = new Rows();
    for (int round = 1; round <= 40; round++) {
      Rows rows = new Rows().put(journalKey(round % 2, round), value(NEVER, 300));
      for (int i = 0; i < 30; i++) {
        byte[] key = key(List.of(0, 2, 3, 4, 200).get(random.nextInt(5)), random.nextInt(60));
        long expiry = random.nextInt(3) == 0 ? NEVER : 1000 + round * WINDOW / 8;
        rows.put(key, random.nextInt(4) == 0 ? null : value(expiry, 8 + random.nextInt(99)));
      }
      rows.put(key(4, 100), round % 2 == 0 ? new byte[0] : value(round, 200_000));
      save(store, rows, round);
      model.map.putAll(rows.map);
      if (round % 15 == 0) {
        restart();
      }
      assertThat(store.position()).isEqualTo(new Position(1, index));
      model.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    }
    model.map.values().removeIf(value -> value == null);
    assertThat(scan(store, START, END)).isEqualTo(text(model.map));
    byte[] from = journalKey(0, 10);
    for (byte[] to : List.of(key(3, 7), key(4, 7))) {
      assertThat(scan(store, from, to)).isEqualTo(text(model.map.subMap(from, to)));
      assertThat(scan(store, to, from)).isEmpty();
    }
    List<byte[]> visited = new ArrayList<>();
    store.scan(START, END, (key, value) -> !visited.add(key));
    assertThat(visited).hasSize(1);
  }

  @Test
  void anAppendedRowReplacesAnyEarlierOneInRestartsSnapshotsAndCopies() {
    Random random = new Random(1);
    Rows model = new Rows();
    for (int i = 0; i < 100; i++) {
      model.put(key(2, i), value(1000, 20));
    }
    save(store, model, 0);
    for (int round = 1; round <= 24; round++) {
      Rows rows = new Rows();
      for (int i = random.nextInt(300); i >= 0; i--) {
        long expiry = 1000 + (round * 300 - i) * WINDOW / 3000;
        int size = random.nextInt(100) == 0 ? 200_000 : 8 + random.nextInt(99);
        rows.append(key(2, random.nextInt(2000)), value(expiry, size));
      }
      save(store, rows, 0);
      rows.appended.forEach(row -> model.put(row.getKey(), row.getValue()));
      if (round == 15) {
        restart();
      }
      if (round % 4 == 0) {
        assertHas(store, model);
      }
    }
    assertThat(transfer(loop.await(store::export), bytes -> bytes)).isTrue();
    assertHas(peer, model);
    loop.finish(peer::discard);
    Store.Export export = loop.await(store::export);
    assertThat(loop.<Boolean>await(done -> peer.adopt(export, done))).isTrue();
    save(peer, new Rows().append(key(2, 2000), value(3 * WINDOW, 8)), 0);
    assertHas(store, model);
    assertHas(peer, model.put(key(2, 2000), value(3 * WINDOW, 8)));
  }

  private static void assertHas(Store target, Rows model) {
    for (int i = 0; i <= 2000; i++) {
      assertThat(target.get(key(2, i))).isEqualTo(model.map.get(key(2, i)));
    }
  }

  @Test
  void anEarlierCheckpointChangesNothing() {
    index = 9;
    save(store, new Rows().put(key(4, 1), value(1, 8)), 0);
    index = 4;
    save(store, new Rows().put(key(4, 1), value(2, 8)), 0);
    assertThat(store.get(key(4, 1))).isEqualTo(value(1, 8));
    assertThat(store.position().index()).isEqualTo(10);
  }

  @Test
  void rowsExpireOnlyOnceACheckpointsTimeHasPassedThem() {
    Rows lasting = new Rows().put(key(4, 0), value(1, 8));
    Rows expiring = new Rows();
    for (int i = 0; i < 300; i++) {
      expiring.put(key(2, i), value(1000, 20)).put(key(3, i), value(1000, 20));
      expiring.put(journalKey(5, i), value(1000, 20));
      lasting.put(key(2, 1000 + i), value(NEVER, 20)).put(journalKey(9, i), value(NEVER, 20));
    }
    save(store, expiring, 0);
    save(store, lasting, 0);
    for (int round = 0; round < 6; round++) {
      save(store, new Rows(), 1000);
    }
    assertThat(expiring.map.keySet()).allMatch(key -> store.get(key) != null);
    assertThat(scan(store, START, END)).hasSize(lasting.map.size() + expiring.map.size());

    Rows renewed = new Rows();
    for (int i = 0; i < 300; i += 3) {
      renewed.put(key(3, i), value(NEVER, 8));
    }
    save(store, renewed, 1001);
    for (int round = 0; round < 20; round++) {
      save(store, new Rows(), 1000 + WINDOW);
    }
    lasting.map.putAll(renewed.map);
    lasting.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    assertThat(scan(store, START, END)).isEqualTo(text(lasting.map));
    expiring.map.keySet().removeAll(renewed.map.keySet());
    assertThat(expiring.map.keySet()).allMatch(key -> store.get(key) == null);
  }

  @Test
  void aSnapshotReplacesAPeersContents() {
    save(peer, new Rows().put(key(4, -1), value(1, 8)), 0);
    fill();
    List<String> then = scan(store, START, END);
    Store.Export export = loop.await(store::export);
    assertThat(export.position()).isEqualTo(store.position());
    save(store, new Rows().put(key(4, 0), null), 0);

    assertThat(transfer(export, bytes -> bytes)).isTrue();
    assertThat(scan(peer, START, END)).isEqualTo(then);
    assertThat(peer.get(key(4, 7))).isEqualTo(value(7, 100));
    assertThat(peer.get(key(2, 1))).isEqualTo(value(5000, 20));
    restart();
    assertThat(peer.position()).isEqualTo(export.position());
    save(peer, new Rows(), 0);
    assertThat(scan(peer, START, END)).isEqualTo(then);
  }

  @Test
  void anAdoptedCopyGoesItsOwnWayAndOutlivesItsSource() {
    fill();
    List<String> then = scan(store, START, END);
    Store.Export export = loop.await(store::export);
    save(store, new Rows().put(key(4, 0), null), 0);

    assertThat(loop.<Boolean>await(done -> peer.adopt(export, done))).isTrue();
    assertThat(peer.position()).isEqualTo(export.position());
    assertThat(scan(peer, START, END)).isEqualTo(then);
    save(peer, new Rows().put(key(4, 7), null), 0);
    assertThat(store.get(key(4, 7))).isEqualTo(value(7, 100));

    loop.finish(store::discard);
    restart();
    assertThat(peer.get(key(4, 0))).isEqualTo(value(0, 100));
    assertThat(scan(peer, START, END)).hasSize(then.size() - 1);
  }

  @Test
  void aSnapshotDamagedOnTheWayChangesNothing() {
    save(peer, new Rows().put(key(4, -1), value(1, 8)), 0);
    fill();
    UnaryOperator<byte[]> flip =
        bytes -> {
          if (bytes.length > 8000) {
            bytes[4000] ^= 1;
          }
          return bytes;
        };
    assertThat(transfer(loop.await(store::export), flip)).isFalse();
    assertThat(peer.position().index()).isOne();
    assertThat(scan(peer, START, END)).hasSize(1);
    assertThat(peer.damaged()).isFalse();
  }

  @Test
  void damageIsReportedNeverExportedAndEndsWithADiscard() throws IOException {
    fill();
    damage();
    Store.Export export = loop.await(store::export);
    assertThat(export != null && transfer(export, bytes -> bytes)).isFalse();
    assertThat(store.damaged()).isTrue();
    assertThatThrownBy(() -> scan(store, START, END)).isInstanceOf(DamagedException.class);

    List<String> finished = new ArrayList<>();
    store.checkpoint(new Rows(), new Position(1, 50), 0, () -> finished.add("checkpoint"));
    loop.finish(store::discard);
    assertThat(finished).hasSize(1);
    assertThat(store.damaged()).isFalse();
    assertThat(store.position()).isEqualTo(Position.NONE);
    assertThat(scan(store, START, END)).isEmpty();
    save(store, new Rows().put(key(4, 1), value(1, 8)), 0);
    restart();
    assertThat(scan(store, START, END)).hasSize(1);
  }

  void fill() {
    Rows rows = new Rows().put(journalKey(1, 1), value(NEVER, 12_000));
    rows.put(key(2, 1), value(5000, 20));
    for (int i = 0; i < 2000; i++) {
      rows.put(key(4, i), value(i, 100));
    }
    save(store, rows, 0);
  }

  void save(Store target, Rows rows, long time) {
    loop.finish(done -> target.checkpoint(rows, new Position(1, ++index), time, done));
  }

  private boolean transfer(Store.Export export, UnaryOperator<byte[]> network) {
    Store.Import arriving = peer.beginImport(export.parts());
    for (int i = 0; i < export.parts().size(); i++) {
      int part = i;
      for (long offset = 0; offset < export.parts().get(part).size(); offset += 50_000) {
        long from = offset;
        byte[] bytes = loop.await(done -> export.read(part, from, 50_000, done));
        if (bytes == null) {
          arriving.abandon();
          return false;
        }
        assertThat(loop.<Boolean>await(done -> arriving.append(part, network.apply(bytes), done)))
            .isTrue();
      }
    }
    export.close();
    return loop.await(arriving::install);
  }

  private static List<String> scan(Store target, byte[] from, byte[] to) {
    List<String> rows = new ArrayList<>();
    target.scan(from, to, (key, value) -> rows.add(text(key, value)));
    return rows;
  }

  private static List<String> text(Map<byte[], byte[]> rows) {
    return rows.entrySet().stream().map(row -> text(row.getKey(), row.getValue())).toList();
  }

  private static String text(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value).hashCode();
  }
}
