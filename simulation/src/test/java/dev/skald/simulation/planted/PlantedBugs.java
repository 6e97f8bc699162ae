package dev.skald.simulation.planted;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import dev.skald.simulation.Simulate;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows that each planted bug is caught, by a test or a seed that passes without it. Each runs in a
 * JVM of its own, with the patched classes ahead of the real ones. {@code simulation/plant-bugs}
 * runs this.
 */
class PlantedBugs {
  private static final List<Path> TEST_CLASSES =
      Stream.of("skald-model", "skald-core", "skald-testkit", "simulation")
          .map(module -> Bug.ROOT.resolve(module).resolve("target/test-classes"))
          .toList();
  private static final String CLASS_PATH =
      System.getProperty("java.class.path")
          + TEST_CLASSES.stream().map(folder -> ":" + folder).collect(joining());
  private static final Pattern FAILED_SEED = Pattern.compile("(?m)^Seed (\\d+): ([A-Z_]+):");
  private static final long HEAP_BYTES = 2L << 30;

  /** Only ends a JVM that hangs. */
  private static final long PATIENCE_MINUTES = 20;

  private record Outcome(int status, String output) {}

  @TempDir Path work;
  private final Set<String> failedTests = new ConcurrentSkipListSet<>();
  private final Set<String> failedSeeds = new ConcurrentSkipListSet<>();

  @Test
  void eachIsCaughtByWhatPassesWithoutIt() throws Exception {
    String names = System.getProperty("bugs", "");
    List<Bug> bugs =
        names.isEmpty() ? Bug.all() : Stream.of(names.split(" ")).map(Bug::new).toList();
    List<String> failures =
        sideBySide(bugs.stream().<Callable<Object>>map(bug -> () -> report(bug)).toList());
    failures.addAll(sideBySide(controls()));
    assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
  }

  private String report(Bug bug) {
    long start = System.nanoTime();
    String catcher = "FAILED";
    try {
      catcher = plant(bug);
      return catcher;
    } catch (Exception | AssertionError e) {
      throw new AssertionError(bug.name() + ": " + e.getMessage(), e);
    } finally {
      System.out.printf(
          "%-36s %4.0f s  %s%n", bug.name(), (System.nanoTime() - start) / 1e9, catcher);
    }
  }

  /** Says what caught it. */
  private String plant(Bug bug) throws IOException, InterruptedException {
    Path patched = Files.createDirectory(work.resolve(bug.name()));
    bug.compileInto(patched, CLASS_PATH);
    String classPath = patched + ":" + CLASS_PATH;
    Optional<String> test = bug.test();
    return test.isPresent() ? catchByTest(classPath, test.get()) : catchBySeeds(classPath);
  }

  private String catchByTest(String classPath, String test)
      throws IOException, InterruptedException {
    String qualified = qualify(test);
    String output = java(classPath, NamedTests.class, List.of(qualified)).output();
    assertThat(output)
        .withFailMessage("%s does not catch it%n%s", test, output)
        .contains(NamedTests.FAILED);
    failedTests.add(qualified);
    return test;
  }

  /** Any change to the core changes what each seed draws, so no seed is named. */
  private String catchBySeeds(String classPath) throws IOException, InterruptedException {
    List<String> arguments = List.of("--threads=1", "--seeds=" + Long.getLong("seeds", 2000));
    String output = java(classPath, Simulate.class, arguments).output();
    Matcher failure = FAILED_SEED.matcher(output);
    assertThat(failure.find()).withFailMessage("No seed catches it%n%s", output).isTrue();
    failedSeeds.add(failure.group(1));
    return "seed " + failure.group(1) + ", " + failure.group(2);
  }

  /** Runs what has failed on the real classes, since it may have failed for another reason. */
  private List<Callable<Object>> controls() {
    List<Callable<Object>> runs = new ArrayList<>();
    failedTests.stream()
        .collect(Collectors.groupingBy(test -> test.substring(0, test.indexOf('#'))))
        .values()
        .forEach(tests -> runs.add(() -> passes(NamedTests.class, tests)));
    failedSeeds.forEach(
        seed -> runs.add(() -> passes(Simulate.class, List.of("--seeds=1", "--first=" + seed))));
    return runs;
  }

  private Outcome passes(Class<?> program, List<String> arguments)
      throws IOException, InterruptedException {
    Outcome outcome = java(CLASS_PATH, program, arguments);
    assertThat(outcome.status())
        .withFailMessage("%s fails with no bug planted%n%s", arguments, outcome.output())
        .isZero();
    return outcome;
  }

  /** Adds the package to {@code Class#method}. */
  private static String qualify(String test) throws IOException {
    String[] parts = test.split("#", 2);
    List<String> found = new ArrayList<>();
    for (Path folder : TEST_CLASSES) {
      try (Stream<Path> files = Files.walk(folder)) {
        files
            .filter(file -> file.endsWith(parts[0] + ".class"))
            .forEach(file -> found.add(folder.relativize(file).getParent().toString()));
      }
    }
    assertThat(found).as("Packages that have a %s", parts[0]).hasSize(1);
    return found.getFirst().replace('/', '.') + "." + test;
  }

  private Outcome java(String classPath, Class<?> program, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Most runs are over before the optimizing compiler would pay.
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx" + HEAP_BYTES));
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-ea", "-cp", classPath));
    command.add(program.getName());
    command.addAll(arguments);
    Path log = Files.createTempFile(work, "java", ".log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES))
          .withFailMessage("%s never ends", arguments)
          .isTrue();
      return new Outcome(process.exitValue(), Files.readString(log));
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs them all, and says why those that failed did. */
  private static List<String> sideBySide(List<Callable<Object>> jobs) throws InterruptedException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int atOnce =
        Math.clamp(
            system.getTotalMemorySize() / 2 / HEAP_BYTES, 1, system.getAvailableProcessors());
    try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
      return pool.invokeAll(jobs).stream()
          .filter(job -> job.state() == Future.State.FAILED)
          .map(job -> job.exceptionNow().toString())
          .collect(Collectors.toCollection(ArrayList::new));
    }
  }
}
