package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import dev.skald.node.security.Secrets;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands, on real stores. The simulation checks cuts under load and faults. */
@Timeout(240)
class BackupTest {
  private static final String CART =
      "{'customer':'ann','lines':[{'sku':'pen','quantity':1}],'walletAmount':0,'cardAmount':7,'card':'ok','address':{'country':'GB'}}";

  @TempDir Path temp;

  @Test
  void aRestoredClusterHoldsItsCallsAndChargesNoRepeatedPurchaseTwice() throws Exception {
    Path backups = temp.resolve("backups");
    Path dir = temp.resolve("restored");
    String key = "--settings-key=" + temp.resolve("settings.key");
    try (RealCluster old =
        RealCluster.up(
            temp.resolve("old"),
            "--shards=3",
            "--retention=30h",
            "--app=secret=made-up",
            "--set=watchOrigins=https://shop.example")) {
      old.call("stock/pen/restock", "{'quantity':10}");
      assertThat(old.runSaga("checkout/early", CART)).isEqualTo("completed");
      Cli.succeed("backup", "--dir", old.dir(), "--to", backups, key);
      List<Path> first = files(backups.resolve("files"));
      assertThat(old.runSaga("checkout/saved", CART)).isEqualTo("completed");
      Cli.succeed(
          "backup", "--dir", old.dir(), "--to", backups, "--keep=1", "--settings-key", temp);
      assertThat(files(backups.resolve("backups"))).as("after one with no usable key").hasSize(2);
      Cli.succeed("backup", "--dir", old.dir(), "--to", backups, "--keep=1", key);
      assertThat(files(backups.resolve("backups"))).hasSize(1);
      assertThat(files(backups.resolve("backups")).getFirst()).content().doesNotContain("made-up");
      assertThat(files(backups.resolve("files")))
          .as("shared with the first")
          .containsAnyElementsOf(first);
      assertThat(old.runSaga("checkout/lost", CART)).isEqualTo("completed");

      String provider = old.description().at("/provider/http").asString();
      Cli.succeed(
          "restore",
          "--from",
          backups,
          "--dir",
          dir,
          "--nodes=1",
          "--port",
          RealCluster.freePorts(),
          "--provider",
          provider,
          key);
      assertThat(dir.resolve("n1/node.toml"))
          .content()
          .contains("30h", "made-up", "https://shop.example");
      try (RealCluster restored = new RealCluster(dir)) {
        Cli.succeed("up", "--dir", dir);
        assertThat(restored.state("stock/pen").path("reserved").asInt()).isEqualTo(2);
        assertThat(restored.insist("GET", "/v1/sagas/checkout/lost", "").status()).isEqualTo(404);

        restored.insist("PUT", "/v1/sagas/checkout/lost", CART);
        while (stalled(dir).isEmpty()) {
          Thread.sleep(100);
        }
        assertThat(stalled(dir).path(0).path("reason").asString()).contains("release-calls");
        for (String node : List.of("n1", "n2", "n3")) {
          assertThat(Cli.run("release-calls", "--same-course", "--dir", dir).err())
              .as("while %s of the old cluster runs", node)
              .contains("still runs");
          old.kill(node);
        }
        assertThat(old.providerSummary().path("calls").asInt()).isEqualTo(3);

        Cli.succeed("release-calls", "--same-course", "--dir", dir);
        assertThat(restored.runSaga("checkout/lost", CART)).isEqualTo("completed");
        assertThat(restored.runSaga("checkout/new", CART)).isEqualTo("completed");
        assertThat(old.providerSummary().path("netAmount").asInt()).isEqualTo(4 * 7);
        assertThat(Cli.run("status", "--dir", dir).out()).contains("RECOVERING", "in force: 30h");
        Cli.succeed("end-recovery", "--dir", dir);
        assertThat(Cli.run("status", "--dir", dir).out())
            .doesNotContain("RECOVERING")
            .contains("end-recovery --all");
        Cli.succeed("end-recovery", "--all", "--dir", dir);
        assertThat(Cli.run("status", "--dir", dir).out()).doesNotContain("doubt");
        assertThat(Cli.run("backup", "--dir", dir, "--to", backups).err())
            .contains("another cluster");
      }
    }
    aCopyForReadingCanNeverCallOut(backups, key);
    aDamagedBackupLeavesNoCluster(backups, key);
  }

