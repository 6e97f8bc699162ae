package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The StatefulSet's settings, and the script that replaces its pods, with a stand-in kubectl. */
@Timeout(120)
class StatefulSetTest {
  private static final Path DEPLOY = Path.of("..", "deploy");

  /** It notes each check and deletion, and fails the check that FAILING names. */
  private static final String KUBECTL =
      """
      #!/bin/sh
      case "$*" in
        "--namespace shop get pods "*) printf 'skald-1 skald-2 skald-3' ;;
        "--namespace shop delete pod "*) echo "delete $5" >>"$LOG" ;;
        "--namespace shop get --raw /api/v1/namespaces/shop/pods/https:"*)
          pod=${5#*https:}
          check="${5##*:9010/proxy/health/} ${pod%%:*}"
          echo "$check" >>"$LOG"
          [ "$check" != "$FAILING" ] ;;
        *) exit 2 ;;
      esac
      """;

  @TempDir Path temp;

  @Test
  void kubernetesReplacesNoPodByItselfAndNodesFitTheirPods() throws IOException {
    assertThat(Files.readString(DEPLOY.resolve("statefulset.yaml")))
        .contains("updateStrategy: {type: OnDelete}")
        .containsPattern("SKALD_PEER_LISTEN\\s+value: 0.0.0.0:9011")
        .containsPattern(
            "CPUS\\s+valueFrom:\\s+resourceFieldRef: \\{resource: requests.cpu}\\s+"
                + "- name: SKALD_JAVA_OPTS\\s+value: -XX:ActiveProcessorCount=\\$\\(CPUS\\)");
  }

  @Test
  void eachPodIsSteadyBeforeTheNextIsAskedWhetherItCanStop() throws Exception {
    assertThat(roll("")).isZero();

    assertThat(String.join(", ", log()))
        .isEqualTo(
            "safe-to-stop skald-1, delete skald-1, steady skald-1, "
                + "safe-to-stop skald-2, delete skald-2, steady skald-2, "
                + "safe-to-stop skald-3, delete skald-3, steady skald-3");
  }

  @Test
  void aPodThatIsNeededIsNotDeleted() throws Exception {
    assertThat(roll("safe-to-stop skald-2")).isOne();

    assertThat(log()).filteredOn(line -> line.startsWith("delete")).containsOnly("delete skald-1");
  }

  @Test
  void aPodThatDoesNotComeBackEndsTheRoll() throws Exception {
    assertThat(roll("steady skald-1")).isOne();

    assertThat(log()).last().isEqualTo("steady skald-1");
  }

  private int roll(String failing) throws IOException, InterruptedException {
    Path kubectl = Files.writeString(temp.resolve("kubectl"), KUBECTL);
    assertThat(kubectl.toFile().setExecutable(true)).isTrue();
    ProcessBuilder script = new ProcessBuilder(DEPLOY.resolve("roll-pods").toString(), "shop");
    script.environment().put("PATH", temp + ":" + System.getenv("PATH"));
    script.environment().put("LOG", temp.resolve("log").toString());
    script.environment().put("FAILING", failing);
    script.environment().put("ROLL_TIMEOUT", "0");
    return script
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("out").toFile())
        .start()
        .waitFor();
  }

  private List<String> log() throws IOException {
    return Files.readAllLines(temp.resolve("log"));
  }
}
