package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import org.junit.jupiter.api.Test;

class LibrariesTest {
  @Test
  void codeThatWasInstalledInALocaleWithOtherDigitsIsStillTheApplications() {
    String number = String.format(Locale.forLanguageTag("fa-IR"), "%03d", 0);
    assertThat(number).isNotEqualTo("000");

    assertThat(Libraries.isApplications(number + "-classes")).isTrue();
    assertThat(Libraries.isApplications("skald-1")).isFalse();
  }
}
