package dev.skald.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.ClusterFile;
import dev.skald.node.backup.ApplicationCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningCodeTest {
  @TempDir Path dir;

  /** n1 runs the new build and n2 the old, which a rollback has installed again. */
  @ParameterizedTest
  @CsvSource({"2,1,new,old", "3,1,new,old", "2,3,old,new"})
  void anInstallationCountsOnlyForTheNodesThatWereGivenIt(
      int n1, int n2, String latest, String other) throws Exception {
    List<String> installed = List.of(install("old"), install("new"), install("old"));
    List<ClusterFile.Node> nodes =
        List.of(node("n1", installed.get(n1 - 1)), node("n2", installed.get(n2 - 1)));
    ClusterFile cluster = new ClusterFile(1, dir.toString(), "", "", "", false, nodes, null);

    List<List<Path>> builds =
        RunningCode.of(cluster, Set.of(runs(0, installed.get(1)), runs(1, installed.get(0))));

    assertThat(builds).hasSize(2);
    assertThat(builds.getFirst().getFirst().resolve("build")).hasContent(latest);
    assertThat(builds.getLast().getFirst().resolve("build")).hasContent(other);
  }

  private String install(String build) throws IOException {
    Path code = Files.createDirectories(dir.resolve("code"));
    Files.writeString(code.resolve("build"), build);
    return new Libraries(code.toString(), "").installIn(dir);
  }

  private ClusterFile.Node node(String name, String classpath) {
    return new ClusterFile.Node(
        name,
        URI.create("http://localhost"),
        dir.resolve(name + ".toml").toString(),
        dir.resolve(name).toString(),
        List.of("java", "-cp", classpath, "Main"));
  }

  private static RunningCode.Reported runs(int node, String classpath) throws IOException {
    long files = ApplicationCode.hashOf(ApplicationCode.installedIn(classpath));
    return new RunningCode.Reported(node, Long.toHexString(files), "");
  }
}
