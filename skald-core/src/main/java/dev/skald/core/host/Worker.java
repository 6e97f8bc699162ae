package dev.skald.core.host;

import dev.skald.core.context.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's part of the core: its shards, and its clients' requests. Use it only on that loop. */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final int TICKS_PER_SECOND = 1000 / Leaders.TICK_MILLIS;

  private final Environment env;
  private final Loop loop;
  private final int index;
  private final Storage storage;
  private final List<ShardSpec> specs;
  private final Map<Integer, ShardSlot> shards = new LinkedHashMap<>();
  private @Nullable Gateway gateway;
  private long ticks;
  private boolean retiring;

  // For other threads, as of the last tick.
  private volatile boolean healthy;
  private volatile int leading;

  Worker(Environment env, Loop loop, int index, Storage storage, List<ShardSpec> specs) {
    this.env = env;
    this.loop = loop;
    this.index = index;
    this.storage = storage;
    this.specs = specs;
  }

  /** Opens and starts this loop's replicas. Call it before anything else. */
  public void start() {
    specs.forEach(spec -> shards.put(spec.id(), new ShardSlot(env, spec, loop, storage)));
    shards.values().forEach(ShardSlot::open);
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
  }

  /** Takes a frame. It runs none of the application's code. */
  public void receive(int node, byte[] frame) {
    try {
      Input in = new Input(frame);
      Frames.Kind kind = Frames.kind(in);
      ShardSlot slot = shards.get(in.i32());
      if (kind == Frames.Kind.RESPONSE) {
        gateway().receive(in);
      } else if (slot != null) {
        slot.with(shard -> shard.receive(node, kind, in));
      }
    } catch (MalformedException malformed) {
      LOG.error("Dropped a frame from node {}: {}", node + 1, malformed.getMessage());
    }
  }

  /** Takes requests, in order for each object, and answers them all, within 5 s beyond any wait. */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    gateway().submit(requests, done);
  }

  /** Made on first use, because only the loop's own thread may draw its random numbers. */
  private Gateway gateway() {
    if (gateway == null) {
      gateway = new Gateway(loop, index, env.topology(), env.leaders());
    }
    return gateway;
  }

  /**
   * Ends a round of the loop: runs turns, proposes batches and sends frames. The application's code
   * runs only in here. Returns true if it should be called again without waiting for an event.
   */
  public boolean work() {
    boolean more = false;
    for (ShardSlot slot : shards.values()) {
      more |= slot.test(Shard::work);
    }
    return more;
  }

  /**
   * The thread in {@link #work} was abandoned in the application's code, and this is its successor.
   */
  public void abandonTurn() {
    shards.values().forEach(slot -> slot.with(Shard::abandonTurn));
  }

  private void tick() {
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
    gateway().tick();
    boolean secondEnds = ++ticks % TICKS_PER_SECOND == 0;
    boolean allHealthy = true;
    int led = 0;
    for (ShardSlot slot : shards.values()) {
      slot.tick(retiring);
      allHealthy &= slot.test(Shard::healthy);
      led += slot.test(Shard::leads) ? 1 : 0;
      if (secondEnds) {
        slot.endSecond();
      }
    }
    healthy = allHealthy;
    leading = led;
  }

  boolean healthy() {
    return healthy;
  }

  int leading() {
    return leading;
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  void suspect(int node) {
    gateway().suspect(node);
    shards.values().forEach(slot -> slot.with(shard -> shard.replica().suspect(node)));
  }

  void assumeLost(int node) {
    shards.values().forEach(slot -> slot.assumeLost(node));
  }

  void retire() {
    retiring = true;
  }

  List<ShardStatus> status() {
    return shards.values().stream().map(ShardSlot::status).toList();
  }
}
