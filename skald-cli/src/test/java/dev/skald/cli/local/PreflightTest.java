package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.Skald;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreflightTest {
  /** An application that only describes itself. */
  static final class Described {
    record Lamp(boolean on) {}

    static Catalog catalog() {
      return new Catalog(App.named("lamps").object("lamp", new Lamp(false)));
    }

    public static void main(String[] args) throws IOException {
      Files.write(
          Path.of(System.getProperty(Skald.MANIFEST_PROPERTY)), catalog().manifest().toJson());
    }
  }

  @Test
  void aShortWaitForStoredWorkDoesNotCutOffTheStartOfTheNewCode(@TempDir Path dir)
      throws Exception {
    Files.createDirectory(dir.resolve("run"));
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Described.class.getName());
    ClusterFile.Node node =
        new ClusterFile.Node("n1", URI.create("http://127.0.0.1:1"), "", "", command, false);

    assertThat(Preflight.manifestOf(node, dir, Duration.ofMillis(1)).digest())
        .isEqualTo(Described.catalog().digest());
  }
}
