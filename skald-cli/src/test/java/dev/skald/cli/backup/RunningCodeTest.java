package dev.skald.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.ClusterFile;
import dev.skald.model.wire.Bytes;
import dev.skald.node.backup.ApplicationCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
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

  @ParameterizedTest
  @CsvSource({"ancient,true", "older,false"})
  void aNodeThatAwaitsItsUpgradeRunsTheOnlyEarlierBuildWithItsManifest(String first, boolean found)
      throws Exception {
    install(first);
    String old = install("old");

    assertThat(codeOfNodeGiven(install("new")))
        .isEqualTo(found ? List.of(ApplicationCode.installedIn(old)) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"upgrade,2,false", "abandoned-upgrade,2,false", "upgrade,3,true", "restart,0,true"})
  void aBuildWhoseDeployDidNotEndIsInDoubtIfAnEarlierHasItsManifest(
      String unfinished, int build, boolean found) throws Exception {
    install("old");
    String given = install("other bodies");
    Files.writeString(
        Files.createDirectory(dir.resolve("run")).resolve(unfinished + ".json"),
        "{\"build\":%d,\"done\":[],\"begun\":[\"n1\"]}".formatted(build));

    assertThat(codeOfNodeGiven(given))
        .isEqualTo(found ? List.of(ApplicationCode.installedIn(given)) : List.of());
  }

  /**
   * A script stands for the JVM, and gives the first letter of its build as the manifest. The node
   * reports an o.
   */
  private List<List<Path>> codeOfNodeGiven(String classpath) throws Exception {
    String script =
        """
        while [ "$2" != -cp ]; do shift; done
        head -c 1 "${3%%:*}/build" > "${1#*=}"
        """;
    List<String> command = List.of("sh", "-c", script, "-cp", classpath, "Main");
    ClusterFile.Node node =
        new ClusterFile.Node(
            "n1",
            URI.create("http://localhost"),
            dir.resolve("n1.toml").toString(),
            "",
            command,
            false);
    ClusterFile cluster =
        new ClusterFile(1, dir.toString(), "", "", "", false, List.of(node), null);
    String manifest = HexFormat.of().toHexDigits(Bytes.hash(new byte[] {'o'}, 0, 1));
    return RunningCode.of(cluster, Set.of(new RunningCode.Reported(0, "", manifest)));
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
        List.of("java", "-cp", classpath, "Main"),
        false);
  }

  private static RunningCode.Reported runs(int node, String classpath) throws IOException {
    long files = ApplicationCode.hashOf(ApplicationCode.installedIn(classpath));
    return new RunningCode.Reported(node, Long.toHexString(files), "");
  }
}
