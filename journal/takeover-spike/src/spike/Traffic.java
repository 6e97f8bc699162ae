package spike;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Writes the log of one of nine shards at 67,000 checkouts a second: its own sagas, and as many
 * steps of other shards' sagas. A batch is 2 ms. Values are JSON, and a tenth of cards are declined.
 */
final class Traffic {
  private static final int CHECKOUTS_IN_BATCH = 15, PEERS = 8, PROVIDER_BATCHES = 25;
  private static final byte[] NONE = {};

  final Buf log = new Buf(new byte[1 << 29], 1);

  /** The sagas that wait for a provider that does not answer, and their calls' branches. */
  final List<long[]> stuck = new ArrayList<>();

  int toStick;

  /** Whether a saga that has waited a second leaves memory, and is logged as whole rows from then on. */
  boolean spills;

  long checkouts;

  private final SplittableRandom random;
  private final Map<Long, List<Runnable>> due = new HashMap<>();
  private final Buf fields = new Buf(new byte[1 << 16], 0);
  private final int[] parcelBytes = new int[PEERS];
  private long batch;
  private long steps;

  Traffic(long seed) {
    random = new SplittableRandom(seed);
  }

  void writeBatch() {
    for (int i = 0; i < CHECKOUTS_IN_BATCH; i++) {
      start(++checkouts);
    }
    due.getOrDefault(batch, List.of()).forEach(Runnable::run);
    due.remove(batch);
    for (int peer = 0; peer < PEERS; peer++) {
      byte[] parcel = key(Ledger.PARCEL, peer + "/" + batch), mark = key(Ledger.MARK, "" + peer);
      byte[] messages = new byte[parcelBytes[peer]];
      parcelBytes[peer] = 0;
      record(Ledger.INSERT, out -> out.field(parcel).field(messages));
      record(Ledger.PUT, out -> out.field(mark).text("" + batch));
      after(3, () -> record(Ledger.DELETE, out -> out.field(parcel)));
    }
    batch++;
  }

  void retry(long[] call) {
    if (spills) {
      record(Ledger.PUT, out -> out.field(key(Ledger.SPILLED, "call " + call[0])).field(new byte[180]));
    } else {
      attempt(call);
    }
  }

  private void attempt(long[] call) {
    record(Ledger.ATTEMPT, out -> out.num(call[0]).u8((int) call[1]).num(1_800_000_000_000L));
  }

  private void start(long saga) {
    String id = "order-" + Long.toHexString(random.nextLong()), customer = "c" + random.nextInt(4_400_000);
    List<String> objects = new ArrayList<>();
    StringBuilder cart = new StringBuilder("{\"customer\":\"" + customer + "\",\"lines\":[");
    do {
      String sku = "s" + (int) Math.pow(330_000, random.nextDouble());
      objects.add("stock/" + sku);
      cart.append("{\"sku\":\"").append(sku).append("\",\"quantity\":1},");
    } while (random.nextDouble() < 0.41);
    cart.append("],\"walletAmount\":500,\"cardAmount\":1500,\"card\":\"ok\",\"address\":{\"country\":\"GB\"},\"note\":null}");
    record(Ledger.START, out -> out.num(saga).text(id).num(1_800_000_030_000L).text(cart.toString()));
    int lines = objects.size();
    objects.add("wallet/" + customer);
    List<byte[]> keys = new ArrayList<>();
    run(saga, id, objects.subList(0, lines), 0, keys);
    after(4, () -> run(saga, id, objects.subList(lines, lines + 1), lines, keys));
    after(8, () -> charge(saga, id, objects, keys, cart.toString()));
  }

  private void run(long saga, String id, List<String> objects, int first, List<byte[]> keys) {
    stage(saga, objects);
    for (int i = 0; i < objects.size(); i++) {
      int branch = first + i;
      String object = objects.get(i);
      byte[] step = key(Ledger.STEP_KEY, Long.toString(++steps, 36));
      keys.add(step);
      post(75);
      after(2, () -> turn(object, "{\"available\":99999123,\"reserved\":877}", step, id, true));
      after(2, () -> post(20));
      after(3, () -> settle(saga, branch, 1, ""));
    }
  }

