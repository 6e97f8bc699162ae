package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  @Test
  void onlyThePathsInsideAMovedFolderFollowIt(@TempDir Path temp) throws IOException {
    Path from = Files.createDirectory(temp.toRealPath().resolve("from"));
    Path to = from.resolveSibling("to");
    String outside = "/mnt" + from + "/data";
    List<String> command = List.of("-XX:AOTCache=" + from + "/a", from + "/b:" + from + "/c");
    ClusterFile.Node node =
        new ClusterFile.Node(
            "n1",
            URI.create("http://127.0.0.1:1"),
            from + "/n1/node.toml",
            outside,
            command,
            false);
    new ClusterFile(1, from.toString(), "t", "a", from + "/ca", false, List.of(node), null).write();

    ClusterFile.Node moved = ClusterFile.read(Files.move(from, to)).nodes().getFirst();

    assertThat(ClusterFile.in(to)).content().doesNotContain("\"router\"");
    assertThat(moved.dataDir()).isEqualTo(outside);
    assertThat(moved.config()).isEqualTo(to + "/n1/node.toml");
    assertThat(moved.command())
        .containsExactly("-XX:AOTCache=" + to + "/a", to + "/b:" + to + "/c");
  }

  @Test
  void aNodeThatWasAddedInTheMiddleOfAnUpgradeIsNotTakenForTheOldest() {
    List<ClusterFile.Node> nodes = List.of(on("n1", 10), on("n2", 9), on("n3", 9), on("n4", 10));

    assertThat(new ClusterFile(1, "/c", "t", "a", "/c/ca", false, nodes, null).byBuild())
        .extracting(ClusterFile.Node::name)
        .containsExactly("n2", "n3", "n1", "n4");
  }

  private static ClusterFile.Node on(String name, int build) {
    List<String> command = List.of("java", "-cp", "/c/lib/" + build + "/skald/*", "Main");
    return new ClusterFile.Node(name, URI.create("http://127.0.0.1:1"), "", "", command, false);
  }
}
