package dev.skald.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CasesTest {
  @Test
  void aFailureNamesItsSeed() {
    assertThatThrownBy(() -> Cases.check(1000, any -> assertThat(any.anyLong()).isNotZero()))
        .hasMessageContaining("-Dseed=");
  }

  @Test
  void aRangeIsCoveredAndNeverLeft() {
    Set<Integer> drawn = new TreeSet<>();
    Cases.check(1000, any -> drawn.add(any.between(-1, 3)));
    assertThat(drawn).containsExactly(-1, 0, 1, 2, 3);
  }
}
