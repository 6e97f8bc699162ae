package dev.skald.simulation;

import dev.skald.simulation.check.Violation;
import dev.skald.testkit.cluster.Fault;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    description = "Runs whole clusters under seeded faults, and checks every promise.",
    showDefaultValues = true,
    sortOptions = false)
public final class Simulate implements Callable<Integer> {
  private static final int FAILURES_SHOWN = 40;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
  long seeds = 1000;

  @Option(names = "--first", paramLabel = "S", description = "The first seed.")
  long first = 1;

  @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--minutes", paramLabel = "N", description = "Start no seed after this long.")
  @Nullable Integer minutes;

  @Option(names = "--keep-going", description = "Don't stop at the first failure.")
  boolean keepGoing;

  @Option(
      names = "--replay",
      paramLabel = "S",
      description = "Run only this seed, and print its trace.")
  @Nullable Long replay;

  @Option(
      names = "--scale",
      paramLabel = "NODES",
      split = ",",
      description = "Instead of seeds, measure a node's costs in a cluster of each size, from 6.")
  List<Integer> scale = new ArrayList<>();

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      description = "With --scale, an SVG file to write.")
  @Nullable Path plot;

  @Option(
      names = "--peak",
      paramLabel = "NODES",
      split = ",",
      description =
          "Instead of seeds, measure checkouts' waits on so many nodes whose work takes time.")
  List<Integer> peak = new ArrayList<>();

  @Option(
      names = "--flat-out",
      paramLabel = "NODES",
      split = ",",
      description = "Instead of seeds, count what a checkout sends on so many nodes at full load.")
  List<Integer> flatOut = new ArrayList<>();

  @Option(
      names = "--host-death",
      paramLabel = "NODES",
      description = "Instead of seeds, kill one of so many nodes while the provider is slow.")
  @Nullable Integer hostDeath;

  @Option(
      names = "--distances",
      paramLabel = "MILLIS",
      split = ",",
      description =
          "Instead of seeds, measure checkouts' waits with the second region so far away.")
  List<Integer> distances = new ArrayList<>();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "With --host-death, the provider's declared calls a second.")
  int limit;

  @Option(
      names = "--under-way",
      paramLabel = "N",
      description = "With --flat-out, the checkouts that each node's clients keep under way.")
  int underWay = 500;

  @Option(
      names = "--slow-trio",
      paramLabel = "SECONDS",
      description = "With --flat-out, goes on for so long with one trio three times slower.")
  int slowTrioSeconds;

  @Option(
      names = "--dearness",
      paramLabel = "TIMES",
      description = "With --flat-out, makes turns so much dearer, and the simulation quicker.")
  int dearness = 1;

  @Option(
      names = "--millis",
      paramLabel = "N",
      description =
          "With --peak or --flat-out, how long it is measured. The latter settles for as long.")
  int millis = 500;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "With --peak, --flat-out or --host-death, each node's loops.")
  int loops = 1;

  @Option(
      names = "--checkouts",
      paramLabel = "N",
      description = "With --peak or --host-death, how many a second.")
  int checkouts = 25_000;

  @Option(names = "--events", paramLabel = "N", description = "With --peak, how many a second.")
  int events = 200_000;

  @Option(
      names = "--round-trip",
      paramLabel = "MICROS",
      description = "With --peak, between two nodes.")
  int roundTripMicros = 2000;

  @Option(
      names = "--routers",
      paramLabel = "N",
      description = "With --peak or --flat-out, how many routers take the clients.")
  int routers;

  @Option(names = "--router-loops", paramLabel = "N", description = "Each of those routers' loops.")
  int routerLoops = Site.ROUTER_LOOPS;

  @Option(
      names = "--machines",
      paramLabel = "KIND",
      description = "With --peak, one of: ${COMPLETION-CANDIDATES}.")
  Machines machines = Machines.SOUND;

  @Option(
      names = "--then",
      paramLabel = "MISHAP",
      split = ",",
      description =
          "With --peak, measures again three seconds after each of: ${COMPLETION-CANDIDATES}.")
  List<Peak.Mishap> mishaps = new ArrayList<>();

  @Option(
      names = "--prefixed",
      description = "With --peak, places each checkout beside its wallet.")
  boolean prefixed;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private final AtomicLong started = new AtomicLong();
  private final NavigableMap<Long, Violation> failures = new TreeMap<>();
  private final Map<Fault, Long> faults = new EnumMap<>(Fault.class);
  private long finished;
  private long hash;
  private long cpuNanos;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (replay != null) {
      return replay(replay);
    }
    if (routers < 0 || (routers > 0 && routerLoops < loops)) {
      System.err.println("--routers can't be negative, or have fewer loops than the hosts");
      return CommandLine.ExitCode.USAGE;
    }
    if (!scale.isEmpty()) {
      return measureScale();
    }
    if (!peak.isEmpty()) {
      return measurePeak();
    }
    if (!flatOut.isEmpty()) {
      return measureFlatOut();
    }
    if (!distances.isEmpty()) {
      System.out.println(Distances.HEADING);
      for (int copies : List.of(3, 5)) {
        distances.forEach(millis -> System.out.println(Distances.measure(copies, millis)));
      }
      return CommandLine.ExitCode.OK;
    }
    if (hostDeath != null) {
      return measureHostDeath(hostDeath);
    }
    if (seeds < 1 || threads < 1 || (minutes != null && minutes < 1)) {
      System.err.println("--seeds, --threads and --minutes must be at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    long start = System.nanoTime();
    List<Thread> workers = new ArrayList<>();
    for (int i = 0; i < Math.min(threads, seeds); i++) {
      workers.add(Thread.ofPlatform().start(() -> work(start)));
    }
    for (Thread worker : workers) {
      worker.join();
    }
    return report((System.nanoTime() - start) / 1e9);
  }

  private int measureHostDeath(int nodes) {
    if (nodes < 3 || loops < 1 || checkouts < 100 || limit < 0) {
      System.err.println(
          "--host-death needs at least 3 nodes, a loop, 100 checkouts a second and no negative limit");
      return CommandLine.ExitCode.USAGE;
    }
    System.out.println(HostDeath.HEADING);
    System.out.println(new HostDeath(nodes, loops, checkouts, limit).run(System.out::println));
    return 0;
  }

  private int measurePeak() {
    if (peak.stream().anyMatch(size -> size < 3) || loops < 1 || checkouts < 100 || events < 0) {
      System.err.println("--peak needs at least 3 nodes, a loop and 100 checkouts a second");
      return CommandLine.ExitCode.USAGE;
    }
    if (roundTripMicros < 1 || millis < 1) {
      System.err.println("--round-trip and --millis must be at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    if (routers < 2
        && (mishaps.contains(Peak.Mishap.ROUTER_DIES)
            || mishaps.contains(Peak.Mishap.ROUTER_SLOWS))) {
      System.err.println("A mishap of a router needs at least 2 routers");
      return CommandLine.ExitCode.USAGE;
    }
    System.out.println(Peak.HEADING);
    for (int size : peak) {
      Site site = new Site(size, loops, routers, routerLoops, roundTripMicros);
      Peak load = new Peak(site, machines, prefixed, checkouts, events);
      System.out.println(load.measure("at first", millis));
      for (Peak.Mishap mishap : mishaps) {
        load.suffer(mishap);
        System.out.println(load.measure(mishap.name(), millis));
      }
    }
    return 0;
  }

  private int measureFlatOut() {
    if (flatOut.stream().anyMatch(size -> size < 3)
        || loops < 1
        || underWay < 1
        || millis < 1
        || dearness < 1) {
      System.err.println(
          "--flat-out needs at least 3 nodes, a loop, a checkout, a millisecond and a dearness of 1");
      return CommandLine.ExitCode.USAGE;
    }
    System.out.println(FlatOut.HEADING);
    for (int size : flatOut) {
      FlatOut load =
          new FlatOut(
              new Site(size, loops, routers, routerLoops, FlatOut.ROUND_TRIP_MICROS),
              underWay,
              dearness);
      load.measure(millis);
      System.out.println(load.measure(millis).line());
      if (slowTrioSeconds > 0) {
        load.slowATrio();
      }
      for (long passed = 0; passed < 1000L * slowTrioSeconds; passed += millis) {
        System.out.println(load.measure(millis).line());
      }
    }
    return 0;
  }

  private int measureScale() throws IOException {
    if (scale.stream().anyMatch(size -> size < 6)) {
      System.err.println("--scale needs at least 6 nodes");
      return CommandLine.ExitCode.USAGE;
    }
    System.out.println(ScaleReport.HEADING);
    new Scale(6).run(); // What the JVM loads once must not count as the first cluster's memory.
    List<ScaleReport.Row> rows = new ArrayList<>();
    for (int size : new TreeSet<>(scale)) {
      rows.add(new Scale(size).run());
      System.out.println(rows.getLast().line());
    }
    if (plot != null) {
      Files.writeString(plot, ScaleReport.svg(rows));
    }
    return 0;
  }

  private static int replay(long seed) {
    Run.Verdict verdict = Run.of(seed, System.out::println);
    Violation violation = verdict.violation();
    if (violation != null) {
      violation.printStackTrace(System.out);
      return 1;
    }
    System.out.printf("Seed %d passed. Trace hash %016x%n", seed, verdict.hash());
    return 0;
  }

  private void work(long startNanos) {
    boolean more = true;
    while (more && (minutes == null || System.nanoTime() - startNanos < minutes * 60e9)) {
      long n = started.getAndIncrement();
      if (n >= seeds) {
        return;
      }
      long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Run.Verdict verdict = Run.of(first + n, null);
      more = count(verdict, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
    }
  }

  /** Says whether to go on. */
  private synchronized boolean count(Run.Verdict verdict, long nanos) {
    cpuNanos += nanos;
    hash += verdict.hash();
    verdict.faults().forEach((fault, times) -> faults.merge(fault, (long) times, Long::sum));
    Violation violation = verdict.violation();
    if (violation != null) {
      failures.put(verdict.seed(), violation);
      if (keepGoing && failures.size() <= FAILURES_SHOWN) {
        System.out.printf("Seed %d failed, and the sweep goes on%n", verdict.seed());
      }
    }
    if (++finished % 10_000 == 0) {
      System.out.printf("%d seeds, %d failed%n", finished, failures.size());
    }
    return keepGoing || failures.isEmpty();
  }

  private synchronized int report(double seconds) {
    failures.entrySet().stream()
        .limit(FAILURES_SHOWN)
        .forEach(
            failure ->
                System.out.printf(
                    "Seed %d: %.300s%n", failure.getKey(), headline(failure.getValue())));
    System.out.println("Faults injected: " + faults);
    System.out.printf(
        "%d seeds passed and %d failed in %.0f s, at %.0f ms of CPU each. Trace hash %016x%n",
        finished - failures.size(), failures.size(), seconds, cpuNanos / 1e6 / finished, hash);
    if (!failures.isEmpty()) {
      System.out.println("See what happened with: bin/simulate --replay " + failures.firstKey());
    }
    // A thread that died, as of lack of memory, leaves seeds that neither passed nor failed.
    return failures.isEmpty() && finished == Math.min(started.get(), seeds) ? 0 : 1;
  }

  private static String headline(Violation violation) {
    return String.valueOf(violation.getMessage()).lines().findFirst().orElse("");
  }
}
