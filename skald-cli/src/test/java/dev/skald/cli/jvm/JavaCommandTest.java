package dev.skald.cli.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.Memory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class JavaCommandTest {
  private static final String NO_RESEND = "-Dsun.net.http.retryPost=false";

  @Test
  void aNodeResendsNoPostWhateverItsApplicationDoesFirst() {
    assertThat(JavaCommand.node(new Memory(Memory.LEAST), 1, List.of(), "a", "Main", Path.of("n")))
        .containsOnlyOnce(NO_RESEND);
  }

  @Test
  void norDoesOneThatAnEarlierReleaseSetUpUnlessItsOperatorHasChosenTo() {
    assertThat(JavaCommand.withClasspath(List.of("java", "-cp", "a", "Main", "n"), "b"))
        .containsExactly("java", NO_RESEND, "-cp", "b", "Main", "n");

    var chosen = List.of("java", "-Dsun.net.http.retryPost=true", "-cp", "a", "Main", "n");
    assertThat(JavaCommand.withClasspath(chosen, "a")).isEqualTo(chosen);
  }
}
