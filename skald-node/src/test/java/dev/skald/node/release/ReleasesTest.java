package dev.skald.node.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** This build opens the data folder of every release, and finishes the work that was left in it. */
class ReleasesTest {
  static final Path FOLDERS = Path.of("src/test/releases");

  static List<Path> releases() throws IOException {
    try (Stream<Path> archives = Files.list(FOLDERS)) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  @Timeout(180)
  void aReleasesFolderOpensWholeAndItsWorkEnds(Path archive, @TempDir Path dir) throws Exception {
    NodeConfig config = Visitor.found(dir);
    replaceData(config, archive);
    Museum.open = false;
    try (Visitor visitor = new Visitor(config)) {
      visitor.awaitHealth();
      assertThat(config.data().resolve("identity.properties"))
          .as("the mark that keeps older releases out")
          .content()
          .contains("format=" + Format.oldestWritten());
      JsonNode stalled = visitor.stalled();
      assertThat(stalled).hasSize(6);
      assertThat(visitor.get("admin/running").path("sagas")).hasSize(6);
      for (String layer : Visitor.LAYERS) {
        checkWhatWasDone(visitor, layer);
      }

      Museum.open = true;
      Visitor.await(() -> retryAll(visitor) == 0);
      for (String layer : Visitor.LAYERS) {
        finish(visitor, layer);
        assertThat(stalled.findValuesAsString("call"))
            .as("the keys of the unsettled calls")
            .contains(visitor.till.keys.get(layer + "-paying"));
        assertThat(visitor.till.keys).doesNotContainKey(layer + "-ended");
      }
      assertThat(visitor.get("admin/running").path("sagas")).isEmpty();
      assertThat(visitor.get("admin/node").findValues("nextDue"))
          .extracting(JsonNode::asLong)
          .containsOnly(Museum.JUBILEE.toEpochMilli());
    }
  }

  private static void checkWhatWasDone(Visitor visitor, String layer) throws Exception {
    assertThat(visitor.furnish(layer).asInt()).as("the answer kept under its key").isEqualTo(1);
    assertThat(room(visitor, layer)).isEqualTo("{\"furnished\":1,\"booked\":4,\"rings\":0}");
    assertThat(visitor.get("objects/room/" + layer + "/journal").findValuesAsString("message"))
        .containsExactly("book", "book", "book", "book", "furnish");
    assertThat(visitor.start(layer + "-ended", layer).path("result").asString())
        .isEqualTo("paid for " + layer + "-ended");
    assertThat(visitor.signal(layer + "-ended", true).path("status").asString())
        .isEqualTo("completed");
    assertThat(visitor.get("sagas/visit/" + layer + "-ended/journal").findValuesAsString("outcome"))
        .containsExactly("completed", "applied", "applied", "applied", "started");
  }

  /** Makes it all due now, even if this machine's clock is behind the one that wrote the folder. */
  private static int retryAll(Visitor visitor) throws Exception {
    JsonNode stalled = visitor.stalled();
    for (JsonNode work : stalled) {
      visitor.send(
          "POST",
          "admin/retry/" + work.path("type").asString() + "/" + work.path("key").asString(),
          "");
    }
    return stalled.size();
  }

  private static void finish(Visitor visitor, String layer) throws Exception {
    visitor.signal(layer + "-waiting", true);
    visitor.signal(layer + "-unwanted", false);
    Visitor.await(() -> visitor.status(layer + "-paying").equals("completed"));
    Visitor.await(() -> visitor.status(layer + "-waiting").equals("completed"));
    Visitor.await(() -> visitor.status(layer + "-unwanted").equals("compensated"));
    assertThat(room(visitor, layer)).isEqualTo("{\"furnished\":1,\"booked\":3,\"rings\":2}");
    assertThat(visitor.send("POST", "objects/room/" + layer + "/clear", ""))
        .extracting(JsonNode::asString)
        .containsExactly("Rom før øl");
  }

  private static String room(Visitor visitor, String key) throws Exception {
    return visitor.get("objects/room/" + key).path("state").toString();
  }

  /** An archive has no keys or certificates, so a new cluster takes its data over. */
  private static void replaceData(NodeConfig config, Path archive) throws IOException {
    try (Stream<Path> formatted = Files.walk(config.data())) {
      for (Path path : formatted.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(zip.getPath(""))) {
      for (Path path : paths.toList()) {
        Files.copy(path, config.data().resolve(path.toString()));
      }
    }
    Path identity = config.data().resolve("identity.properties");
    Files.writeString(
        identity, Files.readString(identity).replaceFirst("skald-[0-9a-f]{16}", config.cluster()));
  }
}
