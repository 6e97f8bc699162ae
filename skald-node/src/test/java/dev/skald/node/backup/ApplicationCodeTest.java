package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationCodeTest {
  @Test
  void theOrderOfEntriesTellsBuildsApartButTheirNamesDoNot(@TempDir Path dir) throws IOException {
    Path shop = Files.writeString(dir.resolve("shop.jar"), "shop");
    Path renamed = Files.writeString(dir.resolve("shop-2.jar"), "shop");
    Path patch = Files.writeString(dir.resolve("patch.jar"), "patch");

    assertThat(ApplicationCode.hashOf(List.of(shop, patch)))
        .isEqualTo(ApplicationCode.hashOf(List.of(renamed, patch)))
        .isEqualTo(
            ApplicationCode.hashOf(
                List.of(Files.createDirectory(dir.resolve("empty")), shop, patch)))
        .isNotEqualTo(ApplicationCode.hashOf(List.of(patch, shop)));
  }
}
