package dev.skald.verify.bench;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Span;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.load.Scattered;
import dev.skald.verify.trial.Trial;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What the peak costs one small host among 600, measured on a few. See journal/router-role.md. */
@Command(name = "share", description = "One host's share of the peak on 600, as a share of a core.")
public final class Share extends Scenario {
  private static final double CHECKOUTS_A_HOST = 25_000 / 600.0;
  private static final double EVENTS_A_HOST = 200_000 / 600.0;
  private static final int PEOPLE = 20_000;
  private static final int ITEMS = 3000;
  private static final Duration ROUND_TRIP = Duration.ofNanos(2_500_000);

  /** What a virtual machine's network takes from its core for one write, and loopback does not. */
  private static final double WRITE_MILLIS = 0.175;

  private static final double TARGET_PERCENT = 20;
  private static final double PEAK_P99_MILLIS = 250;

  /** Each has one core. A compiler's thread that ended would take its count of time with it. */
  private static final List<String> JVM =
      List.of("-XX:ActiveProcessorCount=1", "-XX:-UseDynamicNumberOfCompilerThreads");

  @Option(names = "--hosts", description = "Six or more. Allow a core for each (default: 12).")
  private int hosts = 12;

  @Option(names = "--routers", description = "Besides those (default: 3).")
  private int routers = 3;

  @Option(names = "--batch", description = "Events in a request (default: 8, for 8 leaders).")
  private int batch = 8;

  @Option(names = "--seconds", description = "How long to measure (default: 30).")
  private int seconds = 30;

  @Option(names = "--java-client", description = "Sends each start to its leader or its router.")
  private boolean javaClient;

  /** What some nodes have used so far. */
  private record Used(long nanos, double cpuSeconds, double compilerSeconds, double writes) {}

  @Override
  List<String> prepare() {
    require(routers >= 0 && seconds > 0, "--routers must be at least 0, and --seconds above 0");
    require(hosts >= 6, "--hosts must be at least 6");
    require(batch >= 1 && batch <= 1000, "--batch must be from 1 to 1000");
    return List.of("--loops=1", "--shards=" + hosts, "--set=shardsPerNode=0");
  }

  @Override
  ClusterSpec adjust(ClusterSpec spec) {
    return spec.relayed(hosts).withRouters(routers).withJavaOptions(JVM);
  }

  @Override
  double defaultMemoryGibibytes() {
    return 1;
  }

  @Override
  void drive(Trial trial) {
    trial.cluster().network().addRoundTrip(ROUND_TRIP);
    Jobs.supply(trial.engine(), PEOPLE, ITEMS);
    if (javaClient) {
      trial.engine().useJavaClient(trial.cluster().target());
    }
    compile(trial);
    startShares(trial);
    Pause.seconds(warmUpSeconds / 2.0);
    Insight.metrics(trial); // A node's first such request discards compiled code.
    Pause.seconds(warmUpSeconds / 2.0);
    mark(trial, "measuring");
    int all = trial.cluster().size();
    Used hostsBefore = used(trial, 0, hosts);
    Used routersBefore = used(trial, hosts, all);
    Span span = trial.hold(seconds);
    Used hostsAfter = used(trial, 0, hosts);
    Used routersAfter = used(trial, hosts, all);
    trial.drain();
    afterAudit(
        card -> {
          card.heading("Each host, each second");
          card.atMost("share of a core", score(card, hostsBefore, hostsAfter), "%", TARGET_PERCENT);
          if (routers > 0) {
            card.heading("The routers, for each host and second");
            card.figure("share of a core", score(card, routersBefore, routersAfter), "%");
          }
          card.heading("Checkouts");
          scoreSteady(card, trial.timeline().series("checkout"), span, PEAK_P99_MILLIS);
          card.heading("Events");
          scoreSteady(card, trial.timeline().series("events"), span, PEAK_P99_MILLIS);
        });
  }

  /** A host's own share would take many minutes to have its code compiled. */
  private void compile(Trial trial) {
    say(trial, "warming up");
    Keys people = Keys.even(0, PEOPLE);
    trial.engine().flatOut(50 * hosts, new Checkouts(people, Keys.even(0, ITEMS)));
    trial.engine().flatOut(10 * hosts, Jobs.events("events", people, batch, 0));
    Pause.seconds(2.0 * warmUpSeconds);
    trial.drain();
  }

  private void startShares(Trial trial) {
    say(trial, "finding the keys' leaders");
    Engine engine = trial.engine();
    Names names = engine.names();
    double rate = scale * hosts * CHECKOUTS_A_HOST;
    int count = (int) (rate * (warmUpSeconds + seconds + 30));
    int first = engine.takeCheckoutNumbers(count);
    int[] sagas = Insight.leaders(trial, "checkout", names::checkout, first, count);
    int[] wallets = Insight.leaders(trial, "wallet", names::wallet, 0, PEOPLE);
    int[] items = Insight.leaders(trial, "stock", names::item, 0, ITEMS);
    int[] viewers = Insight.leaders(trial, "customer", names::viewer, 0, PEOPLE);
    Scattered load = new Scattered(Insight.neighbours(trial));
    trial.cluster().provider().set(Map.of("latencyMedianMs", 300, "latencyP99Ms", 1500));
    engine.atRate(rate, load.checkouts(first, sagas, wallets, items));
    engine.atRate(scale * hosts * EVENTS_A_HOST / batch, load.events(viewers, batch));
  }

  private static Used used(Trial trial, int from, int to) {
    double writes = Insight.total(Insight.metrics(trial).subList(from, to), "skald_peer_writes");
    List<Child> nodes = trial.cluster().nodes().subList(from, to);
    return new Used(
        System.nanoTime(),
        nodes.stream().mapToDouble(Child::cpuSeconds).sum(),
        nodes.stream().mapToDouble(Child::compilerSeconds).sum(),
        writes);
  }

  /** Adds the parts of the cost, and gives the whole as a percentage of a core. */
  private double score(Scorecard card, Used before, Used after) {
    double hostSeconds = hosts * (after.nanos - before.nanos) / 1e9;
    double compiling = 1000 * (after.compilerSeconds - before.compilerSeconds) / hostSeconds;
    double cpu = 1000 * (after.cpuSeconds - before.cpuSeconds) / hostSeconds - compiling;
    double writes = (after.writes - before.writes) / hostSeconds;
    card.figure("CPU, without the compilers", cpu, "ms");
    card.figure("the compilers", compiling, "ms");
    card.figure("writes to peers, which add 0.175 ms each", writes, "");
    return (cpu + WRITE_MILLIS * writes) / 10;
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", "events");
  }
}
