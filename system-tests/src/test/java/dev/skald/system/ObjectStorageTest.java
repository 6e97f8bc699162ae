package dev.skald.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupBucket;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.ObjectStore;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backups of real nodes in a real object store. */
@Timeout(300)
class ObjectStorageTest {
  private static final String CART =
      "{'customer':'c%d','lines':[{'sku':'pen','quantity':2}],'walletAmount':3,'cardAmount':0,'card':'ok','address':{'country':'GB'}}";
  private static final int CUSTOMERS = 12;

  /** For the restored clusters, which run one after another. */
  private static final int PORTS = RealCluster.freePorts();

  @AutoClose private static SeaweedFs server;

  @TempDir Path temp;

  @BeforeAll
  @Timeout(120)
  static void startServer(@TempDir Path dir) throws Exception {
    server = new SeaweedFs(dir);
  }

  @Test
  void aClusterKeepsItsScheduleThroughADeathAndIsRestoredFromTheBucketAlone() throws Exception {
    try (RealCluster old =
        RealCluster.up(
            temp.resolve("old"),
            "--shards=3",
            "--retention=30h",
            "--set=backup.to=" + SeaweedFs.url("shop"),
            "--set=backup.endpoint=" + server.endpoint,
            "--set=backup.key=" + server.keyFile,
            "--set=backup.credentials=" + server.credentialsFile,
            "--set=backup.every=2s",
            "--set=backup.keep=2")) {
      old.call("stock/pen/restock", "{'quantity':100}");
      old.kill(awaitBackupAfter(0, old));
      for (int i = 0; i < CUSTOMERS; i++) {
        old.call("wallet/c" + i + "/deposit", "{'amount':10}");
        assertThat(old.runSaga("checkout/" + i, cart(i))).isEqualTo("completed");
      }
      var unused = awaitBackupAfter(System.currentTimeMillis(), old);
    }
    Folders.delete(temp.resolve("old"));

    Path dir = temp.resolve("new");
    succeed(restore("shop", dir));
    assertThat(dir.resolve("n1/node.toml")).content().contains("30h").doesNotContain("[backup]");
    try (RealCluster restored = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(restored.state("stock/pen"))
          .isEqualTo(RealCluster.json("{'available':76,'reserved':24}"));
      for (int i = 0; i < CUSTOMERS; i++) {
        assertThat(restored.state("wallet/c" + i))
            .isEqualTo(RealCluster.json("{'balance':7,'spent':3}"));
      }
    }
  }

  @Test
  void anArchiveBringsBackAnEarlierSecondBesideItsClusterAndExpiresWithItsBase() throws Exception {
    Path old = temp.resolve("old");
    try (RealCluster cluster =
        RealCluster.up(
            old,
            "--nodes=1",
            "--shards=2",
            "--set=backup.to=" + SeaweedFs.url("any"),
            "--set=backup.endpoint=" + server.endpoint,
            "--set=backup.key=" + server.keyFile,
            "--set=backup.credentials=" + server.credentialsFile,
            "--set=backup.every=1h",
            "--set=backup.continuous=true")) {
      awaitRestorable(Instant.now(), cluster);
      cluster.call("stock/pen/restock", "{'quantity':5}");
      Instant before = Instant.now().plusMillis(1100).truncatedTo(ChronoUnit.SECONDS);
      Thread.sleep(Duration.between(Instant.now(), before).plusMillis(100));
      cluster.call("stock/pen/restock", "{'quantity':4}");
      awaitRestorable(Instant.now(), cluster);

      Path past = temp.resolve("past");
      assertThat(succeed(restore("any", past, "--hosts=127.0.0.1", "--at=" + before)))
          .contains("up to " + before);
      succeed(restoreNode(past));
      try (RealCluster restored = new RealCluster(past)) {
        Process node = startNode(restored);
        try {
          assertThat(restored.state("stock/pen").path("available").asInt()).isEqualTo(5);
        } finally {
          node.destroyForcibly().waitFor();
        }
      }

      try (BackupBucket bucket = BackupBucket.forReading(server.access("any"))) {
        assertThat(bucket.archive().isGrowing()).isTrue();
      }

      Path none = temp.resolve("none");
      assertThat(restore("any", none, "--at=noon").err()).contains("must be a time");
      assertThat(restore("any", none, "--at=2999-01-01T00:00:00Z").err()).contains("Any time from");
      succeed(backup("any", old, "--keep=1"));
      assertThat(restore("any", none, "--at=" + before).err()).contains("The earliest that can");
      try (ObjectStore store = ObjectStore.open(server.access("any"))) {
        String kept = "archive/%015d".formatted(before.toEpochMilli() + 1000);
        assertThat(store.list("archive/")).allMatch(path -> path.compareTo(kept) > 0);
      }

      cluster.call("stock/pen/restock", "{'quantity':3}");
      Instant written = Instant.now();
      ProcessHandle node = cluster.process("n1");
      node.destroy();
      node.onExit().get();
      Instant next = written.plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
      assertThat(succeed(restore("any", temp.resolve("last"), "--at=" + next)))
          .as("a clean stop ships its last second")
          .contains("up to " + next)
          .doesNotContain("only for reading");
    }
  }

