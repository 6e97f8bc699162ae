package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * For {@code bin/fuzz}: takes bytes as a batch, and as a batch's changes. They are malformed, or
 * give the same rows as a plain map does.
 */
public final class BatchFuzz {
  private static final HexFormat HEX = HexFormat.of();

  private BatchFuzz() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    assertThat(indexed(bytes)).doesNotHaveDuplicates();
    byte[] batch =
        new BatchFormat()
            .write(
                new BatchFormat.Header(Format.newest(), 1, 0),
                true,
                BatchFormat.NO_DELETION,
                BatchDates.NONE,
                out -> out.raw(bytes),
                new Output(0),
                out -> {});
    assertThat(indexed(batch)).isEqualTo(expected(new Input(bytes)));
  }

  private static List<String> indexed(byte[] batch) {
    Slabs slabs = new Slabs(0, 0);
    ChangeIndex index = new ChangeIndex(slabs, 0);
    try {
      slabs.add(new BatchFormat().read(batch).changes());
      index.catchUp(() -> {});
    } catch (MalformedException expected) {
      return List.of("malformed");
    }
    List<String> rows = new ArrayList<>();
    index.forEachInKeyOrder(
        (bytes, keyAt, keyLength, valueAt, valueLength) -> {
          byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
          assertThat(index.find(new Key(key))).isNotNull();
          String value =
              valueLength < 0 ? null : HEX.formatHex(bytes, valueAt, valueAt + valueLength);
          rows.add(HEX.formatHex(key) + "=" + value);
        });
    return List.copyOf(rows);
  }

  private static List<String> expected(Input in) {
    Map<String, String> rows = new TreeMap<>();
    Set<String> inserted = new HashSet<>();
    try {
      while (in.remaining() > 0) {
        int operation = in.u8();
        String key = HEX.formatHex(in.bytes());
        if (key.isEmpty() || operation > BatchFormat.DELETE) {
          return List.of("malformed");
        } else if (operation == BatchFormat.INSERT && !rows.containsKey(key)) {
          inserted.add(key);
        }
        rows.put(key, operation == BatchFormat.DELETE ? null : HEX.formatHex(in.bytes()));
        if (operation == BatchFormat.DELETE && inserted.remove(key)) {
          rows.remove(key);
        }
      }
    } catch (MalformedException expected) {
      return List.of("malformed");
    }
    return rows.entrySet().stream().map(Object::toString).toList();
  }
}
