package dev.skald.verify.load;

import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Entry.Header;
import dev.skald.verify.history.HistoryWriter;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Loops;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Target;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client. A single directing thread starts flows of jobs on it, and drains them. */
public final class Engine implements AutoCloseable {
  /** Leaves room under the usual limit of 20,000 open files. */
  private static final int LOAD_CONNECTIONS = 12_000;

  private static final int PROBE_CONNECTIONS = 4_000;

  /** Arrivals closer together than this share a wake-up. The delay counts as wait. */
  private static final long TICK_MICROS = 500;

  final Balancer balancer = new Balancer(this::abandon);
  final AtomicLong callIds = new AtomicLong();
  private final Progress progress = new Progress();
  private final Names names;
  private final long origin = System.nanoTime();
  private final long epochMillis = System.currentTimeMillis();
  private final Loops loops;
  private final List<Lane> lanes = new ArrayList<>();

  /** Probes and health checks never queue behind the load. */
  private final Lane probeLane;

  private final List<Flow> flows = new ArrayList<>();
  private final AtomicInteger checkouts = new AtomicInteger();
  private final AtomicLong underWay = new AtomicLong();
  volatile @Nullable CheckoutClient checkoutClient;
  private volatile boolean givingUp;
  private volatile @Nullable RuntimeException failure;

  public Engine(Target target, Names names, long seed, int threads, Path historyFolder) {
    this.names = names;
    loops = new Loops(threads + 1);
    Header header = new Header(Entry.VERSION, names, seed, threads + 1, epochMillis);
    SplittableRandom seeds = new SplittableRandom(seed);
    for (int part = 0; part <= threads; part++) {
      HistoryWriter history = new HistoryWriter(historyFolder, header, part);
      lanes.add(new Lane(this, loops.next(), history, seeds.nextLong()));
    }
    probeLane = lanes.removeLast();
    reach(target);
  }

  /** Starts using the nodes that {@code target} has beyond those in use. */
  public void reach(Target target) {
    int nodes = target.nodes().size();
    for (URI node : target.nodes().subList(balancer.nodes(), nodes)) {
      lanes.forEach(
          lane -> lane.reach(target, node, Math.ceilDiv(LOAD_CONNECTIONS / lanes.size(), nodes)));
      probeLane.reach(target, node, Math.ceilDiv(PROBE_CONNECTIONS, nodes));
      balancer.add(probeLane);
    }
  }

  /** From now on, checkouts are started through the Java client. */
  public void useJavaClient(Target target) {
    checkoutClient = CheckoutClient.connect(target, names);
  }

  private void abandon(int node) {
    lanes.forEach(lane -> lane.abandon(node));
  }

  /** Counts a request that got no proper answer, unless it was a probe's, sent to any node. */
  void failed(Lane lane, int status) {
    if (!lane.equals(probeLane)) {
      progress.failures.merge(status, 1L, Long::sum);
    }
  }

  /** Something that goes on starting jobs until it is stopped. */
  public static final class Flow {
    private volatile boolean stopped;

    public void stop() {
      stopped = true;
    }

    boolean stopped() {
      return stopped;
    }
  }

  public Names names() {
    return names;
  }

  public Progress progress() {
    return progress;
  }

  /** Microseconds since this client began. */
  public long now() {
    return (System.nanoTime() - origin) / 1000;
  }

  /** The wall clock when this client began. */
  public long epochMillis() {
    return epochMillis;
  }

  /** Sets aside {@code count} checkout numbers, and gives the first. */
  public int takeCheckoutNumbers(int count) {
    return checkouts.getAndAdd(count);
  }

  /** Open loop: starts jobs at random moments, {@code rate} a second, however slow the answers. */
  public Flow atRate(double rate, Job job) {
    Flow flow = newFlow();
    double meanGap = 1e6 * lanes.size() / rate;
    for (Lane lane : lanes) {
      hold();
      lane.execute(() -> arrive(flow, lane, job, meanGap, now() + gap(lane, meanGap)));
    }
    return flow;
  }

