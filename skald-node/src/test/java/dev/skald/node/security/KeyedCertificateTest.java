package dev.skald.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedCertificateTest {
  @ParameterizedTest
  @ValueSource(strings = {"RSA PRIVATE", "EC PRIVATE"})
  void aPkcs8KeyIsReadUnderATraditionalLabel(String label, @TempDir Path dir) throws Exception {
    Path config = ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config();
    NodeConfig.Identity files = NodeConfig.load(config).peer().identity();
    PrivateKey key = KeyedCertificate.read(files).key();

    Files.writeString(files.key(), Files.readString(files.key()).replace("PRIVATE", label));

    assertThat(KeyedCertificate.read(files).key()).isEqualTo(key);
  }
}
