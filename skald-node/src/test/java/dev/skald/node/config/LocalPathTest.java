package dev.skald.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.node.setup.ClusterSetup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathTest {
  @ParameterizedTest
  @ValueSource(strings = {"s3://backups/shop", "file:/tmp", "ann@host:backups", "~/backups", ""})
  void whatNamesAnotherPlaceIsRefused(String text) {
    assertThatThrownBy(() -> LocalPath.parse(text)).isInstanceOf(ConfigException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backups", "/backups/12:30", "./s3:", "old/~", "."})
  void anyOtherTextIsAPath(String text) {
    assertThat(LocalPath.parse(text)).isEqualTo(Path.of(text));
  }

  @Test
  void aNodesFileIsHeldToTheSameRule(@TempDir Path dir) {
    assertThatThrownBy(() -> ClusterSetup.onLoopback(1, 9000).set("data", "s3://data").write(dir))
        .hasMessageContaining("not a path on this machine");
    assertThat(dir).isEmptyDirectory();
  }
}