  private void charge(long saga, String id, List<String> objects, List<byte[]> keys, String cart) {
    int branch = objects.size();
    stage(saga, List.of("payments"));
    String call = "0123456789abc/v1/charges{\"reference\":\"" + id + "\",\"amount\":1500,\"card\":\"ok\"}";
    record(Ledger.CALL, out -> out.num(saga).u8(branch).text(call));
    attempt(new long[] {saga, branch});
    if (stuck.size() < toStick) {
      stuck.add(new long[] {saga, branch});
      if (spills) {
        after(500, () -> record(Ledger.SPILL, out -> out.num(saga).field(key(Ledger.SPILLED, id)).field(new byte[300])
            .field(key(Ledger.SPILLED, "call " + saga)).field(new byte[180])));
      }
    } else if (random.nextInt(10) == 0) {
      after(PROVIDER_BATCHES, () -> settle(saga, branch, 2, "the card was declined"));
      for (int i = 0; i < branch; i++) {
        int undone = i;
        after(PROVIDER_BATCHES + 2, () -> turn(objects.get(undone), "{\"available\":99999124,\"reserved\":876}", keys.get(undone), id, false));
        after(PROVIDER_BATCHES + 2, () -> post(60));
        after(PROVIDER_BATCHES + 4, () -> settle(saga, undone, 3, ""));
      }
      after(PROVIDER_BATCHES + 5, () -> end(saga, id, keys));
    } else {
      after(PROVIDER_BATCHES, () -> {
        settle(saga, branch, 1, "\"ch_ai2fvz_1234567\"");
        stage(saga, List.of("order/" + id));
        byte[] step = key(Ledger.STEP_KEY, Long.toString(++steps, 36));
        keys.add(step);
        turn("order/" + id, cart, step, id, true);
        settle(saga, branch + 1, 1, "");
        end(saga, id, keys);
      });
    }
  }

  private void stage(long saga, List<String> targets) {
    record(Ledger.STAGE, out -> {
      out.num(saga).num(targets.size());
      targets.forEach(out::text);
    });
  }

  private void settle(long saga, int branch, int verdict, String result) {
    record(Ledger.SETTLE, out -> out.num(saga).u8(branch).u8(verdict).text(result));
  }

  private void turn(String object, String state, byte[] step, String sender, boolean first) {
    String message = state.length() > 60 ? state : "{\"quantity\":1}";
    record(Ledger.TURN, out -> out.field(key(Ledger.OBJECT, object)).text(state).field(step).text(sender + message).u8(first ? 1 : 0));
  }

  private void end(long saga, String id, List<byte[]> keys) {
    record(Ledger.END, out -> out.num(saga).field(key(Ledger.OUTCOME, id)).field(new byte[36])
        .field(key(Ledger.NAME, id.substring(8))).field(NONE));
    for (byte[] step : keys) {
      post(14);
      after(2, () -> record(Ledger.DELETE, out -> out.field(step)));
    }
  }

  private void post(int bytes) {
    parcelBytes[random.nextInt(PEERS)] += bytes;
  }

  private void after(int batches, Runnable work) {
    due.computeIfAbsent(batch + batches, any -> new ArrayList<>()).add(work);
  }

  private void record(int kind, Consumer<Buf> write) {
    fields.at = 0;
    write.accept(fields);
    log.u8(kind).field(java.util.Arrays.copyOf(fields.bytes, fields.at));
  }

  static byte[] key(byte table, String name) {
    long mixed = name.hashCode() * 0x9E3779B97F4A7C15L;
    byte[] text = name.getBytes(UTF_8);
    int hash = (int) ((mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L >>> 32);
    return ByteBuffer.allocate(5 + text.length).put(table).putInt(hash).put(text).array();
  }
}
