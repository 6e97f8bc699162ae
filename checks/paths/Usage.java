import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The time so far, and the CPU that has been used, all in microseconds.
 *
 * @param compilers that of the JVMs' compilers, which is left out of the nodes' and the driver's
 */
record Usage(double time, double nodes, double driver, double compilers) {
  private static final double MICROS_PER_TICK = 10_000;

  static Usage now(List<String> pids) throws IOException {
    double compilers = compiling("self");
    double driver = whole("self") - compilers;
    double nodes = 0;
    for (String pid : pids) {
      double compiling = compiling(pid);
      nodes += whole(pid) - compiling;
      compilers += compiling;
    }
    return new Usage(System.nanoTime() / 1e3, nodes, driver, compilers);
  }

  /** Waits until the compilers have used under a third of a core for a second, or for 15 s. */
  static Usage onceWarm(List<String> pids) throws IOException, InterruptedException {
    Usage last = now(pids);
    for (int second = 0; second < 15; second++) {
      Usage before = last;
      Thread.sleep(1000);
      last = now(pids);
      if (last.compilers - before.compilers < (last.time - before.time) / 3) {
        break;
      }
    }
    return last;
  }

  static double whole(String pid) throws IOException {
    return micros(Files.readString(Path.of("/proc", pid, "stat")));
  }

  /** Needs -XX:-UseDynamicNumberOfCompilerThreads, or a compiler could end and go uncounted. */
  private static double compiling(String pid) throws IOException {
    double micros = 0;
    try (var threads = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
      for (Path thread : threads) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          micros += stat.contains("CompilerThre") ? micros(stat) : 0;
        } catch (IOException ended) {
          // Then it was no compiler.
        }
      }
    }
    return micros;
  }

  private static double micros(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
    return MICROS_PER_TICK * (Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
  }

  /** Operations a second, and the nodes' and the driver's CPU for each. */
  String since(Usage start, long operations) {
    return (1e6 * operations / (time - start.time))
        + " "
        + (nodes - start.nodes) / operations
        + " "
        + (driver - start.driver) / operations;
  }
}
