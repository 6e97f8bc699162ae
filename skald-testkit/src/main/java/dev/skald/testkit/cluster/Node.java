package dev.skald.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.host.Host;
import dev.skald.core.host.Worker;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Storage;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.ClassPath;
import dev.skald.model.wire.Format;
import dev.skald.testkit.storage.SimStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine: a disk and a clock, and the process that runs on it when it is up. */
public final class Node {
  /** What {@code Worker.submit} promises beyond a request's own wait, and a margin for its tick. */
  private static final long ANSWER_MILLIS = 5500;

  private static final long AWAKE = -1;

  private final Cluster cluster;
  private final int index;
  private final SplittableRandom random;
  private final SimStorage disk;
  private final Set<Exchange> unanswered = new LinkedHashSet<>();

  /** The exchanges that the process may yet act on, though their clients may have given up. */
  private int held;

  private @Nullable Settings settings;
  private App app;
  private int format = Format.newest();
  private List<SimLoop> loops = List.of();
  private @Nullable Host host;
  private boolean paused;
  private long suspendedAtMicros = AWAKE;
  private long stoodStillUntilMicros = -1;
  private long clockError;
  private Costs costs = Costs.NONE;
  private int starts;
  private int clientLoops;

  Node(Cluster cluster, int index, SplittableRandom random) {
    this.cluster = cluster;
    this.index = index;
    this.random = random;
    app = cluster.app();
    LogLimits log = cluster.layout().log();
    disk =
        log == null
            ? new SimStorage(cluster.time()::afterMicros, random.split())
            : new SimStorage(cluster.time()::afterMicros, random.split(), log);
    if (index < cluster.layout().size()) {
      disk.format(cluster.topology().shardsOn(index).stream().map(ShardSpec::id).toList());
    }
  }

  public int index() {
    return index;
  }

  /** Stop the node before emptying or restoring it. */
  public SimStorage disk() {
    return disk;
  }

  /** The running process's core. */
  public Host host() {
    return requireNonNull(host, "the node is down");
  }

  public boolean up() {
    return host != null;
  }

  public boolean paused() {
    return paused;
  }

  /** What its {@code /health} would answer, which is all that an operator has to go on. */
  public boolean saysHealthy() {
    return host != null && !paused && host.healthy();
  }

  /** Whether it says that it holds all that it should, which {@code /health/steady} includes. */
  public boolean saysWhole() {
    return host != null && !paused && host.health().whole();
  }

  /** Whether it says that it is steady, and has also heard of the very latest changes. */
  public boolean healthy() {
    return saysHealthy()
        && host().steady()
        && shardsIn(host().clusterMap().topology()).equals(shardsIn(cluster.topology()));
  }

  /** A node on its own chooses the slots of any stores that its map lacks, so those may differ. */
  private List<ShardSpec> shardsIn(Topology topology) {
    List<ShardSpec> shards = topology.shardsOn(index);
    return cluster.nodes().size() > 1
        ? shards
        : shards.stream()
            .map(s -> new ShardSpec(s.id(), s.end(), s.nodes(), 0, s.epoch(), s.generation()))
            .toList();
  }

  /** Whether it knows that it has been removed from the cluster. */
  public boolean removed() {
    NodeSpec self = host == null ? null : host.clusterMap().node(index);
    return self != null && self.state() == NodeSpec.State.REMOVED;
  }

  /** How many times the process has started. */
  public int starts() {
    return starts;
  }

  /** The build that it runs or, after {@link #install}, will run once it has been restarted. */
  public App app() {
    return app;
  }

  public void install(App build) {
    note("is given another build");
    app = build;
  }

  /** From its next start, it reports that format as its newest, as an earlier release does. */
  public void knowFormat(int newest) {
    note("is given a release of format " + newest);
    format = newest;
  }

  /** Whether it is up, and has heard that the cluster writes the newest format. */
  public boolean writesNewestFormat() {
    return host != null && host.clusterMap().agreement().writes(Format.newest());
  }

  /** Changes its settings from its next start. */
  public void configure(Settings changed) {
    settings = changed;
  }

