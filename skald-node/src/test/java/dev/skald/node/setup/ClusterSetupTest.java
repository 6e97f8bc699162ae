package dev.skald.node.setup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.skald.core.directory.Overview;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.security.CertificateWatch;
import dev.skald.node.security.NodeName;
import dev.skald.node.security.Tls;
import dev.skald.node.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSetupTest {
  @TempDir Path dir;

  @Test
  void aNodesFolderIsWholePrivateAndMovable() throws IOException {
    Map<String, String> awkward = Map.of("a key", "\"'\\\n[http]");
    var cluster = ClusterSetup.onLoopback(3, 9000).set("loops", "2").app(awkward).write(dir);
    Path moved = Files.move(dir.resolve("n2"), dir.resolve("elsewhere"));

    NodeConfig config = NodeConfig.load(moved.resolve("node.toml"));
    assertThat(Tls.peers(config).self().number()).isEqualTo(1);
    assertThat(config.data()).isNotEmptyDirectory().startsWith(moved);
    assertThat(config.loops()).isEqualTo(2);
    assertThat(config.app()).isEqualTo(awkward);
    assertThat(TokenFile.ofAdmins(config.http().adminTokens()).first())
        .isEqualTo(cluster.adminToken())
        .isNotEqualTo(cluster.token());
    for (String secret :
        List.of("n1/node.key", "n1/client.tokens", "n1/admin.tokens", "authority/authority.key")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(secret))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aFirstWriteThatWasCutShortIsBegunAgain() throws IOException {
    // It fails after the authority and the node's keys, at the data folder.
    Path obstacle = Files.createFile(dir.resolve("obstacle"));
    ClusterSetup setup = ClusterSetup.onLoopback(1, 9000).set("data", obstacle + "/data");
    assertThatThrownBy(() -> setup.writeIfAbsent(dir)).isInstanceOf(RuntimeException.class);
    assertThat(dir.resolve("n1/node.key")).exists();

    ClusterSetup.onLoopback(1, 9000).writeIfAbsent(dir);

    assertThat(NodeConfig.load(dir.resolve("n1/node.toml")).data()).isNotEmptyDirectory();
    assertThat(obstacle).exists();
  }

  @Test
  void aFolderThatHasOnlyLostItsConfigurationKeepsItsData() throws IOException {
    ClusterSetup.onLoopback(1, 9000).writeIfAbsent(dir);
    Files.delete(dir.resolve("n1/node.toml"));

    assertThatThrownBy(() -> ClusterSetup.onLoopback(1, 9000).writeIfAbsent(dir))
        .hasMessageContaining("exists already");
    assertThat(dir.resolve("n1/data/log")).isNotEmptyDirectory();
  }

  @Test
  void aSecretThatEveryUserCanReadIsRefused() throws IOException {
    var hosts = List.of("a.example", "b.example", "c.example");
    NodeConfig config =
        NodeConfig.load(ClusterSetup.onHosts(hosts, 9000).write(dir).nodes().getFirst().config());
    Map<String, Runnable> users = new LinkedHashMap<>();
    users.put("n1/admin.tokens", () -> TokenFile.ofClients(config.http().adminTokens()));
    users.put("n1/node.key", () -> Tls.peers(config));
    users.put("n1/../n1/node.key", () -> Tls.clients(config.http().tls()));
    users.put("authority/authority.key", () -> ClusterSetup.renewCertificates(dir, List.of("n1")));
    // Whether others can get as far as the temporary folder is up to the machine.
    for (Path above = dir.toRealPath().getParent(); above != null; above = above.getParent()) {
      assumeThat(Files.getPosixFilePermissions(above)).contains(PosixFilePermission.OTHERS_EXECUTE);
    }
    chmod(dir, "rwxr-xr-x");

    for (var user : users.entrySet()) {
      Path secret = dir.resolve(user.getKey());
      chmod(secret, "rw-r--r--");
      chmod(secret.getParent(), "rwxr-xr-x");
      assertThatThrownBy(user.getValue()::run).hasMessageContaining("chmod o-r");

      chmod(secret.getParent(), "rwx------");
      user.getValue().run();

      chmod(secret, "rw-r-----");
      chmod(secret.getParent(), "rwxr-xr-x");
      user.getValue().run();
    }
  }

  private static void chmod(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  @Test
  void otherHostsGetHttps() {
    var hosts = List.of("a.example", "192.0.2.7", "[2001:db8::1]");
    for (var node : ClusterSetup.onHosts(hosts, 9000).write(dir).nodes()) {
      assertThat(node.http()).hasScheme("https");
      assertThat(NodeConfig.load(node.config()).http().tls()).isNotNull();
    }
  }

  @Test
  void mistakesWriteNothingAndAClusterIsNeverOverwritten() {
    assertThatThrownBy(() -> ClusterSetup.onLoopback(2, 9000)).hasMessageContaining("three");
    assertThatThrownBy(() -> ClusterSetup.onLoopback(3, 65_530)).hasMessageContaining("no room");
    assertThatThrownBy(() -> ClusterSetup.onLoopback(1, 9000).set("memory", "lots").write(dir))
        .hasMessageContaining("memory must be");
    assertThat(dir).isEmptyDirectory();
    ClusterSetup.onLoopback(1, 9000).write(dir);
    assertThatThrownBy(() -> ClusterSetup.onLoopback(1, 9000).write(dir))
        .hasMessageContaining("exists already");
  }

  @Test
  void renewalGivesNewKeysUnderTheSameAuthority() {
    Path file = ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getLast().config();
    NodeConfig config = NodeConfig.load(file);
    var before = Tls.certificate(config.peer().identity().certificate());

    assertThat(ClusterSetup.renewCertificates(dir, List.of("n1", "n2", "n3"))).hasSize(6);
    assertThat(Tls.certificate(config.peer().identity().certificate()).getPublicKey())
        .isNotEqualTo(before.getPublicKey());
    assertThat(Tls.peers(config).self().name()).isEqualTo("n3");
  }

  @Test
  void anotherClustersAuthorityChangesNothing(@TempDir Path other) throws IOException {
    Path file = ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config();
    ClusterSetup.onLoopback(3, 9000).write(other);
    String certificate = Files.readString(dir.resolve("n1/node.crt"));

    for (String name : List.of("authority/authority.key", "authority/authority.crt")) {
      Files.writeString(dir.resolve(name), Files.readString(other.resolve(name)));

      assertThatThrownBy(() -> ClusterSetup.renewCertificates(dir, List.of("n1")))
          .hasMessageContaining("another");
      assertThatThrownBy(() -> new NodeSetup(dir, file)).hasMessageContaining("another");
    }
    assertThat(dir.resolve("n1/node.crt")).hasContent(certificate);
  }

  @Test
  void anAddedNodeGetsItsPeersPresentAddresses() throws IOException {
    ClusterSetup.onLoopback(3, 9000).write(dir);
    Path moved = ClusterSetup.configFile(dir, 1);
    Files.writeString(moved, Files.readString(moved).replace(":9021", ":9025"));
    List<Overview.Node> listed = new ArrayList<>();
    for (int id = 0; id < 4; id++) {
      String address = "127.0.0.1:90" + (id + 1);
      listed.add(
          Overview.Node.joining(
              id, "n" + (id + 1), address + "1", "http://" + address + "0", "m", "", "", false));
    }

    Path added = new NodeSetup(dir, ClusterSetup.configFile(dir, 0)).write(listed).config();

    assertThat(NodeConfig.load(added).nodes())
        .extracting(member -> member.peer().port())
        .containsExactly(9011, 9025, 9031, 9041);
  }

  @Test
  void aRenewalNeverCutsTheCertificateThatANodeIsReading() throws IOException {
    Path file = ClusterSetup.onLoopback(1, 9000).write(dir).nodes().getFirst().config();
    Path certificate = NodeConfig.load(file).peer().identity().certificate();
    byte[] old = Files.readAllBytes(certificate);

    try (var reading = Files.newInputStream(certificate)) {
      ClusterSetup.renewCertificates(dir, List.of("n1"));

      assertThat(reading.readAllBytes()).isEqualTo(old);
    }
  }

  @Test
  void aRenewalThatStopsBeforeItsCertificateIsWrittenLeavesAWorkingPair() throws IOException {
    NodeConfig config =
        NodeConfig.load(ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config());
    Path key = config.peer().identity().key();
    Authority authority = Authority.load(dir.resolve(ClusterSetup.AUTHORITY));
    var unwritable = new NodeConfig.Identity(dir.resolve("missing/node.crt"), key);

    assertThatThrownBy(() -> authority.issue(NodeName.of(config), "a.example", unwritable))
        .isInstanceOf(IOException.class);
    assertThat(Tls.peers(config).self().name()).isEqualTo("n1");

    ClusterSetup.renewCertificates(dir, List.of("n1"));
    assertThat(key).content().containsOnlyOnce("BEGIN");
    Files.writeString(key, Files.readString(dir.resolve("n2/node.key")) + Files.readString(key));
    assertThat(Tls.peers(config).self().name()).isEqualTo("n1");
  }

  @Test
  void theKeyOfAnotherCertificateIsRefused() throws IOException {
    NodeConfig config =
        NodeConfig.load(ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config());
    Files.writeString(dir.resolve("n1/node.key"), Files.readString(dir.resolve("n2/node.key")));

    assertThatThrownBy(() -> Tls.peers(config)).hasMessageContaining("another certificate");
    assertThatThrownBy(() -> Tls.clients(config.peer().identity()))
        .hasMessageContaining("another certificate");
  }

  @Test
  void aCertificateThatAnotherAuthorityHasSignedIsRefused(@TempDir Path other) throws IOException {
    NodeConfig config =
        NodeConfig.load(ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config());
    ClusterSetup.onLoopback(3, 9000).write(other);
    Files.writeString(
        config.peer().authority(), Files.readString(other.resolve("n1/authority.crt")));

    assertThatThrownBy(() -> Tls.peers(config))
        .hasMessageContaining("Can't use the certificate")
        .hasMessageContaining("Signature");
  }

  @Test
  void everyCertificateInUseIsWatchedAndNoOther() throws IOException {
    Path file = ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config();
    String https =
        Files.readString(file)
            .replace("http://", "https://")
            .replace(
                "[http]",
                "[http]\ntls = true\ncertificate = '../n2/node.crt'\nkey = '../n2/node.key'");
    CertificateWatch watch = new CertificateWatch(NodeConfig.parse(https, file), true);

    assertThat(watch.warnings(Instant.now())).isEmpty();
    assertThat(String.join("\n", watch.warnings(Instant.now().plus(Duration.ofDays(30 * 365)))))
        .contains("n1/node.crt", "authority.crt", "n2/node.crt");
    assertThat(new CertificateWatch(NodeConfig.load(file), false).firstEnd()).isEmpty();
  }

  @Test
  void aNodeRefusesAnEditedShardCountOrAnothersName() throws IOException {
    Path file = ClusterSetup.onLoopback(3, 9000).write(dir).nodes().getFirst().config();
    String text = Files.readString(file);
    for (String edited :
        List.of(
            text.replaceFirst("shards = \\d+", "shards = 24"),
            text.replace("node = \"n1\"", "node = \"n2\""))) {
      assertThatThrownBy(() -> Tls.checkPeerCertificate(NodeConfig.parse(edited, file)))
          .hasMessageContaining("but the configuration describes");
    }
  }

  @Test
  void tokensAreReplacedByEditingTheirFileAndABadEditChangesNothing() throws IOException {
    String old = "0123456789abcdef-old";
    String fresh = "0123456789abcdef-new";
    Path file = Files.writeString(dir.resolve("tokens"), old);
    TokenFile tokens = TokenFile.ofClients(file);
    Map<String, List<String>> edits = new LinkedHashMap<>();
    edits.put("\uFEFF# both\r\n" + old + "\r\n\r\n " + fresh + " \r\n", List.of(old, fresh));
    edits.put(fresh, List.of(fresh));
    edits.put("", List.of(fresh));
    edits.put(old + "\nshort", List.of(fresh));
    for (var edit : edits.entrySet()) {
      Files.writeString(file, edit.getKey());
      tokens.reload();
      assertThat(List.of(old, fresh, "short", ""))
          .filteredOn(token -> tokens.callerOf(token.getBytes(US_ASCII)) != null)
          .isEqualTo(edit.getValue());
    }
    assertThatThrownBy(() -> TokenFile.ofClients(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("short");
  }

  @Test
  void aDeletedTokenIsRevokedEvenIfTheFileIsLeftWrong() throws IOException {
    String leaked = "0123456789abcdef-leaked";
    String kept = "0123456789abcdef-kept";
    Path file = dir.resolve("tokens");
    IdentityHashMap<byte[], List<String>> edits = new IdentityHashMap<>();
    edits.put(new byte[0], List.of());
    edits.put(("# " + leaked + "\n" + kept + "\nshort").getBytes(US_ASCII), List.of(kept));
    edits.put((kept + "\r\n").getBytes(UTF_16), List.of(kept));
    for (var edit : edits.entrySet()) {
      TokenFile tokens = TokenFile.ofClients(Files.writeString(file, leaked + "\n" + kept));
      Files.write(file, edit.getKey());
      tokens.reload();
      tokens.reload();
      assertThat(List.of(leaked, kept))
          .filteredOn(token -> tokens.callerOf(token.getBytes(US_ASCII)) != null)
          .isEqualTo(edit.getValue());
    }
  }
}
