package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainingTest {
  @Test
  void aNodeThatWarmsUpServesSagasToItself(@TempDir Path dir) throws Exception {
    assertThat(
            Training.runAlone(
                dir.resolve("new"),
                Duration.ofMinutes(1),
                visitors -> visitors.answers().containsKey("saga 200")))
        .containsKey("saga 200");
  }

  /** If its requests were turned away, the JVM would learn nothing and nobody would notice. */
  @Test
  void everyKindOfRequestIsServed(@TempDir Path dir) throws Exception {
    Training.prepare(dir);
    List<Skald> nodes = new ArrayList<>();
    try {
      assertThat(Training.run(dir, 1500, Duration.ofMinutes(1), nodes))
          .containsKeys(
              "saga 200",
              "saga undone",
              "start 202",
              "repeat 200",
              "status 200",
              "batch 200",
              "call 200",
              "schedule 200",
              "read 200",
              "split 200")
          .doesNotContainKeys("saga 400", "repeat 409", "call 404", "call 500");
    } finally {
      nodes.parallelStream().forEach(Skald::close);
    }
  }
}
