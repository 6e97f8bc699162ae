package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.node.storage.rocks.NativeThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  @Test
  void onlyTheOptimisingCompilerLosesPriority() throws IOException {
    assumeTrue(nicenessOf("VM Thread") == 0);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classpath = System.getProperty("java.class.path");
    Process child =
        new ProcessBuilder(
                java,
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-cp",
                classpath,
                Child.class.getName())
            .start();
    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8)).isEqualTo("0 8");
  }

  /** The 19th field, of which the name is the second. */
  private static int nicenessOf(String name) throws IOException {
    int thread = NativeThreads.named(name).getFirst();
    String stat = Files.readString(Path.of("/proc/self/task/" + thread + "/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  static final class Child {
    private Child() {}

    public static void main(String[] args) throws IOException {
      Priorities.lowerC2();
      System.out.print(nicenessOf("C1 ") + " " + nicenessOf("C2 "));
    }
  }
}
