package dev.skald.node.loop;

import dev.skald.api.*;
import dev.skald.core.channel.*;
import dev.skald.core.cluster.*;
import dev.skald.core.context.*;
import dev.skald.core.deploy.Agreement;
import dev.skald.core.journal.Journal;
import dev.skald.core.model.*;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.port.*;
import dev.skald.core.request.Request;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.*;
import dev.skald.core.wire.*;
import dev.skald.tidewell.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;

/** Times one shard's turns on Tidewell's objects, in batches of 64, with a store in a hash map. */
public class TurnBench {
  static final int OBJECTS = 4096, BATCH = 64, KEYS_HELD = 2048;
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  static class RealLoop implements Loop {
    final SplittableRandom random = new SplittableRandom(1);
    final CoreWaits waits = new CoreWaits();
    public long nanos() { return System.nanoTime(); }
    public long wallMillis() { return System.currentTimeMillis(); }
    public SplittableRandom random() { return random; }
    public void enterUserCode() { LoopThread.enterUserCode(); }
    public void exitUserCode() { LoopThread.exitUserCode(); }
    public <T> T excused(java.util.function.Supplier<T> work) { return LoopThread.excused(work); }
    public long waitedForCoreNanos(long since) { return waits.nanosAsOf(since); }
    public void execute(Runnable task) {}
    public void schedule(long delay, Runnable task) {}
    public void send(int node, byte[] frame) {}
    public void runAside(SideJob job) { throw new Error(); }
    public CompletionStage<Http.Response> http(Service<?> s, Http.Request r, long t, long by) { throw new Error(); }
    public <T> CompletionStage<T> blocking(Service<?> s, Callable<T> work, long t) { throw new Error(); }
  }

  /** Keeps all objects but orders, which are never read again. */
  static class ObjectsOnly extends PartialStore {
    final Map<Key, byte[]> rows = new HashMap<>();
    public Position position() { return Position.NONE; }
    public byte[] get(byte[] key) { return key[0] == Table.OBJECT.id() ? rows.get(new Key(key)) : null; }
    public void scan(byte[] from, byte[] to, RowVisitor visitor) {}
    public void checkpoint(Changes changes, Position at, long time, Runnable done) {
      changes.forEachInKeyOrder((b, k, kn, v, vn) -> {
        if (b[k] == Table.OBJECT.id() && b[k + Table.OWNER_AT + 1] != 'o') rows.put(new Key(Arrays.copyOfRange(b, k, k + kn)), Arrays.copyOfRange(b, v, v + vn));
      });
      done.run();
    }
  }

  final RealLoop loop = new RealLoop();
  final Catalog catalog = new Catalog(Tidewell.app(java.net.URI.create("http://127.0.0.1:1")));
  final ShardSpec shard = Topology.even(1, 1).shards().getFirst();
  final CommittedState state = new CommittedState(new ObjectsOnly());
  final TurnContext context = new TurnContext(
      new BatchContext.Replica(shard, loop, state, new ShardClock(loop, shard, 0), Settings.DEFAULT, History.FIRST, Format::oldestWritten, () -> 86_400_000),
      catalog, () -> Agreement.INITIAL, new SlowCode(), dev.skald.core.port.Observer.NONE, new Counters());
  final ObjectEngine engine = new ObjectEngine(context, new Journal(context), new Outbox(), null, new RefusedMessages(context));
  long serial, steps;

  String key() { return "key-" + loop.random.nextInt(OBJECTS); }

  byte[] body(Message<?> message) { return catalog.handlerOf(message).codec().toStore(message); }

  @SuppressWarnings("unchecked")
  static <T extends Envelope> T received(T sent) {
    Output out = new Output(256);
    sent.writeTo(out);
    return (T) Envelope.read(new Input(out.toBytes()));
  }

  static Address address(String type, String key) { return Address.read(new Input(new Address(type, key).writeTo(new Output(32)).toBytes())); }

  Envelope.Event event(String type, String key, Message<?> message) {
    return received(new Envelope.Event(new Address("customer", key()), new Address(type, key), catalog.handlerOf(message).name(), body(message), false, Bytes.EMPTY, 0));
  }