  /** From its next start, it has this many more loops, which hold no shards. */
  public void setClientLoops(int count) {
    clientLoops = count;
  }

  /** Starts the process, unless it is running. */
  public void start() {
    if (host != null) {
      return;
    }
    note("starts");
    starts++;
    Layout layout = cluster.layout();
    Storage storage = disk.start(layout.nodes() == 1);
    loops = new ArrayList<>();
    long originNanos = random.nextLong(-1L << 60, 1L << 60);
    for (int i = 0; i < layout.loops() + clientLoops; i++) {
      loops.add(new SimLoop(cluster, this, originNanos, random.split()));
    }
    host =
        new Host(
            new Catalog(app, 0, new ClassPath(cluster.numberOf(app), 0), format),
            cluster.newClusterMap(),
            index,
            cluster.knownNodes(),
            settings != null ? settings : layout.settings(),
            layout.growth(),
            storage,
            loops,
            layout.loops(),
            new Observer() {
              @Override
              public void unreadable(RuntimeException cause) {
                cluster.metUnreadableRow(cause);
              }
            });
    host.expectHistory(cluster.knownHistory());
    cluster.starting(this);
    for (int i = 0; i < loops.size(); i++) {
      loops.get(i).start(host.worker(i));
    }
    Host started = host;
    var unused = host.setAside().thenRun(() -> cluster.time().afterMillis(1, () -> renew(started)));
  }

  /** A real node does this within its process. */
  private void renew(Host givenUp) {
    if (givenUp.equals(host)) {
      note("sets its data aside");
      crash();
      start();
    }
  }

  /** Kills the process. What it wrote stays in the operating system's cache. */
  public void crash() {
    note("crashes");
    stop();
    disk.crash();
  }

  /** As {@link #crash}, as if its latest handlers to call {@link MidTurn#reached} still ran. */
  public void crashInTurns() {
    crash();
    disk.leaveLatestWorkRunning();
  }

  /** Kills the process, and drops or tears what was not synced. */
  public void losePower() {
    note("loses power");
    stop();
    disk.powerLoss();
  }

  private void stop() {
    host = null;
    paused = false;
    suspendedAtMicros = AWAKE;
    loops.forEach(SimLoop::kill);
    held = 0;
    List.copyOf(unanswered).forEach(Exchange::breakOff);
  }

  /** Freezes the process. Its clocks, its disk and what was sent to it carry on. */
  public void pause() {
    note("pauses");
    paused = host != null;
  }

  public void resume() {
    if (paused && suspendedAtMicros == AWAKE) {
      note("resumes");
      paused = false;
      noteStandstill(0);
      loops.forEach(SimLoop::resume);
    }
  }

  /** Pauses it for so long with both of its clocks, as a suspended virtual machine is. */
  public void suspend(long millis) {
    beginSuspension();
    cluster.time().runFor(millis);
    wake();
  }

  /** Only {@link #wake} or the end of the process ends it. */
  void beginSuspension() {
    pause();
    suspendedAtMicros = cluster.time().micros();
  }

  void wake() {
    if (suspendedAtMicros != AWAKE) {
      long millis = (cluster.time().micros() - suspendedAtMicros) / 1000;
      suspendedAtMicros = AWAKE;
      loops.forEach(loop -> loop.loseTime(millis));
      setClockError(clockError - millis);
      resume();
    }
  }

  /** How far ahead of the true time this machine's clock is. */
  public long clockError() {
    return clockError;
  }

  public void setClockError(long millis) {
    cluster.trace().note(() -> this + " has its clock set " + millis + " ms off");
    clockError = millis;
  }

  public Costs costs() {
    return costs;
  }

  /** Makes work take time on this machine from now on. */
  public void setCosts(Costs costs) {
    this.costs = costs;
  }

  /** Reports a broken connection to {@code peer}. */
  public void suspect(int peer) {
    if (host != null && peer != index) {
      host.suspect(peer);
    }
  }

