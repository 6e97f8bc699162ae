import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs the scenarios of README.md, and exits with 1 if any misses its mark. */
public final class Floods {
  private static final String TOKEN = System.getenv("SKALD_TOKEN");
  private static final String OTHER_TOKEN = System.getenv("OTHER_TOKEN");
  private static final int BATCH = 200;
  private static final int OVERLOAD = 5;
  private static final int WARM_UP_SECONDS = 40;

  private final SplittableRandom random = new SplittableRandom();
  private final Sockets sockets;
  private final int seconds;
  private final int bulk;
  private long ids;
  private boolean missed;

  private Floods(Sockets sockets, int seconds, int bulk) {
    this.sockets = sockets;
    this.seconds = seconds;
    this.bulk = bulk;
  }

  public static void main(String[] args) throws IOException {
    List<Integer> ports = Arrays.stream(args[0].split(",")).map(Integer::valueOf).toList();
    Sockets sockets = new Sockets(ports, Integer.parseInt(args[1]));
    Floods floods = new Floods(sockets, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    floods.run(WARM_UP_SECONDS, floods.checkouts().from(1000));
    for (String scenario : Arrays.copyOfRange(args, 4, args.length)) {
      System.out.println(scenario);
      floods.play(scenario);
    }
    System.exit(floods.missed ? 1 : 0);
  }

  private void play(String scenario) throws IOException {
    switch (scenario) {
      case "checkouts" -> overload(this::checkouts, capacity());
      case "batches" -> overload(this::batches, capacityOf(batches().from(24), 15));
      case "customer" -> unfair(capacity(), checkouts(TOKEN, () -> "greedy"));
      case "token" -> unfair(capacity(), checkouts(OTHER_TOKEN, this::anyKey));
      case "time-outs", "signals", "events", "schedules" -> bulk(scenario, capacity());
      default -> throw new IllegalArgumentException("There is no scenario " + scenario);
    }
    drain();
  }

  private double capacity() throws IOException {
    return capacityOf(checkouts().from(1000), 2);
  }

  private double capacityOf(Stream flatOut, int warmUpSeconds) throws IOException {
    run(warmUpSeconds, flatOut);
    run(5, flatOut);
    report("capacity", flatOut, true);
    double found = flatOut.finishedPerSecond();
    drain();
    return found;
  }

  private void overload(Supplier<Stream> kind, double most) throws IOException {
    Stream flood = kind.get().at(OVERLOAD * most);
    run(seconds, flood);
    report("while the code that refuses is compiled", flood, true);
    run(seconds, flood);
    double share = flood.finishedPerSecond() / most;
    report("%.0f%% of capacity".formatted(100 * share), flood, share >= 0.8);
    Stream calm = kind.get().at(most / 2);
    run(1, calm);
    run(2, calm);
    report("a second later, at half", calm, calm.refusedShare() == 0);
  }

  private void unfair(double most, Stream flood) throws IOException {
    Stream others = checkouts().at(most / 4);
    run(seconds, others, flood.at(3 * most));
    report("the flood", flood, true);
    report("the others", others, others.refusedShare() < 0.01);
  }

  /** Sets up work that falls due at one instant, and runs checkouts until it is all done. */
  private void bulk(String kind, double most) throws IOException {
    long began = System.currentTimeMillis();
    long setUpMillis = (long) (1000 * bulk / most / (kind.equals("events") ? 20 : 1));
    long planned = began + setUpMillis + 5000;
    int[] first = {-Shop.GROUP};
    Stream setUp =
        new Stream(
            1,
            () ->
                request(
                    "POST /v1/objects/counter/" + kind + (first[0] += Shop.GROUP) + "/prepare",
                    TOKEN,
                    "{\"kind\":\"%s\",\"first\":%d,\"dueAt\":%d}".formatted(kind, first[0], planned)));
    runUntil(() -> first[0] + Shop.GROUP >= bulk, setUp.at(1000.0 * bulk / Shop.GROUP / setUpMillis));
    drain();
    long pieces = setUp.finished() * Shop.GROUP;
    runUntil(() -> System.currentTimeMillis() >= planned - 3000);
    Stream live = checkouts().at(most / 3);
    runUntil(() -> System.currentTimeMillis() >= planned, live);
    report("checkouts before", live, true);
    long dueAt = System.currentTimeMillis();
    long[] done = {0};
    long[] askAt = {0};
    runUntil(
        () -> {
          if (System.currentTimeMillis() >= askAt[0]) {
            askAt[0] = System.currentTimeMillis() + 200;
            readTally(kind, done);
          }
          return done[0] >= pieces / Shop.GROUP || System.currentTimeMillis() > dueAt + 180_000;
        },
        live);
    report("checkouts meanwhile", live, live.refusedShare() < 0.01);
    double took = (System.currentTimeMillis() - dueAt) / 1000.0;
    long ended = done[0] * Shop.GROUP;
    report("the bulk", "%,d of %,d in %.1f s".formatted(ended, pieces, took), ended == pieces);
  }

  private void readTally(String kind, long[] count) {
    try {
      sockets.send(
          request("GET /v1/objects/counter/" + kind, OTHER_TOKEN, ""),
          answer -> {
            if (answer.startsWith("HTTP/1.1 200")) {
              count[0] = Long.parseLong(answer.replaceAll("(?s).*\"count\":(\\d+).*", "$1"));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stream checkouts() {
    return checkouts(TOKEN, this::anyKey);
  }

  /** Nothing runs out, since each takes none of its items and nothing from its wallet. */
  private Stream checkouts(String token, Supplier<String> customers) {
    return new Stream(
        1,
        () ->
            request(
                "PUT /v1/sagas/checkout/" + ids++,
                token,
                ("{\"customer\":\"" + customers.get() + "\",\"lines\":[" + line() + "," + line())
                    + "],\"walletAmount\":0,\"cardAmount\":1,\"card\":\"ok\","
                    + "\"address\":{\"country\":\"GB\"}}"));
  }

  private String line() {
    return "{\"sku\":\"" + random.nextInt(1000) + "\",\"quantity\":0}";
  }

  /** Making each batch afresh would take more than the driver's core. */
  private Stream batches() {
    String[] made = new String[500];
    Arrays.setAll(made, any -> batch());
    return new Stream(BATCH, () -> made[random.nextInt(made.length)]);
  }

  private String batch() {
    StringJoiner calls = new StringJoiner(",", "[", "]");
    for (int i = 0; i < BATCH; i++) {
      calls.add(
          "{\"type\":\"customer\",\"key\":\"" + anyKey() + "\",\"handler\":\"track\",\"body\":{\"seq\":1}}");
    }
    return request("POST /v1/batch", TOKEN, calls.toString());
  }

  private String anyKey() {
    return "c" + random.nextInt(50_000);
  }

  private static String request(String line, String token, String body) {
    return (line + " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer " + token)
        + ("\r\nPrefer: wait=30\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private void report(String what, Object figures, boolean met) {
    missed |= !met;
    System.out.printf("  %s: %s%s%n", what, figures, met ? "" : "  MISSED");
  }

  private void run(int seconds, Stream... streams) throws IOException {
    long end = System.nanoTime() + seconds * 1_000_000_000L;
    runUntil(() -> System.nanoTime() >= end, streams);
  }

  private void drain() throws IOException {
    long end = System.currentTimeMillis() + 40_000;
    runUntil(() -> sockets.open() == 0 || System.currentTimeMillis() > end);
  }

  private void runUntil(BooleanSupplier over, Stream... streams) throws IOException {
    for (Stream stream : streams) {
      stream.countAnew(System.nanoTime());
    }
    while (!over.getAsBoolean()) {
      for (Stream stream : streams) {
        stream.sendDue(sockets, System.nanoTime());
      }
      sockets.poll();
    }
  }
}