  interface Work { void run() throws Exception; }

  Work make(String kind) {
    long n = ++serial;
    switch (kind) {
      case "step": {
        long s = ++steps;
        var step = received(new Envelope.Step(new Address("checkout", "order-1234567-" + n), stock(s), new StepKey(Bytes.mix(s), 1), "reserve", body(new Stock.Reserve(1)), true, 0));
        var free = new Envelope.FreeKey(stock(s - KEYS_HELD).hash(), new StepKey(Bytes.mix(s - KEYS_HELD), 1));
        return () -> { engine.apply(step); engine.freeKey(free); };
      }
      case "ship": { // A new object, on its saga's shard.
        var lines = List.of(new Checkout.Line(key(), 1), new Checkout.Line(key(), 2), new Checkout.Line(key(), 1));
        var ship = new Order.Ship(new Order.Shipment(key(), lines, 500, 1500, "ch_" + n), "GB");
        var step = received(new Envelope.Step(new Address("checkout", "order-1234567-" + n), new Address("order", "order-1234567-" + n), new StepKey(Bytes.mix(~n), 5), "ship", body(ship), true, 0));
        var free = new Envelope.FreeKey(step.to().hash(), step.key());
        return () -> { engine.apply(step); engine.freeKey(free); };
      }
      case "event": {
        var event = event("customer", key(), new Customer.Track(n, null));
        return () -> engine.deliver(event);
      }
      case "call": {
        var call = new Request.Call(address("customer", key()), "track", ("{\"seq\":" + n + "}").getBytes(), "request-" + n, "", "", "driver");
        return () -> { if (engine.call(call.address(), call).status() != 200) throw new Error(); };
      }
      case "read": {
        var address = address("stock", key());
        return () -> engine.read(address);
      }
      case "idle": // What each round asks of a shard's objects.
        return () -> { if (engine.anyScheduleDue() | engine.anyEventDue() | engine.anyToPurge()) throw new Error(); };
      case "stack": // What each read of a collection begins with.
        return SpareStack::require;
      default: { // Two turns: one sets a schedule, and the other is its firing.
        var event = event("customer", "r" + key(), new Customer.Remind("r", 1000));
        return () -> { engine.deliver(event); engine.fireSchedules(); };
      }
    }
  }

  static Address stock(long step) { return new Address("stock", "key-" + (Bytes.mix(~step) & OBJECTS - 1)); }

  int commit() {
    context.batch.takeOutputs();
    byte[] batch = context.rows.seal(context.passed());
    state.apply(new Position(1, state.applied() + 1), batch);
    context.rows.committed();
    return batch.length;
  }

  /** The medians of 200 batches: ns in turns, ns in the commit, bytes allocated and bytes logged. */
  public long[] measure(String kind) throws Exception {
    long[][] samples = new long[4][200];
    if (serial == 0) restock();
    Work[] work = new Work[BATCH];
    for (int b = 0; b < 200; b++) {
      Arrays.setAll(work, i -> make(kind));
      context.time.readClocks();
      long heap = THREADS.getCurrentThreadAllocatedBytes(), began = System.nanoTime();
      context.slice.begin(WorkClass.RUNNING, began, began + 1_000_000_000);
      for (Work each : work) each.run();
      long ran = System.nanoTime();
      samples[3][b] = commit();
      samples[1][b] = System.nanoTime() - ran;
      samples[0][b] = ran - began;
      samples[2][b] = THREADS.getCurrentThreadAllocatedBytes() - heap;
      if (state.unsavedBytes() > 16 << 20) state.checkpoint(index -> {});
    }
    return Arrays.stream(samples).mapToLong(s -> { Arrays.sort(s); return s[100] / BATCH; }).toArray();
  }

  public static Thread newThread(Runnable body) { return new LoopThread(null, body, "loop"); }

  void restock() {
    for (int i = 0; i < OBJECTS; i++) engine.deliver(event("stock", "key-" + i, new Stock.Restock(1_000_000_000)));
    commit();
  }
}
