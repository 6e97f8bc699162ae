package dev.skald.node.thread;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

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

  @Test
  void aPromptThreadHasAShortSliceThatItDoesNotPassOn() throws Exception {
    int[] kernel =
        Arrays.stream(System.getProperty("os.version").split("\\D", -1))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    assumeTrue(Arrays.compare(kernel, new int[] {6, 12}) >= 0 && Files.exists(SCHEDULING));
    String usual = slice();
    assumeTrue(!usual.isEmpty());
    String slices =
        onNewThread(
            () -> {
              Priorities.wakeThisThreadPromptly();
              return slice() + " " + onNewThread(PrioritiesTest::slice);
            });
    assertThat(slices).isEqualTo("100000 " + usual);
  }

  private static String slice() throws IOException {
    return Files.readAllLines(SCHEDULING).stream()
        .filter(line -> line.startsWith("se.slice"))
        .map(line -> line.replaceAll("\\D", ""))
        .findFirst()
        .orElse("");
  }

  private static String onNewThread(Callable<String> work) throws Exception {
    FutureTask<String> task = new FutureTask<>(work);
    new Thread(task).start();
    return task.get();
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
