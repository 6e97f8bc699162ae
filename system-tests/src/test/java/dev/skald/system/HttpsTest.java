package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.node.Skald;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.security.Tls;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom the commands trust, given only the folder of a cluster that serves HTTPS. */
class HttpsTest {
  private static final String AUTHORITY = "authority/authority.crt";

  @TempDir Path temp;

  private Path dir;
  private Skald node;

  @BeforeEach
  void start() throws IOException {
    dir = temp.resolve("cluster");
    Cli.succeed(
        "init", "--dir", dir, "--nodes", 1, "--loops", 1, "--port", RealCluster.freePorts());
    Path config = dir.resolve("n1/node.toml");
    replace(config, "[http]", "[http]\ntls = true");
    replace(dir.resolve("cluster.json"), "http://", "https://");
    node = Skald.start(NodeConfig.load(config), App.named("empty"));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theClustersOwnAuthority() {
    assertThat(Cli.succeed("stalled", "--dir", dir).out()).contains("Nothing is stalled");
    assertThat(Cli.run("remove-node", "n1", "--dir", dir).err()).contains("cluster of one node");
  }

  @Test
  void anAuthorityThatTheJvmTrustsButNoOther() throws Exception {
    Path store = trustStoreOf(dir.resolve(AUTHORITY));
    Cli.succeed("init", "--dir", temp.resolve("other"), "--nodes", 1);
    Files.copy(
        temp.resolve("other").resolve(AUTHORITY),
        dir.resolve(AUTHORITY),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(Cli.run("stalled", "--dir", dir, "--timeout", 1).err()).contains("TLS with");

    Properties before = (Properties) System.getProperties().clone();
    System.setProperty("javax.net.ssl.trustStore", store.toString());
    try {
      Cli.succeed("stalled", "--dir", dir);
      assertThat(Cli.run("remove-node", "n1", "--dir", dir).err()).contains("cluster of one node");
    } finally {
      System.setProperties(before);
    }
  }

  private Path trustStoreOf(Path certificate) throws Exception {
    KeyStore trusted = KeyStore.getInstance("JKS");
    trusted.load(null, null);
    trusted.setCertificateEntry("public", Tls.certificate(certificate));
    Path file = temp.resolve("trusted.jks");
    try (OutputStream out = Files.newOutputStream(file)) {
      trusted.store(out, "unused".toCharArray());
    }
    return file;
  }

  private static void replace(Path file, String old, String fresh) throws IOException {
    Files.writeString(file, Files.readString(file).replace(old, fresh));
  }
}
