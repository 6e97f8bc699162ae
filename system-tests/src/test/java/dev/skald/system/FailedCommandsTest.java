package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command that fails says so, and leaves nothing behind that the next would suffer from. */
@Timeout(600)
class FailedCommandsTest {
  private static final Redirect FULL_DISK = Redirect.to(new File("/dev/full"));

  @TempDir Path temp;

  /** Runs the command as a process, whose output nobody reads. */
  private static Cli runTo(Redirect output, Object... args) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
    command.add(Launcher.class.getName());
    Stream.of(args).map(String::valueOf).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectOutput(output).start();
    process.getInputStream().close();
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Cli(process.waitFor(), "", err);
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private Path init(String... options) {
    Path dir = temp.resolve("cluster");
    Cli.succeed(
        Stream.concat(
                Stream.of("init", "--dir", dir, "--port", RealCluster.freePorts()),
                Stream.of(options))
            .toArray());
    return dir;
  }

  @Test
  void aTokenThatCannotBePrintedIsNotAdded() throws Exception {
    Path dir = init("--nodes=1");
    Cli.succeed("token", "add", "shop", "metrics", "--dir", dir);
    String before = Files.readString(dir.resolve("n1/client.tokens"));

    assertThat(runTo(FULL_DISK, "token", "add", "shop", "inspect", "--dir", dir).exit()).isOne();

    assertThat(dir.resolve("n1/client.tokens")).hasContent(before);
    assertThat(runTo(FULL_DISK, "token", "list", "--dir", dir).exit()).isOne();
  }

  @Test
  void anAnswerThatCannotBePrintedIsNoSuccessUnlessItsReaderHasLeft() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      Path dir = cluster.dir();
      assertThat(runTo(FULL_DISK, "stalled", "--json", "--dir", dir).exit()).isEqualTo(3);
      assertThat(runTo(Redirect.PIPE, "stalled", "--json", "--dir", dir).exit()).isZero();

      Object[] deposit = {"call", "wallet/w", "deposit", "{\"amount\": 7}", "--dir", dir};
      Cli lost = runTo(FULL_DISK, deposit);

      assertThat(lost.exit()).as(lost.err()).isEqualTo(3);
      String key = lost.err().substring(lost.err().indexOf("--idempotency-key=")).strip();
      Cli.succeed(Stream.concat(Stream.of(deposit), Stream.of(key)).toArray());
      assertThat(Cli.succeed("get", "wallet/w", "--json", "--dir", dir).out())
          .contains("\"balance\":7");
    }
  }

  @Test
  void aStrayOrDamagedListDoesNotFailLaterBackups() throws Exception {
    Path backups = temp.resolve("backups");
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
      Path damaged = Files.writeString(filesIn(backups.resolve("backups")).getFirst(), "{");
      Path stray = Files.writeString(backups.resolve("backups/notes.json"), "{\"owner\": 1}");

      assertThat(Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups).err())
          .contains(damaged.toString(), stray.toString());

      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups, "--keep=1");
      assertThat(filesIn(backups.resolve("backups"))).hasSize(2).contains(stray);
    }
  }

  @Test
  void aBackupFreesWhatNoListNamesEvenIfItFails() throws Exception {
    Path backups = temp.resolve("backups");
    try (RealCluster cluster = RealCluster.up(temp.resolve("live"), "--nodes=1")) {
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
      List<Path> needed = filesIn(backups.resolve("files"));
      Files.writeString(backups.resolve("files/" + "a".repeat(64)), "of a deleted backup");
      Path file = cluster.dir().resolve("cluster.json");
      String token = cluster.description().path("adminToken").asString();
      Files.writeString(file, Files.readString(file).replace(token, "0".repeat(token.length())));

      assertThat(Cli.run("backup", "--dir", cluster.dir(), "--to", backups).exit()).isOne();

      assertThat(filesIn(backups.resolve("files"))).containsExactlyInAnyOrderElementsOf(needed);
    }
  }

  @Test
  void anUpgradeThatNoNodeHasKeptLeavesNoCode() throws Exception {
    Path dir = init("--hosts=127.0.0.1,127.0.0.2,127.0.0.3", "--provider=https://127.0.0.1:1");

    assertThat(Cli.run("upgrade", "--dir", dir).err()).contains("No node can be reached");
    assertThat(Cli.run("upgrade", "--dir", dir, "--classpath", temp).err())
        .contains("can't be inside");

    assertThat(filesIn(dir.resolve("lib"))).containsExactly(dir.resolve("lib/1"));
  }
}
