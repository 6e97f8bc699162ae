package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A backup holds the code and the data that the cluster really had, and replaces no better one. */
@Timeout(300)
class BackupSourcesTest {
  @TempDir Path temp;

  @Test
  void aBuildWhoseDeployWasGivenUpIsNeitherSavedNorResumed() throws Exception {
    Path backups = temp.resolve("backups");
    try (RealCluster cluster = bank()) {
      Path dir = cluster.dir();
      assertThat(
              Cli.run("upgrade", "--dir", dir, "--classpath", code("abandoned"), "--", "false")
                  .err())
          .contains("The command for n1 failed");

      Cli.succeed("backup", "--dir", dir, "--to", backups);
      Cli.succeed("restore", "--from", backups, "--dir", temp.resolve("restored"));
      assertThat(temp.resolve("restored/lib/1/000-code/build.txt")).hasContent("running");

      assertThat(Cli.run("upgrade", "--dir", dir, "--classpath", temp.resolve("absent")).exit())
          .isNotZero();
      assertThat(Cli.run("upgrade", "--dir", dir, "--resume").err())
          .contains("no unfinished upgrade");

      Files.writeString(dir.resolve("lib/1/000-code/build.txt"), "replaced");
      assertThat(Cli.succeed("backup", "--dir", dir, "--to", backups).err())
          .contains("holds no code");
      assertThat(Cli.run("restore", "--from", backups, "--dir", temp.resolve("bare")).err())
          .contains("give it with --classpath");
    }
  }

  @Test
  void aCopyIsRestoredFromTheFolderThatItsNodeUsed() throws Exception {
    try (RealCluster cluster = bank()) {
      Path dir = cluster.dir();
      Cli.succeed("down", "--dir", dir);
      copy(dir.resolve("n1/data"), dir.resolve("n1/volume"));
      setData(dir, dir.toRealPath().resolve("n1/volume").toString());
      Cli.succeed("up", "--dir", dir);
      cluster.call("account/ann/open", "{'owner':'ann'}");
      cluster.call("account/ann/deposit", "{'amount':5}");
    }
    Path copy = copy(temp.resolve("bank"), temp.resolve("copy"));
    Path dir = temp.resolve("restored");

    Cli.succeed("restore", "--from-copy", copy, "--dir", dir, "--port", RealCluster.freePorts());

    try (RealCluster restored = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(restored.state("account/ann").path("balance").asInt()).isEqualTo(5);
    }
    Object[] again = {"restore", "--from-copy", copy, "--dir", temp.resolve("refused")};
    setData(copy, temp.resolve("elsewhere").toString());
    assertThat(Cli.run(again).err()).contains("outside the copy");
    setData(copy, "data");
    assertThat(Cli.run(again).err()).contains("has later data of n1");
  }

  @Test
  void aClusterThatBeganAgainDoesNotReplaceItsOldBackups() throws Exception {
    Path dir = temp.resolve("live");
    Path backups = temp.resolve("backups");
    Cli.succeed(
        "init",
        "--dir",
        dir,
        "--nodes=1",
        "--loops=1",
        "--memory=768MiB",
        "--port",
        RealCluster.freePorts());
    Path unused = copy(dir.resolve("n1/data"), temp.resolve("unused"));
    try (RealCluster cluster = new RealCluster(dir)) {
      Object[] job = {"backup", "--dir", cluster.dir(), "--to", backups, "--keep=1"};
      Cli.succeed("up", "--dir", dir);
      while (format(cluster) < Format.newest()) {
        Thread.sleep(100);
      }
      Cli.succeed(job);
      var saved = Folders.names(backups.resolve("backups"));
      Cli.succeed("down", "--dir", dir);
      Folders.delete(dir.resolve("n1/data"));
      Files.move(unused, dir.resolve("n1/data"));
      Cli.succeed("up", "--dir", dir);

      assertThat(Cli.run(job).err()).contains("founded again");
      Cli.succeed("backup", "--dir", dir, "--to", temp.resolve("other"));
      assertThat(Cli.run(job).err()).as("with as many cuts").contains("founded again");
      assertThat(Folders.names(backups.resolve("backups"))).isEqualTo(saved);
    }
  }

  @Test
  void aRestoreThatFailsLeavesWhatAnotherHasMadeMeanwhile() throws Exception {
    Path backups = temp.resolve("backups");
    Path list = Files.createDirectories(backups.resolve("backups")).resolve("slow.json");
    assertThat(new ProcessBuilder("mkfifo", list.toString()).start().waitFor()).isZero();
    Path dir = Files.createDirectory(temp.resolve("restored"));
    CompletableFuture<Cli> slow =
        CompletableFuture.supplyAsync(
            () -> Cli.run("restore", "--from", backups, "--dir", dir),
            task -> Thread.ofPlatform().start(task));

    try (OutputStream pipe = Files.newOutputStream(list)) { // It opens once the restore reads.
      Files.writeString(dir.resolve("cluster.json"), "another's");
      pipe.write('?');
    }

    assertThat(slow.join().err()).contains("damaged");
    assertThat(dir.resolve("cluster.json")).exists();
  }

  private RealCluster bank() throws Exception {
    return RealCluster.up(
        temp.resolve("bank"),
        "--nodes=1",
        "--main=dev.skald.bank.Bank",
        "--classpath=" + code("running"),
        "--app=clearing=http://127.0.0.1:" + RealCluster.freePorts());
  }

  /** Builds that no manifest tells apart. */
  private Path code(String build) throws Exception {
    Path home = Files.createDirectory(temp.resolve(build));
    Path code = Files.move(BankBuild.original().compileIn(home), home.resolve("code"));
    Files.writeString(code.resolve("build.txt"), build);
    return code;
  }

  private static int format(RealCluster cluster) throws Exception {
    JsonNode file = cluster.description();
    URI builds = URI.create(file.at("/nodes/0/http").asString() + "/v1/admin/builds");
    String token = "Bearer " + file.path("adminToken").asString();
    return cluster
        .send(HttpRequest.newBuilder(builds).header("Authorization", token))
        .body()
        .path("format")
        .asInt(0);
  }

  private static void setData(Path cluster, String data) throws IOException {
    Path file = cluster.resolve("n1/node.toml");
    Files.writeString(
        file, "data = '" + data + "'\n" + Files.readString(file).replaceAll("(?m)^data *=.*", ""));
  }

  private static Path copy(Path from, Path to) throws Exception {
    assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor())
        .isZero();
    return to;
  }
}
