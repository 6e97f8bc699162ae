package dev.skald.cli.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.backup.ApplicationCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibrariesTest {
  @Test
  void aLaterInstallationHasAHigherNumberThoughOldOnesAreDeleted(@TempDir Path dir)
      throws IOException {
    Files.createDirectories(dir.resolve("lib/2"));

    assertThat(Libraries.numberOf(new Libraries(null).installIn(dir))).isEqualTo(3);
  }

  @Test
  void theClassPathDoesNotDependOnTheOrderInWhichAFolderListsItsJars(@TempDir Path dir)
      throws IOException {
    Path a = Files.createFile(dir.resolve("a.jar"));
    Path b = Files.createFile(dir.resolve("b.jar"));

    assertThat(new Libraries(null, b + ":" + a).inPlace())
        .isEqualTo(new Libraries(null, a + ":" + b).inPlace());
  }

  @Test
  void codeThatWasInstalledInALocaleWithOtherDigitsIsStillTheApplications() {
    String number = String.format(Locale.forLanguageTag("fa-IR"), "%03d", 0);
    assertThat(number).isNotEqualTo("000");

    assertThat(ApplicationCode.isInstalledName(number + "-classes")).isTrue();
    assertThat(ApplicationCode.isInstalledName("skald-1")).isFalse();
  }
}