  /**
   * Sends a client's requests. If the node is down, dies or stands still, each gets a 503, as from
   * a broken connection.
   */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    Exchange exchange = new Exchange(requests, done);
    Host current = host;
    if (current == null) {
      exchange.breakOff();
      return;
    }
    unanswered.add(exchange);
    held++;
    int loop = random.nextInt(loops.size());
    SimLoop chosen = loops.get(loop);
    cluster
        .time()
        .afterMicros(
            random.nextInt(20, 200),
            () -> chosen.take(() -> serve(chosen, current.worker(loop), exchange)));
    long wait = 0;
    for (Request request : requests) {
      wait = Math.max(wait, request.waitMillis());
    }
    cluster.time().afterMillis(wait + ANSWER_MILLIS, exchange::timeOut);
  }

  /** Whether it has a request that it has not answered, which may therefore still take effect. */
  public boolean holdsRequests() {
    return held > 0;
  }

  private void serve(SimLoop loop, Worker worker, Exchange exchange) {
    loop.spend(costs.request());
    worker.submit(
        exchange.requests,
        responses -> {
          loop.spend(costs.request());
          exchange.answer(responses);
        });
  }

  void receive(int from, byte[] frame) {
    Host current = host;
    if (current != null) {
      int index = current.workerFor(frame);
      SimLoop loop = loops.get(index);
      loop.take(
          () -> {
            loop.read(from, frame);
            current.worker(index).receive(from, frame);
          });
    }
  }

  /** Takes a frame that came to one of its loops inside another. */
  void deliver(SimLoop holder, int origin, byte[] frame) {
    Host current = host();
    int index = current.workerFor(frame);
    Runnable take = () -> current.worker(index).receive(origin, frame);
    if (loops.get(index).equals(holder)) {
      take.run();
    } else {
      loops.get(index).execute(take);
    }
  }

  void noteStandstill(long millis) {
    stoodStillUntilMicros =
        Math.max(stoodStillUntilMicros, cluster.time().micros() + millis * 1000);
  }

  private void note(String what) {
    cluster.trace().note(() -> this + " " + what);
  }

  @Override
  public String toString() {
    return "n" + index;
  }

  /** One client's requests, and the way back to it. */
  private final class Exchange {
    private final List<Request> requests;
    private final Consumer<List<Response>> done;
    private final long sentMicros = cluster.time().micros();
    private boolean answered;
    private boolean over;

    Exchange(List<Request> requests, Consumer<List<Response>> done) {
      this.requests = requests;
      this.done = done;
    }

    void answer(List<Response> responses) {
      if (answered || responses.size() != requests.size()) {
        cluster.fail(new IllegalStateException("Not exactly one answer for each request"));
      }
      answered = true;
      held--;
      finish(List.copyOf(responses));
    }

    void timeOut() {
      if (!over && !paused && stoodStillUntilMicros < sentMicros) {
        cluster.fail(
            new IllegalStateException(
                Node.this + " gave no answer in time to " + describe(requests.getFirst())));
      }
      breakOff();
    }

    void breakOff() {
      if (!over) {
        finish(
            Collections.nCopies(
                requests.size(), Response.problem(ResultCode.UNKNOWN, "connection broken")));
      }
    }

    private void finish(List<Response> responses) {
      if (over) {
        return;
      }
      over = true;
      unanswered.remove(this);
      for (int i = 0; i < responses.size(); i++) {
        Request request = requests.get(i);
        Response response = responses.get(i);
        cluster.trace().mix(response.status(), response.body());
        cluster
            .trace()
            .note(
                () ->
                    "%s answers %s (sent %.6f): %d %s"
                        .formatted(
                            Node.this,
                            describe(request),
                            sentMicros / 1e6,
                            response.status(),
                            shorten(response.body())));
      }
      cluster.time().afterMicros(random.nextInt(20, 200), () -> done.accept(responses));
    }
  }

  private static String describe(Request request) {
    return (Trace.describe(request) + " " + shorten(request.body())).strip();
  }

  private static String shorten(byte[] json) {
    return new String(json, 0, Math.min(json.length, 240), UTF_8);
  }
}
