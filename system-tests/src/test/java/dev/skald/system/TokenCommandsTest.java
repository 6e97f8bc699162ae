package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Overview;
import dev.skald.dist.Launcher;
import dev.skald.model.json.Json;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.security.TokenFile;
import dev.skald.node.setup.NodeSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that write token files, on a cluster that is not running. */
@Timeout(240)
class TokenCommandsTest {
  @TempDir Path temp;
  private Path dir;
  private Path first;

  @BeforeEach
  void init() {
    dir = temp.resolve("cluster");
    first = dir.resolve("n1/client.tokens");
    Cli.succeed("init", "--dir", dir, "--port", RealCluster.freePorts());
  }

  private Process spawn(String locale, String words) throws IOException {
    String command =
        "exec \"$0\" -XX:TieredStopAtLevel=1 -cp \"$1\" \"$2\" " + words + " --dir \"$3\"";
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh",
            "-c",
            command,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            System.getProperty("java.class.path"),
            Launcher.class.getName(),
            dir.toString());
    builder.environment().put("LC_ALL", locale);
    return builder.redirectErrorStream(true).start();
  }

  private static List<String> names(Path file) {
    return TokenFile.ofClients(file).credentials().stream()
        .map(credential -> credential.caller().name())
        .toList();
  }

  @Test
  void commandsThatOverlapLoseNoChange() throws Exception {
    List<Process> commands = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Cli.succeed("token", "add", "old" + i, "metrics", "--dir", dir);
    }
    for (int i = 0; i < 4; i++) {
      commands.add(spawn("C", "token revoke old" + i));
      commands.add(spawn("C", "token add new" + i + " metrics"));
    }
    for (Process command : commands) {
      assertThat(command.waitFor()).isZero();
    }

    for (String node : List.of("n1", "n2", "n3")) {
      assertThat(names(dir.resolve(node).resolve("client.tokens")))
          .containsExactlyInAnyOrder("", "new0", "new1", "new2", "new3");
    }
  }

  @Test
  void aChangedFileKeepsItsPermissionsAndItsLink() throws IOException {
    Path store = Files.move(first, temp.resolve("store.tokens"));
    Files.setPosixFilePermissions(store, PosixFilePermissions.fromString("rw-r-----"));
    Files.createSymbolicLink(first, store);

    Cli.succeed("token", "add", "shop", "metrics", "--dir", dir);

    assertThat(first).isSymbolicLink();
    assertThat(names(store)).containsExactly("", "shop");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(store)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void aFileWhoseLastTokenIsRevokedCanStillBeUsed() throws IOException {
    String leaked = "0123456789abcdef";
    Files.writeString(first, "# The shop.\n[shop] start:checkout " + leaked + "\n");

    Cli.succeed("token", "revoke", "shop", "--dir", dir);
    assertThat(TokenFile.ofClients(first).callerOf(leaked.getBytes(UTF_8))).isNull();
    Cli.succeed("token", "add", "shop", "start:checkout", "--dir", dir);

    assertThat(names(first)).contains("shop");
  }

  @Test
  void aNewNodeSharesWhatTheFirstReadsFromOutsideItsFolder() throws IOException {
    Path shared = Files.move(first, temp.resolve("shared.tokens"));
    Path admins = Files.move(dir.resolve("n1/admin.tokens"), temp.resolve("admins.tokens"));
    Files.createSymbolicLink(dir.resolve("n1/admin.tokens"), admins);

    NodeConfig.Http added = NodeConfig.load(addNode(shared.toString())).http();

    assertThat(added.clientTokens().toRealPath()).isEqualTo(shared.toRealPath());
    assertThat(added.adminTokens().toRealPath()).isEqualTo(admins.toRealPath());
    assertThat(added.maxConnections()).isEqualTo(77);
  }

  @Test
  void aNewNodeThatSharesAFileOfTheClustersFolderMovesWithIt() throws IOException {
    Files.move(first, dir.resolve("client.tokens"));
    addNode("../client.tokens");

    Path moved = Files.move(dir, temp.resolve("moved"));

    assertThat(NodeConfig.load(moved.resolve("n4/node.toml")).http().clientTokens().normalize())
        .isEqualTo(moved.resolve("client.tokens"));
  }

  @Test
  void aRepeatedAddNodeLeavesNoTokenThatWasRevokedMeanwhile() throws IOException {
    Cli.succeed("token", "add", "shop", "metrics", "--dir", dir);
    writeFourthNode(); // The command dies before cluster.json lists it.
    Cli.succeed("token", "revoke", "shop", "--dir", dir);

    Path added = writeFourthNode();

    assertThat(names(NodeConfig.load(added).http().clientTokens())).doesNotContain("shop");
  }

  @Test
  void aRenewalNamesTheNodeThatItPassesOver() throws IOException {
    Files.move(dir.resolve("n2"), temp.resolve("elsewhere"));

    Cli partial = Cli.run("renew", "--dir", dir);

    assertThat(partial.exit()).isOne();
    assertThat(partial.out()).contains("n1/node.crt", "n3/node.crt");
    assertThat(partial.err()).contains("n2: not renewed");

    Files.move(dir.resolve("n1"), temp.resolve("first"));
    Files.move(dir.resolve("n3"), temp.resolve("third"));
    assertThat(Cli.run("renew", "--dir", dir).err()).contains("n1, n2, n3: not renewed");
  }

  @Test
  void anAddedNodeHasTheFirstOnesSettingsAndTheFilesThatTheyName() throws IOException {
    Path model = dir.resolve("n1/node.toml");
    String backup =
        """
        [backup]
        to = "s3://backups/shop"
        endpoint = "http://127.0.0.1:1"
        every = "30m"
        key = "shop.key"
        credentials = "only-on-its-machine"
        [app]
        """;
    Files.writeString(
        model,
        Files.readString(model)
            .replace("[http]\n", "[http]\nidleTimeout = '3h'\n")
            .replace("[app]\n", backup));
    Files.writeString(dir.resolve("n1/shop.key"), "ab".repeat(32));

    NodeConfig added = NodeConfig.load(writeFourthNode());

    assertThat(added.http().idleTimeout()).hasHours(3);
    assertThat(added.backup().key()).hasParent(dir.resolve("n4")).hasContent("ab".repeat(32));
    assertThat(added.backup().credentials()).hasFileName("only-on-its-machine");
  }

  /** Has the first node name that file of tokens, and gives the configuration of a fourth. */
  private Path addNode(String shared) throws IOException {
    Path model = dir.resolve("n1/node.toml");
    String http = "[http]\nclientTokens = '" + shared + "'\nmaxConnections = 77\n";
    Files.writeString(model, Files.readString(model).replace("[http]\n", http));
    return writeFourthNode();
  }

  private Path writeFourthNode() throws IOException {
    List<Overview.Node> nodes = new ArrayList<>();
    for (int id = 0; id < 4; id++) {
      String node =
          "{'id':%d,'name':'n%d','zone':'','peer':'127.0.0.1:%d','http':'http://127.0.0.1:%d'}"
              .formatted(id, id + 1, 100 + id, 200 + id);
      nodes.add(Json.mapper().treeToValue(RealCluster.json(node), Overview.Node.class));
    }

    return new NodeSetup(dir, dir.resolve("n1/node.toml")).write(nodes).config();
  }

  @Test
  void anArgumentThatTheLocaleCanNotDecodeIsRefused() throws Exception {
    Process command = spawn("C", "token revoke \"$(printf 'zo\\303\\253')\"");

    assertThat(new String(command.getInputStream().readAllBytes(), UTF_8)).contains("locale");
    assertThat(command.waitFor()).isEqualTo(2);
  }
}