  private static void awaitRestorable(Instant time, RealCluster cluster) throws Exception {
    while (cluster.readAsAdmin("/v1/admin/node").body().path("restorable").asLong(0)
        <= time.toEpochMilli()) {
      Thread.sleep(200);
    }
  }

  @Test
  void theCommandsRefuseMistakesAndANodeDownloadsItsOwnShards() throws Exception {
    Path old = temp.resolve("old");
    Path code = Files.createDirectory(temp.resolve("code"));
    Files.writeString(code.resolve("prices.txt"), "pen 3");
    try (RealCluster cluster =
        RealCluster.up(
            old,
            "--nodes=1",
            "--shards=2",
            "--main=dev.skald.tidewell.Main",
            "--classpath=" + code,
            "--provider=http://127.0.0.1:" + PORTS)) {
      cluster.call("stock/pen/restock", "{'quantity':5}");
      succeed(backup("one", old));
      cluster.call("stock/pen/restock", "{'quantity':4}");
      assertThat(succeed(backup("one", old, "--keep=1"))).contains("2 shards", "were copied");
      mistakesGetClearErrors(old);
    }
    assertThat(old.resolve("n1/node.log"))
        .content()
        .doesNotContain(SeaweedFs.KEY, SeaweedFs.SECRET);
    String file;
    try (BackupBucket bucket = BackupBucket.forReading(server.access("one"))) {
      assertThat(bucket.names()).hasSize(1);
      String name = bucket.names().getFirst();
      assertThat(new String(server.stored("one/backups/" + name + ".json"), ISO_8859_1))
          .doesNotContain("checksum");
      List<String> files =
          bucket.read(name).shards().stream().flatMap(shard -> shard.files().stream()).toList();
      assertThat(files.stream().map(each -> each.substring(64)).distinct())
          .as("the cuts that uploaded its files")
          .hasSizeGreaterThan(1);
      file = "files/" + files.getLast();
    }
    aNodeStartsOnlyOnceItsDownloadIsWhole(file);
    aBackupWithoutCodeIsNotTakenForTheExample();
  }

  private void aBackupWithoutCodeIsNotTakenForTheExample() throws IOException {
    try (BackupBucket bucket = BackupBucket.forReading(server.access("one"))) {
      BackupStore.Contents whole = bucket.read(bucket.names().getFirst());
      var origin =
          new BackupStore.Origin("c", 1, 2, Map.of(), Map.of(), "shop.Main", List.of(), Map.of());
      bucket.write(Instant.now(), new BackupStore.Contents(whole.format(), origin, whole.shards()));
    }
    assertThat(restore("one", temp.resolve("bare")).err()).contains("give it with --classpath");
  }

  private void mistakesGetClearErrors(Path old) throws Exception {
    Path key = temp.resolve("key");
    Path credentials = temp.resolve("credentials");
    Secrets.write(key, "0".repeat(64));
    Secrets.write(credentials, "AWS_ACCESS_KEY_ID=test\nAWS_SECRET_ACCESS_KEY=wrong");
    Path dir = temp.resolve("refused");
    Map.of(
            "--key-file=" + key, "The key is not the one",
            "--key-file=" + credentials, "64 hexadecimal digits",
            "--credentials-file=" + credentials, "refuses these credentials",
            "--credentials-file=" + key, "Give AWS_ACCESS_KEY_ID",
            "--endpoint=http://127.0.0.1:" + RealCluster.freePorts(), "Connection refused")
        .forEach(
            (option, error) -> {
              assertThat(backup("one", old, option).err()).contains(error).hasLineCount(1);
              assertThat(restore("one", dir, option).err()).contains(error).hasLineCount(1);
            });
    assertThat(run("backup", "--dir", old, "--to=s3://absent/one").err())
        .contains("no such bucket");
    assertThat(run("restore", "--dir", dir, "--from=s3://absent").err()).contains("no such bucket");
    assertThat(restore("on", dir).err()).contains("holds no backup");
    assertThat(run("backup", "--dir", old, "--to", dir).err()).contains("only with s3://");
    assertThat(dir).doesNotExist();
  }

