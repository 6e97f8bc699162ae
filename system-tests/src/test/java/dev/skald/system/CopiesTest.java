package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import dev.skald.model.json.Json;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.StartsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A stopped cluster's copy goes back through {@code restore}, and paths are of this machine. */
@Timeout(300)
class CopiesTest {
  private static final String CART =
      "{'customer':'ann','lines':[{'sku':'pen','quantity':1}],'walletAmount':0,'cardAmount':7,'card':'ok','address':{'country':'GB'}}";

  @TempDir Path temp;

  @Test
  void aRestoredCopyHoldsItsCallsAndNoLaterNodeOfItsOriginalCanJoinIt() throws Exception {
    Path copy = temp.resolve("copy");
    Path dir = temp.resolve("again");
    int port = RealCluster.freePorts();
    Path live = temp.resolve("live");
    Cli.succeed(
        "init", "--dir", live, "--port", port, "--shards=3", "--loops=1", "--memory=768MiB");
    try (RealCluster old = new RealCluster(live)) {
      Cli.succeed("up", "--dir", live);
      old.call("stock/pen/restock", "{'quantity':10}");
      assertThat(old.runSaga("checkout/saved", CART)).isEqualTo("completed");
      assertThat(Cli.run("restore", "--from-copy", live, "--dir", dir).err())
          .contains("A node is running");
      for (String node : List.of("n1", "n2", "n3")) {
        old.kill(node);
      }
      assertThat(new ProcessBuilder("cp", "-a", "" + live, "" + copy).start().waitFor()).isZero();
      Cli.succeed("up", "--dir", live);
      Cli.succeed("add-node", "--dir", live);
      assertThat(NodeConfig.load(live.resolve("n2/node.toml")).knownNodes()).isEqualTo(4);
      old.call("stock/pen/restock", "{'quantity':100}");
    }
    assertRefusedWithALaterFolder(copy, live);
    assertAnUnknownStartNeedsTheOperatorsWord(copy);
    Folders.delete(copy.resolve("n2"));
    Map<Path, FileTime> before = filesIn(copy);

    Cli.succeed("restore", "--from-copy", copy, "--dir", dir, "--port", port);

    assertThat(filesIn(copy)).isEqualTo(before);
    Process leftover = start(new RealCluster(live), 3);
    try (RealCluster restored = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(restored.runSaga("checkout/saved", CART)).isEqualTo("completed");
      restored.insist("PUT", "/v1/sagas/checkout/new", CART);
      while (!Cli.run("stalled", "--json", "--dir", dir).out().contains("release-calls")
          || !Files.readString(dir.resolve("n1/node.log")).contains("Turned away a peer")) {
        Thread.sleep(100);
      }
      assertThat(restored.providerSummary().path("calls").asInt()).isZero();
      assertThat(restored.state("stock/pen"))
          .isEqualTo(RealCluster.json("{'available':8,'reserved':2}"));
    } finally {
      leftover.destroyForcibly().onExit().join();
    }

    Folders.delete(copy.resolve("n3/data/log"));
    Cli refused = Cli.run("restore", "--from-copy", copy, "--dir", temp.resolve("partial"));
    assertThat(refused.err()).contains("too few sound replicas", "n2: ", "n3: ");
    assertThat(temp.resolve("partial")).isEmptyDirectory();

    Files.createDirectory(copy.resolve("n2"));
    Files.createSymbolicLink(copy.resolve("n2/data"), live.resolve("n2/data"));
    assertThat(Cli.run("restore", "--from-copy", copy, "--dir", temp.resolve("partial")).err())
        .contains("leads out of the copy");
  }

  private void assertRefusedWithALaterFolder(Path copy, Path live) throws Exception {
    Path mixed = temp.resolve("mixed");
    assertThat(new ProcessBuilder("cp", "-a", "" + copy, "" + mixed).start().waitFor()).isZero();
    Folders.delete(mixed.resolve("n1/data"));
    assertThat(new ProcessBuilder("cp", "-a", live + "/n1/data", mixed + "/n1").start().waitFor())
        .isZero();

    assertThat(Cli.run("restore", "--from-copy", mixed, "--dir", temp.resolve("partial")).err())
        .contains("not from one stop", "n2: ", "n3: ");
  }

  /** Its node ran again where no other heard of it, or its release kept no record of starts. */
  private void assertAnUnknownStartNeedsTheOperatorsWord(Path copy) throws Exception {
    Path unsure = temp.resolve("unsure");
    assertThat(new ProcessBuilder("cp", "-a", "" + copy, "" + unsure).start().waitFor()).isZero();
    Path data = unsure.resolve("n3/data");
    StartsFile starts = StartsFile.in(data);
    Object[] restore = {"restore", "--from-copy", unsure, "--dir", temp.resolve("partial")};

    Files.write(data.resolve("starts"), Json.write(starts.with(2, starts.nextOf(2))));
    assertThat(Cli.run(restore).err()).contains("the last start of n3.", "add --one-stop");
    Files.delete(data.resolve("starts"));
    assertThat(Cli.run(restore).err()).contains("the last start of n3.", "add --one-stop");

    Cli.succeed("restore", "--from-copy", unsure, "--one-stop", "--dir", temp.resolve("vouched"));
  }

  @Test
  void noOptionTakesAnAddressForAPath() {
    List<CommandLine.Model.ArgSpec> paths =
        commandsUnder(Launcher.commandLine())
            .flatMap(command -> command.getCommandSpec().args().stream())
            .filter(arg -> List.of(arg.auxiliaryTypes()).contains(Path.class))
            .toList();
    assertThat(paths).hasSizeGreaterThan(40);
    for (CommandLine.Model.ArgSpec path : paths) {
      String command = path.command().qualifiedName().replaceFirst("skald ", "");
      String option =
          path instanceof CommandLine.Model.OptionSpec named ? named.longestName() + "=" : "";

      Cli run = Cli.run((Object[]) (command + " " + option + "s3://backups/shop").split(" ", -1));

      assertThat(run.err()).as("%s %s", command, option).contains("not a path on this machine");
      assertThat(run.exit()).isEqualTo(path.command().exitCodeOnInvalidInput());
    }
  }

  private static Stream<CommandLine> commandsUnder(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(command -> Stream.concat(Stream.of(command), commandsUnder(command)));
  }

  private Process start(RealCluster cluster, int node) throws IOException {
    var command = cluster.description().path("nodes").path(node).path("command");
    return new ProcessBuilder(command.valueStream().map(word -> word.asString()).toList())
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("leftover.log").toFile())
        .start();
  }

  private static Map<Path, FileTime> filesIn(Path folder) throws IOException {
    Map<Path, FileTime> times = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getLastModifiedTime(path));
      }
    }
    return times;
  }
}