  @Test
  void aFolderWithAKeyShowsNoDataAndMendsItself() throws Exception {
    Path backups = temp.resolve("backups");
    String key = "--key-file=" + keyFile("right", "5c");
    String sku = "a-name-that-must-stay-secret";
    try (RealCluster old = RealCluster.up(temp.resolve("old"), "--nodes=1", "--shards=2")) {
      old.call("stock/" + sku + "/restock", "{'quantity':10}");
      Cli.succeed("backup", "--dir", old.dir(), "--to", backups);
      assertThat(textIn(backups)).as("with no key").contains("rocksdb.");
      Cli.succeed("backup", "--dir", old.dir(), "--to", backups, "--keep=1", key);
      assertThat(textIn(backups)).doesNotContain(sku, "rocksdb.");
      assertThat(Cli.run("backup", "--dir", old.dir(), "--to", backups).err())
          .contains("is encrypted");

      for (Path file : files(backups.resolve("files"))) {
        Files.write(file, new byte[1], StandardOpenOption.APPEND);
      }
      assertThat(Cli.run("backup", "--dir", old.dir(), "--to", backups, key).out())
          .contains("is damaged, and is copied again");
      assertThat(textIn(old.dir().resolve("run"))).doesNotContain("rocksdb.");
    }

    Path dir = temp.resolve("restored");
    String wrong = "--key-file=" + keyFile("wrong", "6d");
    assertThat(Cli.run("restore", "--from", backups, "--dir", dir).err()).contains("--key-file");
    assertThat(Cli.run("restore", "--from", backups, "--dir", dir, wrong).err())
        .contains("--key-file");
    Cli.succeed("restore", "--from", backups, "--dir", dir, "--port", RealCluster.freePorts(), key);
    try (RealCluster restored = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(restored.state("stock/" + sku).path("available").asInt()).isEqualTo(10);
    }
  }

  private Path keyFile(String name, String digits) throws Exception {
    Secrets.write(temp.resolve(name), digits.repeat(32) + "\n");
    return temp.resolve(name);
  }

  private static String textIn(Path folder) throws Exception {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        text.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return text.toString();
  }

  private void aCopyForReadingCanNeverCallOut(Path backups, String key) throws Exception {
    Path dir = temp.resolve("copy");
    int port = RealCluster.freePorts();
    Cli.succeed(
        "restore",
        "--from",
        backups,
        "--for-reading",
        "--dir",
        dir,
        "--nodes=1",
        "--port",
        port,
        key);
    try (RealCluster copy = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(copy.state("stock/pen").path("reserved").asInt()).isEqualTo(2);
      assertThat(Cli.run("release-calls", "--same-course", "--dir", dir).err())
          .contains("--for-reading");
      assertThat(Cli.run("end-recovery", "--dir", dir).err()).contains("still held");
    }
  }

  private void aDamagedBackupLeavesNoCluster(Path backups, String key) throws Exception {
    JsonNode backup = Json.tree(Files.readAllBytes(files(backups.resolve("backups")).getFirst()));
    JsonNode shard = backup.at("/contents/shards/0");
    int table =
        shard.at("/cut/parts").findValuesAsString("name").stream()
            .map(name -> name.endsWith(".sst"))
            .toList()
            .indexOf(true);
    Path file = backups.resolve("files").resolve(shard.path("files").path(table).asString());
    byte[] bytes = Files.readAllBytes(file);
    bytes[3] ^= 1;
    Files.write(file, bytes);

    Path dir = temp.resolve("damaged");
    assertThat(Cli.run("restore", "--from", backups, "--dir", dir, key).err()).contains("damaged");
    assertThat(dir).isEmptyDirectory();
  }

  private static JsonNode stalled(Path dir) {
    return Json.tree(
            Cli.run("stalled", "--json", "--dir", dir).out().getBytes(StandardCharsets.UTF_8))
        .path("stalled");
  }

  private static List<Path> files(Path folder) throws Exception {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted(Comparator.naturalOrder()).toList();
    }
  }
}
