package dev.skald.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class OpenBugTest {
  @Test
  void onlyTheKnownSymptomPasses() {
    assertThatCode(() -> expectTwoRuns(() -> 2)).doesNotThrowAnyException();
    assertThatThrownBy(() -> expectTwoRuns(() -> 1)).hasMessageContaining("no longer shows");
    assertThatThrownBy(() -> expectTwoRuns(() -> 3)).hasMessageContaining("but was: 3");
    assertThatThrownBy(() -> expectTwoRuns(() -> Integer.parseInt("two")))
        .isInstanceOf(NumberFormatException.class);
  }

  private static void expectTwoRuns(IntSupplier runs) {
    OpenBug.expect(
        "It runs twice",
        () -> assertThat(runs.getAsInt()).isOne(),
        () -> assertThat(runs.getAsInt()).isEqualTo(2));
  }
}
