package dev.skald.cli.roll;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollProgressTest {
  @Test
  void theNextRollKnowsWhichNodesAnAbandonedOneStopped(@TempDir Path dir) throws IOException {
    Files.createDirectory(dir.resolve("run"));
    assertThat(RollProgress.touchedByAbandoned(dir, "upgrade")).isEmpty();
    RollProgress failed = RollProgress.fresh(dir, "upgrade", 2);
    failed.finish(List.of("n1"));
    failed.begin(List.of("n2"));

    RollProgress.abandon(dir, "upgrade");

    assertThat(RollProgress.touchedByAbandoned(dir, "upgrade")).containsExactly("n1", "n2");
  }

  @Test
  void anAbandonedRollCanNotBeResumedButIsStillHalfDone(@TempDir Path dir) throws IOException {
    Files.createDirectory(dir.resolve("run"));
    RollProgress.fresh(dir, "upgrade", 2).finish(List.of("n1"));

    RollProgress.abandon(dir, "upgrade");

    assertThatThrownBy(() -> RollProgress.resume(dir, "upgrade"))
        .hasMessageContaining("no unfinished");
    assertThat(RollProgress.isHalfDone(dir, "upgrade")).isTrue();
    RollProgress.forgetAbandoned(dir, "upgrade");
    assertThat(RollProgress.isHalfDone(dir, "upgrade")).isFalse();
  }
}
