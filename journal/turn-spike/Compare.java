import java.io.File;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/** Runs TurnBench on several builds in one JVM, by turns, so that a crowded machine slows all alike. */
public class Compare {
  record Build(Object bench, ExecutorService thread) {
    long[] measure(String kind) throws Exception {
      return (long[]) thread.submit(() -> bench.getClass().getMethod("measure", String.class).invoke(bench, kind)).get();
    }
  }

  public static void main(String[] paths) throws Exception {
    List<Build> builds = new ArrayList<>();
    for (String path : paths) {
      List<URL> urls = new ArrayList<>();
      for (String part : path.split(":"))
        for (File file : part.endsWith("*") ? new File(part).getParentFile().listFiles() : new File[] {new File(part)})
          urls.add(file.toURI().toURL());
      Class<?> bench = new URLClassLoader(urls.toArray(URL[]::new)).loadClass("dev.skald.node.loop.TurnBench");
      builds.add(new Build(bench.getConstructor().newInstance(), Executors.newSingleThreadExecutor(body -> {
        try { return (Thread) bench.getMethod("newThread", Runnable.class).invoke(null, body); } catch (Exception e) { throw new Error(e); }
      })));
    }
    List<String> kinds = List.of(System.getProperty("kinds", "step,event,call,read,schedule").split(","));
    int passes = Integer.getInteger("passes", 60);
    long[][][][] runs = new long[kinds.size()][builds.size()][passes][];
    for (int pass = -30; pass < passes; pass++)
      for (int k = 0; k < kinds.size(); k++)
        for (int b = 0; b < builds.size(); b++) runs[k][b][Math.max(0, pass)] = builds.get(b).measure(kinds.get(k));
    for (int k = 0; k < kinds.size(); k++)
      for (int b = 0; b < builds.size(); b++) {
        long[][] r = runs[k][b];
        long[] ns = Arrays.stream(r).mapToLong(run -> run[0] + run[1]).sorted().toArray();
        System.out.printf("%-8s build %d: %5d ns (quartiles %d, %d); heap %d B; log %d B%n",
            kinds.get(k), b + 1, ns[passes / 2], ns[passes / 4], ns[3 * passes / 4], r[passes - 1][2], r[passes - 1][3]);
      }
  }
}