  private void arrive(Flow flow, Lane lane, Job job, double meanGap, double due) {
    if (flow.stopped()) {
      release();
      return;
    }
    double next = due;
    for (long now = now(); next <= now; next += gap(lane, meanGap)) {
      hold();
      job.start(lane, (long) next, this::release);
    }
    double upcoming = next;
    long delay = Math.clamp((long) next - now(), TICK_MICROS, 100_000);
    lane.after(delay, () -> arrive(flow, lane, job, meanGap, upcoming));
  }

  private static double gap(Lane lane, double mean) {
    return lane.random.nextExponential() * mean;
  }

  /** Closed loop: keeps {@code width} jobs under way, to find how many the cluster can take. */
  public Flow flatOut(int width, Job job) {
    Flow flow = newFlow();
    chains(width, () -> flow.stopped() ? null : job, new CountDownLatch(width));
    return flow;
  }

  /** Runs {@code count} jobs, {@code width} at a time, and returns when all are done. */
  public void runAll(int count, int width, IntFunction<Job> jobs) {
    AtomicInteger next = new AtomicInteger();
    CountDownLatch running = new CountDownLatch(width);
    chains(
        width,
        () -> {
          int index = next.getAndIncrement();
          return index < count ? jobs.apply(index) : null;
        },
        running);
    while (running.getCount() > 0) {
      int before = next.get();
      if (!await(120, () -> running.getCount() == 0 || next.get() > before)) {
        throw new IllegalStateException("The cluster has finished no request for two minutes");
      }
    }
  }

  private void chains(int width, Supplier<@Nullable Job> jobs, CountDownLatch running) {
    for (int i = 0; i < width; i++) {
      Lane lane = lanes.get(i % lanes.size());
      hold();
      lane.execute(() -> chain(lane, jobs, running));
    }
  }

  private void chain(Lane lane, Supplier<@Nullable Job> jobs, CountDownLatch running) {
    Job job = jobs.get();
    if (job == null) {
      release();
      running.countDown();
    } else {
      job.start(lane, now(), () -> chain(lane, jobs, running));
    }
  }

  /** Starts one job, and doesn't wait. */
  public void start(Job job) {
    Lane lane = lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
    long intended = now();
    hold();
    lane.execute(() -> job.start(lane, intended, this::release));
  }

  /** Starts probes that each write and read every {@code periodMillis}. Call it at most once. */
  public void probe(int count, int periodMillis) {
    Flow flow = newFlow();
    for (int i = 0; i < count; i++) {
      Probe probe = new Probe(probeLane, flow, i, periodMillis * 1000L);
      hold();
      probeLane.after(periodMillis * 1000L * i / count, () -> probe.run(this::release));
    }
  }

  /** Stops every flow and waits for its jobs. Those left after {@code seconds} end as unknown. */
  public void drain(double seconds) {
    flows.forEach(Flow::stop);
    flows.clear();
    if (!await(seconds, () -> underWay.get() == 0)) {
      givingUp = true;
      if (!await(120, () -> underWay.get() == 0)) {
        throw new IllegalStateException(underWay + " jobs outlived their time-outs");
      }
      givingUp = false;
    }
  }

  private boolean await(double seconds, BooleanSupplier condition) {
    boolean met = Pause.until(seconds, () -> failure != null || condition.getAsBoolean());
    if (failure != null) {
      throw new IllegalStateException("The load failed: " + failure.getMessage(), failure);
    }
    return met;
  }

  private Flow newFlow() {
    Flow flow = new Flow();
    flows.add(flow);
    return flow;
  }

  void hold() {
    underWay.incrementAndGet();
  }

  void release() {
    underWay.decrementAndGet();
  }

  boolean givingUp() {
    return givingUp;
  }

  void fail(RuntimeException cause) {
    failure = cause;
  }

  /** Completes the history. Drain first. */
  public void finishHistory() {
    lanes.forEach(Lane::close);
    probeLane.close();
    loops.close();
  }

  @Override
  public void close() {
    CheckoutClient client = checkoutClient;
    if (client != null) {
      client.close();
    }
    loops.close();
  }
}
