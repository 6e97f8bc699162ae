package dev.skald.node.release;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Writes a folder for {@link ReleasesTest}. It runs only when named: see docs/compatibility.md. */
class WriteRelease {
  @Test
  @Timeout(300)
  void write(@TempDir Path dir) throws Exception {
    String release = requireNonNull(System.getProperty("release"), "give -Drelease=VERSION");
    NodeConfig config = withEndlessRetention(Visitor.found(dir));
    Museum.open = false;
    try (Visitor visitor = new Visitor(config)) {
      visitor.awaitHealth();
      Visitor.await(() -> visitor.get("admin/builds").path("format").asInt() == Format.newest());
      leaveWork(visitor, "stored");
      List<Long> applied = positions(visitor, "applied");
      Visitor.await(
          () -> {
            List<Long> saved = positions(visitor, "checkpointed");
            return IntStream.range(0, saved.size()).allMatch(i -> saved.get(i) >= applied.get(i));
          });
      List<Long> saved = positions(visitor, "checkpointed");
      leaveWork(visitor, "logged");
      assertThat(positions(visitor, "checkpointed"))
          .as("a checkpoint came between; run this again")
          .isEqualTo(saved);
    }
    zip(config.data(), ReleasesTest.FOLDERS.resolve(release + ".zip"));
  }

  private static void leaveWork(Visitor visitor, String layer) throws Exception {
    int stalled = visitor.stalled().size();
    visitor.furnish(layer);
    for (String visit : List.of("ended", "paying", "waiting", "unwanted")) {
      visitor.start(layer + "-" + visit, layer);
    }
    visitor.signal(layer + "-ended", true);
    visitor.signal(layer + "-paying", true);
    Visitor.await(() -> visitor.status(layer + "-ended").equals("completed"));
    // A schedule, a parked event and a call.
    Visitor.await(() -> visitor.stalled().size() == stalled + 3);
  }

  private static List<Long> positions(Visitor visitor, String field) throws Exception {
    return visitor.get("admin/node").path("shards").findValues(field).stream()
        .map(JsonNode::asLong)
        .toList();
  }

  /** A configuration file may ask for ten years at most. */
  private static NodeConfig withEndlessRetention(NodeConfig config) throws Exception {
    List<Class<?>> types = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    for (RecordComponent part : NodeConfig.class.getRecordComponents()) {
      types.add(part.getType());
      values.add(
          part.getName().equals("retention") ? Museum.CENTURY : part.getAccessor().invoke(config));
    }
    return NodeConfig.class
        .getConstructor(types.toArray(Class<?>[]::new))
        .newInstance(values.toArray());
  }

  private static void zip(Path data, Path archive) throws IOException {
    Files.createDirectories(ReleasesTest.FOLDERS);
    try (Stream<Path> files = Files.walk(data);
        ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive, CREATE_NEW))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        // RocksDB's own logs are no data, and describe the machine that wrote them.
        // Nor is the reserve, which only holds room on the disk.
        String name = file.getFileName().toString();
        if (!name.startsWith("LOG") && !name.equals("reserve")) {
          zip.putNextEntry(new ZipEntry(data.relativize(file).toString()));
          Files.copy(file, zip);
        }
      }
    }
  }
}
