package dev.skald.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * For {@code bin/fuzz}: takes bytes as damage to a real snapshot's files. The receiving store
 * refuses them, or holds exactly the sender's rows and position.
 */
public final class SnapshotFuzz {
  private static final int EDIT_BYTES = 5;
  private static final TestLoop LOOP = new TestLoop();
  private static final List<byte[]> FILES = new ArrayList<>();
  private static Store sender;
  private static Store receiver;
  private static List<Store.Part> parts;

  private SnapshotFuzz() {}

  public static void fuzzerInitialize() throws IOException {
    NodeStorage storage =
        NodeStorage.open(
            Files.createTempDirectory("fuzz"),
            "c",
            0,
            false,
            Rows.limits(16 << 20, 16 << 20),
            Throwable::printStackTrace);
    sender = storage.openStore(0, LOOP.loop);
    receiver = storage.openStore(1, LOOP.loop);
    for (int round = 1; round <= 3; round++) {
      Rows rows = new Rows().put(Rows.journalKey(1, round), Rows.value(Long.MAX_VALUE, 40));
      for (int i = 0; i < 10; i++) {
        rows.put(Rows.key(4, 5L * round + i), Rows.value(round, 40));
      }
      Position position = new Position(1, round);
      LOOP.finish(done -> sender.checkpoint(rows, position, 0, done));
    }
    Store.Export export = LOOP.await(sender::export);
    parts = export.parts();
    for (int i = 0; i < parts.size(); i++) {
      int part = i;
      FILES.add(LOOP.<byte[]>await(done -> export.read(part, 0, Integer.MAX_VALUE, done)));
    }
    export.close();
  }

  public static void fuzzerTestOneInput(byte[] bytes) {
    List<byte[]> files = new ArrayList<>(FILES);
    for (ByteBuffer edits = ByteBuffer.wrap(bytes); edits.remaining() >= EDIT_BYTES; ) {
      int part = (edits.get() & 0xFF) % files.size();
      files.set(part, damaged(files.get(part).clone(), edits));
    }
    Store.Import arriving = receiver.beginImport(parts);
    for (int part = 0; part < files.size(); part++) {
      arriving.append(part, files.get(part), taken -> {});
    }
    if (LOOP.<Boolean>await(arriving::install)) {
      assertThat(receiver.position()).isEqualTo(sender.position());
      assertThat(rows(receiver)).isEqualTo(rows(sender));
    } else {
      assertThat(bytes.length).as("a sound snapshot is installed").isGreaterThan(EDIT_BYTES - 1);
    }
  }

  /** Flips bits, zeroes a stretch, or zeroes all the rest. */
  private static byte[] damaged(byte[] file, ByteBuffer edit) {
    int kind = edit.get() & 3;
    int at = edit.getChar() % file.length;
    int amount = edit.get() & 0xFF;
    switch (kind) {
      case 0 -> Arrays.fill(file, at, Math.min(file.length, at + amount), (byte) 0);
      case 1 -> Arrays.fill(file, at, file.length, (byte) 0);
      default -> file[at] = (byte) (file[at] ^ amount);
    }
    return file;
  }

  private static List<String> rows(Store store) {
    HexFormat hex = HexFormat.of();
    List<String> rows = new ArrayList<>();
    store.scan(
        new byte[] {0},
        new byte[] {-2},
        (key, value) -> rows.add(hex.formatHex(key) + "=" + hex.formatHex(value)));
    return rows;
  }
}
