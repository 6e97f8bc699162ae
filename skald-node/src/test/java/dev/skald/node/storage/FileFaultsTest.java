package dev.skald.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails real stores' and logs' file operations, in a JVM of its own that runs {@link FileFaults}.
 * It needs gcc. Give {@code -Dfaults.every=1} to fail every operation in turn, and {@code
 * -Dfaults.seed=N} for other errors and bursts.
 */
class FileFaultsTest {
  /** The status with which faults.c ends a process. */
  private static final int KILLED = 9;

  @TempDir static Path tools;
  @TempDir Path temp;

  @BeforeAll
  static void compile() throws InterruptedException {
    try {
      Process gcc =
          new ProcessBuilder(
                  "gcc",
                  "-O1",
                  "-shared",
                  "-fPIC",
                  "-o",
                  tools + "/faults.so",
                  "src/test/c/faults.c",
                  "-ldl")
              .redirectErrorStream(true)
              .start();
      String said = new String(gcc.getInputStream().readAllBytes(), UTF_8);
      assertThat(gcc.waitFor()).as(said).isZero();
    } catch (IOException notInstalled) {
      assumeTrue(false, "gcc is not installed");
    }
  }

  @Test
  void noPassingFailureLosesAnythingOrCountsAsDamage() throws Exception {
    int every = Integer.getInteger("faults.every", 150);
    run(600 / every + 3, "sweep", Integer.getInteger("faults.seed", 1), every);
  }

  @Test
  void aStoreGoesOnAfterTwoCompactionsHaveRunOutOfRoom() throws Exception {
    run(2, "full");
  }

  @Test
  void aStoreWhoseCreationFailedStillTakesASnapshot() throws Exception {
    run(2, "new");
  }

  @Test
  void norDoTwoFailedSyncsInOneErasure() throws Exception {
    run(10, "pairs", 0, Integer.getInteger("faults.pairs", 4));
  }

  /** Give {@code -Dfaults.killEvery=1} to die at each operation in turn. */
  @Test
  void norDoTwoDeathsInARow() throws Exception {
    int every = Integer.getInteger("faults.killEvery", 400);
    for (int calls = every / 2; ; calls += every) {
      Folders.delete(temp.resolve("data"));
      run(2, "fill");
      boolean killed = run(2, "die", calls) == KILLED;
      run(2, "die", calls);
      assertThat(run(2, "die", Integer.MAX_VALUE)).isZero();
      if (!killed) {
        assertThat(calls).as("the calls that were reached").isGreaterThan(200);
        return;
      }
    }
  }

  private int run(int minutes, Object... args) throws Exception {
    Path root = temp.toRealPath();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(FileFaults.class.getName(), root.toString()));
    List.of(args).forEach(arg -> command.add(arg.toString()));
    Path log = root.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    builder.environment().put("LD_PRELOAD", tools + "/faults.so");
    builder
        .environment()
        .put(
            "FAULT_ROOT",
            root.resolve(args[0].equals("pairs") ? "data/stores" : "data").toString());
    Process process = builder.start();
    try {
      boolean well =
          process.waitFor(minutes, TimeUnit.MINUTES)
              && List.of(0, KILLED).contains(process.exitValue());
      String output = Files.readString(log);
      assertThat(well).as(output.substring(Math.max(0, output.lastIndexOf("Trial ")))).isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