  private void aNodeStartsOnlyOnceItsDownloadIsWhole(String file) throws Exception {
    Path dir = temp.resolve("new");
    assertThat(succeed(restore("one", dir, "--hosts=127.0.0.1")))
        .containsSubsequence(
            "beside a cluster that still runs",
            "never release this one's calls",
            "TO REPLACE THE OLD CLUSTER",
            "stopped for good",
            "WHAT WAITS",
            "release-calls --same-course",
            "RISK");
    assertThat(dir.resolve("lib/1/000-code/prices.txt")).hasContent("pen 3");
    assertThat(dir.resolve("n1/data")).doesNotExist();
    try (ObjectStore store = ObjectStore.open(server.access("one"));
        RealCluster restored = new RealCluster(dir)) {
      byte[] intact = read(store, file);
      store.put(file, "another file", out -> out.write(intact));
      assertThat(restoreNode(dir).err()).contains(file + " is damaged");
      assertThat(startNode(restored).waitFor()).isEqualTo(2);
      assertThat(temp.resolve("node.log")).content().contains("restore was not finished");
      assertThat(restore("one", temp.resolve("damaged")).err()).contains(file + " is damaged");
      assertThat(temp.resolve("damaged")).isEmptyDirectory();

      store.put(file, file, out -> out.write(intact));
      assertThat(succeed(restoreNode(dir))).contains("can be started");
      Process node = startNode(restored);
      try {
        restored.call("stock/pen/restock", "{'quantity':1}");
        assertThat(succeed(restoreNode(dir))).contains("Nothing was changed");
        assertThat(restored.state("stock/pen").path("available").asInt()).isEqualTo(10);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aLargeObjectAppearsWholeOrLeavesNothing() throws Exception {
    byte[] bytes = new byte[9 << 20];
    new Random(1).nextBytes(bytes);
    try (ObjectStore store = ObjectStore.open(server.access("large"))) {
      store.put("whole", "whole", out -> out.write(bytes));
      ObjectStore.Content breaksOff =
          out -> {
            out.write(bytes);
            throw new IOException("The cut is gone");
          };
      assertThatThrownBy(() -> store.put("half", "half", breaksOff)).hasMessage("The cut is gone");

      assertThat(store.list("")).containsExactly("whole");
      assertThat(read(store, "whole")).isEqualTo(bytes);
      assertThat(Json.tree(server.stored(".uploads/")).path("Entries")).isEmpty();
    }
  }

  private static String cart(int customer) {
    return CART.replace("%d", Integer.toString(customer));
  }

  private static byte[] read(ObjectStore store, String path) throws IOException {
    try (InputStream in = store.get(path, path)) {
      return in.readAllBytes();
    }
  }

  /** Gives the node whose metric shows a backup that was cut after that time. */
  private static String awaitBackupAfter(long millis, RealCluster cluster) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      while (true) {
        for (JsonNode node : cluster.description().path("nodes")) {
          HttpRequest request =
              HttpRequest.newBuilder(URI.create(node.path("http").asString() + "/metrics"))
                  .version(HttpClient.Version.HTTP_1_1)
                  .header(
                      "Authorization",
                      "Bearer " + cluster.description().path("adminToken").asString())
                  .build();
          if (lastBackupSeconds(http, request) * 1000 > millis) {
            return node.path("name").asString();
          }
        }
        Thread.sleep(300);
      }
    }
  }

  private static double lastBackupSeconds(HttpClient http, HttpRequest request)
      throws InterruptedException {
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.startsWith("skald_backup_last_seconds "))
          .mapToDouble(line -> Double.parseDouble(line.split(" ", 2)[1]))
          .sum();
    } catch (IOException nodeIsDown) {
      return 0;
    }
  }

  private Process startNode(RealCluster cluster) throws IOException {
    List<String> command =
        cluster.description().at("/nodes/0/command").valueStream().map(JsonNode::asString).toList();
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("node.log").toFile())
        .start();
  }

  private static Cli backup(String prefix, Path dir, String... options) {
    return run(List.of("backup", "--dir", dir, "--to", SeaweedFs.url(prefix)), options);
  }

  private static Cli restore(String prefix, Path dir, String... options) {
    return run(
        List.of("restore", "--dir", dir, "--from", SeaweedFs.url(prefix), "--port", PORTS),
        options);
  }

  private static Cli restoreNode(Path dir) {
    return Cli.run(
        "restore-node",
        dir.resolve("n1/node.toml"),
        "--key-file=" + server.keyFile,
        "--credentials-file=" + server.credentialsFile);
  }

  private static Cli run(Object... words) {
    return run(List.of(words), new String[0]);
  }

  /** Adds the server's endpoint and secrets, unless {@code options} give others. */
  private static Cli run(List<Object> words, String[] options) {
    List<Object> all = new ArrayList<>(words);
    all.addAll(List.of(options));
    Map.of(
            "--endpoint=", server.endpoint,
            "--key-file=", server.keyFile,
            "--credentials-file=", server.credentialsFile)
        .forEach(
            (name, value) -> {
              if (all.stream().noneMatch(word -> word.toString().startsWith(name))) {
                all.add(name + value);
              }
            });
    return Cli.run(all.toArray());
  }

  private static String succeed(Cli run) {
    assertThat(run.exit()).as("%s", run.err()).isZero();
    return run.out();
  }
}
