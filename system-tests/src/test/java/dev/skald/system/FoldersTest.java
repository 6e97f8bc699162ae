package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a command makes is durable and usable, and it harms nothing that it did not make. */
@Timeout(240)
class FoldersTest {
  @TempDir Path temp;

  @Test
  void theNodeOfACopyIsNotTakenForTheFoldersOwn() throws Exception {
    Path copy = temp.resolve("copy");
    try (RealCluster live = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      Cli.succeed("down", "--dir", live.dir());
      Process cp = new ProcessBuilder("cp", "-a", live.dir().toString(), copy.toString()).start();
      assertThat(cp.waitFor()).isZero();
      Cli.succeed("up", "--dir", live.dir());

      for (String command : List.of("up", "upgrade", "add-node")) {
        Cli run = Cli.run(command, "--dir", copy);
        assertThat(run.err()).as(command).contains("a node with another data folder holds it");
        assertThat(run.exit()).isNotZero();
      }
    }
  }

  @Test
  void upStartsANodeWhoseHttpsWasSwitchedOnByHand() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("tls"), "--nodes=1")) {
      Cli.succeed("down", "--dir", cluster.dir());
      Path config = cluster.dir().resolve("n1/node.toml");
      String text = Files.readString(config).replace("http = \"http:", "http = \"https:");
      Files.writeString(config, text.replace("[http]", "[http]\ntls = true"));

      assertThat(Cli.succeed("up", "--dir", cluster.dir()).out()).contains("https://");
      Cli.succeed("status", "--dir", cluster.dir());
    }
  }

  @Test
  void restartAndAddNodeFollowHttpsThatWasSwitchedOnByHand() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("rolled"), "--nodes=3")) {
      for (String node : List.of("n1", "n2", "n3")) {
        Path config = cluster.dir().resolve(node).resolve("node.toml");
        Files.writeString(config, Files.readString(config).replace("[http]", "[http]\ntls = true"));
      }

      assertThat(Cli.run("upgrade", "--dir", cluster.dir(), "--timeout", "20").err())
          .contains("n1", "run skald restart first");
      Cli.succeed("status", "--dir", cluster.dir());

      Cli.succeed("restart", "--dir", cluster.dir(), "--timeout", "60");
      assertThat(Cli.succeed("status", "--dir", cluster.dir()).out())
          .contains("https://")
          .doesNotContain("http://");
      assertThat(Cli.succeed("add-node", "--dir", cluster.dir()).out()).contains("https://");

      cluster.kill("n3");
      assertThat(Cli.run("status", "--dir", cluster.dir()).out())
          .containsPattern("n3 +https://\\S+ +unreachable");
    }
  }

  @Test
  void downStopsTheNodesOfAFolderThatHasBeenRenamedButNotThoseOfItsOriginal() throws Exception {
    Path copy = temp.resolve("copy");
    Path renamed = temp.resolve("renamed");
    RealCluster live = RealCluster.up(temp.resolve("live"), "--nodes=1");
    List<ProcessHandle> started = List.of(live.process("n1"), live.process("provider"));
    try {
      Files.createDirectories(copy.resolve("n1"));
      Files.createDirectories(copy.resolve("run"));
      for (String file : List.of("cluster.json", "run/n1.pid", "run/n1.mark")) {
        Files.copy(live.dir().resolve(file), copy.resolve(file));
      }
      assertThat(Cli.succeed("down", "--dir", copy).out()).contains("Nothing");
      assertThat(started).allMatch(ProcessHandle::isAlive);

      Files.move(live.dir(), renamed);

      assertThat(Cli.succeed("down", "--dir", renamed).out()).contains("Stopped", "provider");
      for (ProcessHandle process : started) {
        assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(60));
      }
    } finally {
      started.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void aClusterThatHasLostItsFirstNodesFolderCanStillBeLookedAfter() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--shards=3")) {
      Path dir = cluster.dir();
      String token = Cli.succeed("token", "add", "shop", "metrics", "--dir", dir).out().strip();
      cluster.kill("n1");
      Folders.delete(dir.resolve("n1"));

      assertThat(Cli.succeed("token", "revoke", "shop", "--dir", dir).err()).contains("n1");
      assertThat(dir.resolve("n2/client.tokens")).content().doesNotContain(token);
      assertThat(Cli.succeed("up", "--dir", dir).err()).contains("n1 is not started");
      assertThat(Cli.succeed("add-node", "--dir", dir, "--no-start").out()).contains("n4");
      assertThat(Json.tree(Files.readAllBytes(dir.resolve("cluster.json"))).at("/nodes/3/command"))
          .asString()
          .contains("n4/node.toml");
    }
  }

  @Test
  void aNewNodeIsNotGivenTheFolderOfAnother() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"))) {
      Path data = Files.createDirectories(cluster.dir().resolve("n4/data"));
      Path stray = Files.writeString(data.resolve("map"), "of another history");

      Cli refused = Cli.run("add-node", "--dir", cluster.dir(), "--no-start");
      assertThat(refused.err()).contains("n4 holds the files of a node");
      assertThat(Cli.succeed("nodes", "--dir", cluster.dir()).out()).doesNotContain("n4");

      Files.delete(stray); // An empty folder may be a mount point.
      assertThat(Cli.succeed("add-node", "--dir", cluster.dir(), "--no-start").out())
          .contains("n4");
    }
  }

  @Test
  void anAddNodeThatWasRefusedOrInterruptedDoesNotStopTheNext() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"))) {
      Path dir = cluster.dir();
      assertThat(Cli.run("add-node", "--dir", dir, "--no-start", "--zone", "eu:a").err())
          .contains("zone");
      assertThat(Cli.succeed("nodes", "--dir", dir).out()).doesNotContain("n4");

      String before = Files.readString(dir.resolve("cluster.json"));
      assertThat(Cli.succeed("add-node", "--dir", dir, "--no-start", "--zone", "a").out())
          .contains("n4");
      Files.writeString(dir.resolve("cluster.json"), before);
      Folders.delete(dir.resolve("n4"));

      Cli other = Cli.succeed("add-node", "--dir", dir, "--no-start", "--zone", "b");
      assertThat(other.out()).contains("n5");
      assertThat(other.err()).contains("remove-node n4");
    }
  }

  /** A file that stays the same file needs no room, so this holds on a full disk too. */
  @Test
  void startingAgainMakesNoNewFileOutsideTheNodes() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      List<String> names = List.of("cluster.json", "run/n1.pid", "run/n1.mark");
      for (String name : names) {
        Files.createLink(temp.resolve(name.replace('/', '-')), cluster.dir().resolve(name));
      }

      Cli.succeed("down", "--dir", cluster.dir());
      assertThat(cluster.dir().resolve("run/n1.pid")).doesNotExist();
      Cli.succeed("up", "--dir", cluster.dir());

      for (String name : names) {
        Path before = temp.resolve(name.replace('/', '-'));
        assertThat(Files.isSameFile(before, cluster.dir().resolve(name))).as(name).isTrue();
      }
    }
  }

  @Test
  void anUpgradeThatReachesNoMachineDoesNotReportSuccess() throws Exception {
    Path dir = temp.resolve("far");
    Cli.succeed(
        "init",
        "--dir",
        dir,
        "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
        "--provider=https://127.0.0.1:1",
        "--port",
        RealCluster.freePorts());

    Cli run = Cli.run("upgrade", "--dir", dir);

    assertThat(run.err()).contains("No node can be reached");
    assertThat(run.exit()).isNotZero();
    assertThat(Cli.succeed("upgrade", "--dir", dir, "--force").out()).contains("Installed");
  }

  @Test
  void aBackupMendsTheFilesThatItSharesAndARestoreDeletesNoneOfThem() throws Exception {
    Path disk = temp.resolve("disk");
    Path backups = disk.resolve("backups");
    try (RealCluster cluster = bank(BankBuild.original())) {
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
      for (Path file : filesIn(backups.resolve("files"))) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[3] ^= 1;
        Files.write(file, bytes);
      }
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups, "--keep=1");
    }
    Files.writeString(Files.createDirectory(disk.resolve("scratch")).resolve("notes"), "mine");
    List<Path> before = filesIn(disk);

    Cli refused = restore(backups, temp.resolve("refused"), "--set=data=" + disk);
    assertThat(filesIn(disk)).containsAll(before);
    assertThat(refused.err()).contains("holds \"scratch\"");
    Files.move(disk.resolve("scratch"), disk.resolve("elsewhere"));
    before = filesIn(disk);

    Path dir = temp.resolve("restored");
    assertThat(restore(backups, dir, "--set=data=" + disk).err()).isEmpty();
    assertThat(filesIn(disk)).containsAll(before);
    try (RealCluster restored = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(restore(backups, temp.resolve("again"), "--set=data=" + disk).err())
          .contains("in use");
      assertThat(restored.state("account/ann").path("balance").asInt()).isEqualTo(1000);
    }
  }

  @Test
  void aBackupIsOfTheFoldersOwnClusterOrFails() throws Exception {
    Path backups = temp.resolve("backups");
    Path dir = temp.resolve("restored");
    try (RealCluster old = bank(BankBuild.original())) {
      Cli.succeed("backup", "--dir", old.dir(), "--to", backups);
      old.kill("n1");
      int port = URI.create(old.description().at("/nodes/0/http").asString()).getPort() - 10;
      Cli.succeed("restore", "--from", backups, "--dir", dir, "--port", port);
      Files.write(
          dir.resolve("n1/admin.tokens"),
          Files.readAllBytes(old.dir().resolve("n1/admin.tokens")),
          StandardOpenOption.APPEND);
      List<Path> before = filesIn(backups);
      try (RealCluster restored = new RealCluster(dir)) {
        Cli.succeed("up", "--dir", restored.dir());

        Object[] job = {"backup", "--dir", old.dir(), "--to", backups, "--keep=1"};

        assertThat(Cli.run(job).err()).contains("another data folder");
        // With its data folder gone, as on another machine, only the cluster's name tells.
        Files.move(
            Path.of(old.description().at("/nodes/0/dataDir").asString()), temp.resolve("gone"));
        assertThat(Cli.run(job).err()).contains("Another cluster");
        assertThat(filesIn(backups)).containsExactlyInAnyOrderElementsOf(before);
      }
    }
  }

  @Test
  void aClusterIsBackedUpAtItsNewAddressesAndWithoutALostNodesFolder() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("three"), "--shards=3")) {
      Path dir = cluster.dir();
      Cli.succeed("backup", "--dir", dir, "--to", temp.resolve("backups"));
      Cli.succeed("down", "--dir", dir);
      for (String name : List.of("cluster.json", "n1/node.toml", "n2/node.toml", "n3/node.toml")) {
        String text = Files.readString(dir.resolve(name));
        for (JsonNode node : cluster.description().path("nodes")) {
          int port = URI.create(node.path("http").asString()).getPort();
          text = text.replace(":" + port + "\"", ":" + (port + 5) + "\"");
        }
        Files.writeString(dir.resolve(name), text);
      }
      Cli.succeed("up", "--dir", dir);

      Cli.succeed("backup", "--dir", dir, "--to", temp.resolve("backups"));

      cluster.kill("n1");
      Folders.delete(dir.resolve("n1"));
      Cli.succeed("backup", "--dir", dir, "--to", temp.resolve("backups"));
    }
  }

  @Test
  void aProviderThatHasReplacedTheSimulatedOneIsRestored() throws Exception {
    Path backups = temp.resolve("backups");
    String other = "http://127.0.0.1:" + RealCluster.freePorts();
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      Path config = cluster.dir().resolve("n1/node.toml");
      String simulated = cluster.description().at("/provider/http").asString();
      Files.writeString(
          config,
          Files.readString(config)
              .replaceFirst("provider = ." + simulated + ".", "provider = '" + other + "'"));
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
    }

    assertThat(restore(backups, temp.resolve("restored"), "--nodes=1").exit()).isZero();

    assertThat(temp.resolve("restored/n1/node.toml")).content().contains("'" + other + "'");
  }

  @Test
  void aCommandThatIsOlderThanItsClusterListsNoBackup() throws Exception {
    Path backups = temp.resolve("backups");
    try (RealCluster cluster = bank(BankBuild.original().withNextFormat())) {
      Cli backup = Cli.run("backup", "--dir", cluster.dir(), "--to", backups);

      assertThat(backup.err()).contains("The cluster has format " + (Format.newest() + 1));
    }
    assertThat(backups.resolve("backups")).isEmptyDirectory();
  }

  @Test
  void anUpgradeNamesTheNewCodeBeforeANodeRunsIt() throws Exception {
    Path next = BankBuild.original().withAddedField().compileIn(temp);
    try (RealCluster cluster = bank(BankBuild.original())) {
      ProcessHandle old = cluster.process("n1");
      CompletableFuture<Cli> upgrade =
          CompletableFuture.supplyAsync(
              () -> Cli.run("upgrade", "--dir", cluster.dir(), "--classpath", next),
              task -> Thread.ofPlatform().start(task));
      CompletableFuture.anyOf(old.onExit(), upgrade).join();

      String named = Files.readString(cluster.dir().resolve("cluster.json"));

      assertThat(upgrade.join().exit()).as(upgrade.join().err()).isZero();
      assertThat(named).contains("lib/2/");
    }
  }

  @Test
  void aNodeThatHasStartedOnTheNewCodeKeepsItThoughItIsNotReadyInTime() throws Exception {
    try (RealCluster cluster = bank(BankBuild.original())) {
      int port = URI.create(cluster.description().at("/nodes/0/http").asString()).getPort();
      Path next = BankBuild.original().neverReadyOn(port).compileIn(temp);

      Cli upgrade =
          Cli.run(
              "upgrade", "--dir", cluster.dir(), "--classpath", next, "--force", "--timeout=12");

      assertThat(upgrade.exit()).isNotZero();
      assertThat(Files.readString(cluster.dir().resolve("cluster.json"))).contains("lib/2/");
      assertThat(upgrade.err()).contains("n1 is not ready");
      assertThat(cluster.process("n1").isAlive()).isTrue();
    }
  }

  @Test
  void aNodeThatMayHaveMigratedValuesKeepsTheNewCodeThoughItExits() throws Exception {
    Path mended = temp.resolve("mended");
    BankBuild old = BankBuild.original().withAddedField();
    Path next = old.withMigration().exitingUnless(mended).compileIn(temp);
    try (RealCluster cluster = bank(old)) {
      // Stands for anything in the folder that can't be read.
      Path data = cluster.dir().resolve("n1/data");
      Files.createSymbolicLink(data.resolve("loop"), data);

      Cli upgrade = Cli.run("upgrade", "--dir", cluster.dir(), "--classpath", next);

      assertThat(upgrade.err()).contains("n1 exited");
      assertThat(Files.readString(cluster.dir().resolve("cluster.json"))).contains("lib/2/");
      Files.createFile(mended);
      Cli.succeed("up", "--dir", cluster.dir());
    }
  }

  @Test
  void aBackupDoesNotSaveCodeThatAnUpgradeTakesBack() throws Exception {
    Path backups = temp.resolve("backups");
    Path next = BankBuild.original().exitingUnless(temp.resolve("never")).compileIn(temp);
    Files.writeString(next.resolve("on-trial"), "");
    try (RealCluster cluster =
        RealCluster.up(
            temp.resolve("bank"),
            "--nodes=3",
            "--main=dev.skald.bank.Bank",
            "--classpath=" + BankBuild.original().compileIn(temp),
            "--app=clearing=http://127.0.0.1:" + RealCluster.freePorts())) {
      ProcessHandle old = cluster.process("n1");
      CompletableFuture<Cli> upgrade =
          CompletableFuture.supplyAsync(
              () -> Cli.run("upgrade", "--dir", cluster.dir(), "--classpath", next),
              task -> Thread.ofPlatform().start(task));
      CompletableFuture.anyOf(old.onExit(), upgrade).join();

      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);

      assertThat(upgrade.join().err()).contains("n1 exited");
    }
    JsonNode list = Json.tree(Files.readAllBytes(filesIn(backups.resolve("backups")).getFirst()));
    assertThat(list.at("/contents/origin/code").propertyNames())
        .isNotEmpty()
        .noneMatch(name -> name.endsWith("on-trial"));
  }

  @Test
  void aRestoreRefusesCodeThatLacksAMigrationUnlessItIsForced() throws Exception {
    Path backups = temp.resolve("backups");
    Path restored = temp.resolve("restored");
    BankBuild old = BankBuild.original().withAddedField();
    try (RealCluster cluster = bank(old.withMigration())) {
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
    }
    Path code = old.compileIn(temp);

    Cli refused = Cli.run("restore", "--from", backups, "--dir", restored, "--classpath", code);

    assertThat(refused.err()).contains("lacks migration 1 of the state of account");
    assertThat(restored).isEmptyDirectory();
    Path earlier = old.withMigration().withNewestFormat(2).compileIn(temp);
    assertThat(
            Cli.run(
                    "restore",
                    "--from",
                    backups,
                    "--dir",
                    restored,
                    "--classpath",
                    earlier,
                    "--force")
                .err())
        .contains("can't read the backup's format");
    Cli.succeed("restore", "--from", backups, "--dir", restored, "--classpath", code, "--force");
  }

  @Test
  void aRestoreRefusesCodeThatLacksARunningSagasPlan() throws Exception {
    Path backups = temp.resolve("backups");
    try (RealCluster cluster = bank(BankBuild.original())) {
      String wire = "{'from':'ann','iban':'x','amount':1}";
      assertThat(cluster.insist("PUT", "/v1/sagas/wire/w", wire).status()).isEqualTo(202);
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
    }
    Path code = BankBuild.original().withNewPlan().withoutOldPlan().compileIn(temp);

    Cli restore = restore(backups, temp.resolve("restored"), "--classpath=" + code);

    assertThat(restore.exit()).isNotZero();
    assertThat(restore.err()).contains("plan 1 of wire");
    Path both = BankBuild.original().withNewPlan().compileIn(temp);
    Cli accepted = restore(backups, temp.resolve("restored"), "--classpath=" + both);
    assertThat(accepted.exit()).as(accepted.err()).isZero();
  }

  @Test
  void aBackupThatSpansAnUpgradeHoldsTheCodeOfItsCut() throws Exception {
    Path backups = temp.resolve("backups");
    Path migrating = BankBuild.original().withAddedField().withMigration().compileIn(temp);
    try (RealCluster cluster = bank(BankBuild.original().withAddedField())) {
      // The backup begins while the node is paused, and its cut comes after the upgrade.
      Process pause = new ProcessBuilder("kill", "-STOP", "" + cluster.process("n1").pid()).start();
      assertThat(pause.waitFor()).isZero();
      CompletableFuture<Cli> backup =
          CompletableFuture.supplyAsync(
              () -> Cli.run("backup", "--dir", cluster.dir(), "--to", backups),
              task -> Thread.ofPlatform().start(task));
      while (!Files.exists(backups.resolve("backups"))) {
        Thread.sleep(20);
      }
      cluster.kill("n1");
      Cli.succeed("upgrade", "--dir", cluster.dir(), "--classpath", migrating);
      Cli.succeed("up", "--dir", cluster.dir());
      assertThat(backup.join().exit()).as(backup.join().err()).isZero();
    }
    JsonNode list = Json.tree(Files.readAllBytes(filesIn(backups.resolve("backups")).getFirst()));
    assertThat(list.at("/contents/origin/code").propertyNames())
        .anyMatch(name -> name.endsWith("Bank$V1.class"));
  }

  @Test
  void initSyncsTheCodeThatItInstalls() throws Exception {
    Path dir = temp.toRealPath().resolve("new/cluster");
    Path classes = BankBuild.original().compileIn(temp);
    Path events = temp.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Cli.succeed(
          "init", "--dir", dir, "--nodes=1", "--main=dev.skald.bank.Bank", "--classpath", classes);
      recording.dump(events);
    }
    List<Path> synced = new ArrayList<>();
    for (RecordedEvent event : RecordingFile.readAllEvents(events)) {
      synced.add(Path.of(event.getString("path")).toAbsolutePath().normalize());
    }
    try (Stream<Path> code = Files.walk(dir.resolve("lib"))) {
      assertThat(synced).containsAll(code.toList()).contains(dir, dir.resolve("..").normalize());
    }
  }

  private RealCluster bank(BankBuild build) throws Exception {
    RealCluster cluster =
        RealCluster.up(
            temp.resolve("bank"),
            "--nodes=1",
            "--main=dev.skald.bank.Bank",
            "--classpath=" + build.compileIn(temp),
            "--app=clearing=http://127.0.0.1:" + RealCluster.freePorts());
    cluster.call("account/ann/open", "{'owner':'ann'}");
    cluster.call("account/ann/deposit", "{'amount':1000}");
    return cluster;
  }

  private static Cli restore(Path backups, Path dir, String option) {
    return Cli.run(
        "restore", "--from", backups, "--dir", dir, "--port", RealCluster.freePorts(), option);
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
