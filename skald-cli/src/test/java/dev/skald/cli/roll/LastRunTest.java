package dev.skald.cli.roll;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.ClusterFile;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastRunTest {
  @TempDir Path dir;
  private ClusterFile cluster;

  @BeforeEach
  void runTheFirstBuild() throws IOException {
    List<String> command = List.of("java", "-cp", install(), "Bank");
    List<ClusterFile.Node> nodes = List.of(node("n1", command), node("n2", command));
    cluster = new ClusterFile(1, dir.toString(), "", "", "", false, nodes, null);
  }

  private ClusterFile.Node node(String name, List<String> command) throws IOException {
    Path data = Files.createDirectory(dir.resolve(name));
    Files.writeString(data.resolve("log"), "");
    String config = dir.resolve(name + ".json").toString();
    return new ClusterFile.Node(
        name, URI.create("http://127.0.0.1:1"), config, data.toString(), command, null);
  }

  private String install() throws IOException {
    return new Libraries(null, "").installIn(dir);
  }

  private void upgrade() throws IOException {
    String installed = install();
    LastRun.noteIn(installed, cluster);
    cluster = cluster.withClasspath(installed);
  }

  private int lastRun() throws IOException {
    return Libraries.numberOf(JavaCommand.classpathOf(LastRun.nodeOf(cluster).command()));
  }

  @Test
  void buildsThatNeverStartedDoNotCount() throws IOException {
    assertThat(lastRun()).isEqualTo(1);
    upgrade();
    assertThat(lastRun()).isEqualTo(1);
    upgrade();
    assertThat(lastRun()).isEqualTo(1);
  }

  @Test
  void aWriteOnAnyNodeCountsEvenIfItsClockWentBack() throws IOException {
    upgrade();
    Files.setLastModifiedTime(dir.resolve("n2/log"), FileTime.fromMillis(1000));
    assertThat(lastRun()).isEqualTo(2);
    upgrade();
    assertThat(lastRun()).isEqualTo(2);
  }

  @Test
  void theInstalledBuildStandsInForOneThatWasDeleted() throws IOException {
    upgrade();
    Folders.delete(dir.resolve("lib/1"));
    assertThat(lastRun()).isEqualTo(2);
  }
}
