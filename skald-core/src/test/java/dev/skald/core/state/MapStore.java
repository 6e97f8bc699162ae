package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A store in a map, whose checkpoints finish when the test says. */
public final class MapStore extends PartialStore {
  final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  final TreeMap<byte[], byte[]> appended = new TreeMap<>(Arrays::compareUnsigned);
  int deletesSeen;
  public int rowsScanned;
  public long bytesScanned;
  private Position position = Position.NONE;
  private Runnable pending = () -> {};

  /** Stores a row, as an earlier checkpoint would have. */
  public void preload(Output key, byte[] value) {
    rows.put(key.toBytes(), value);
  }

  void finishCheckpoint() {
    Runnable finishing = pending;
    pending = () -> {};
    finishing.run();
  }

  @Override
  public Position position() {
    return position;
  }

  @Override
  public byte[] get(byte[] key) {
    return appended.getOrDefault(key, rows.get(key));
  }

  @Override
  public boolean[] rulesOut(byte[][] keys) {
    boolean[] absent = new boolean[keys.length];
    for (int i = 0; i < keys.length; i++) {
      absent[i] = get(keys[i]) == null;
    }
    return absent;
  }

  @Override
  public void scan(byte[] from, byte[] to, RowVisitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.subMap(from, to).entrySet()) {
      rowsScanned++;
      bytesScanned += row.getValue().length;
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void checkpoint(Changes changes, Position at, long time, Runnable done) {
    pending =
        () -> {
          List<byte[]> keys = new ArrayList<>();
          changes.forEachInKeyOrder(
              (bytes, keyAt, keyLength, valueAt, valueLength) -> {
                keys.add(Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength));
                if (valueLength < 0) {
                  deletesSeen++;
                  rows.remove(keys.getLast());
                } else {
                  rows.put(
                      keys.getLast(), Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength));
                }
              });
          assertThat(keys).isSortedAccordingTo(Arrays::compareUnsigned);
          changes.forEachAppended(
              (bytes, keyAt, keyLength, valueAt, valueLength) ->
                  appended.put(
                      Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength),
                      Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength)));
          position = at;
          done.run();
        };
  }
}
