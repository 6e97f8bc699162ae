import dev.skald.client.AsyncClient;
import dev.skald.client.SagaStatus;
import dev.skald.client.SkaldClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Times each path on a running cluster, and prints a line for it. */
public final class Driver {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration WAIT = Duration.ofSeconds(40);
  private static final int DOCUMENTS = 32;
  private static final int REMINDERS = 60_000;

  /** One client's round of requests, which says how many operations it made. */
  private interface Round {
    int run(Connection http) throws Exception;
  }

  private final AtomicLong ids = new AtomicLong();
  private final List<URI> nodes;
  private final List<String> pids;
  private final String token = System.getenv("SKALD_TOKEN");
  private final Pattern wanted;
  private final long millis;
  private final AsyncClient client;

  private Driver(String[] args) {
    nodes = Stream.of(args[0].split(",")).map(URI::create).toList();
    pids = List.of(args[1].split(","));
    wanted = Pattern.compile(args[2]);
    millis = (long) (1000 * Double.parseDouble(args[3]));
    client = SkaldClient.connect(Shop.APP, nodes, token).async();
  }

  public static void main(String[] args) throws Exception {
    Driver driver = new Driver(args);
    driver.events();
    driver.reads();
    driver.schedules();
    driver.collections();
    driver.sagas();
    driver.feed();
    // Last, so that no other path pays for compacting what they write.
    driver.largeStates("text", new Shop.Document.Replace(text(100_000), List.of()));
    driver.largeStates("list", new Shop.Document.Replace("", cart(3400).lines()));
    System.exit(0);
  }

  private void events() throws Exception {
    time("events-batch", 16, http -> addInBatch(http, Driver::skewedKey));
    time("events-http", 64, http -> call(http, "counter/" + skewedKey() + "/add", "{\"amount\":1}"));
    time("events-client", 16, many(200, i -> client.send(new Shop.Counter.Add(1), skewedKey())));
    time(
        "forwards-client",
        16,
        many(200, i -> client.send(new Shop.Counter.Forward(skewedKey()), skewedKey())));
    long sent =
        time("hot-batch", 8, http -> addInBatch(http, () -> "hot"))
            + time("hot-client", 8, many(200, i -> client.send(new Shop.Counter.Add(1), "hot")));
    check(count("hot").join() == sent, "the hot object's count");
  }

  private void reads() throws Exception {
    time("reads-http", 32, http -> expect(http.get("/v1/objects/counter/" + skewedKey()), "count"));
    time("reads-client", 4, many(16, i -> count(skewedKey())));
  }

  private void schedules() throws Exception {
    long tomorrow = System.currentTimeMillis() + 86_400_000;
    time(
        "schedules-set",
        16,
        many(200, i -> remind(skewedKey(), tomorrow + ids.incrementAndGet())));
    if (wants("schedules-fire")) {
      fire("warm");
      System.out.println("schedules-fire " + fire("due"));
    }
  }

  /** A shard fires in order of time, so a few later reminders show when all have fired. */
  private String fire(String prefix) throws Exception {
    long due = System.currentTimeMillis() + 4000;
    all(REMINDERS, i -> remind(prefix + i, due));
    all(24, i -> remind(prefix + "-last" + i, due + 1));
    long early = due - 50 - System.currentTimeMillis();
    Thread.sleep(Math.max(0, early));
    Usage start = Usage.now(pids);
    for (int i = 0; i < 24; i++) {
      while (count(prefix + "-last" + i).join() == 0) {
        check(System.currentTimeMillis() < due + 60_000, "a reminder's firing");
        Thread.sleep(20);
      }
    }
    String figures = Usage.now(pids).since(start, REMINDERS);
    all(100, i -> count(prefix + i * 599).thenAccept(count -> check(count == 1, "a reminder")));
    return early < 0 ? "NaN NaN NaN" : figures;
  }

  private void collections() throws Exception {
    time(
        "collections-put",
        16,
        many(200, i -> client.send(new Shop.Counter.Put(skewedKey()), "put" + i)));
    all(1600, i -> client.send(new Shop.Counter.Put("s" + i / 16), "page" + i % 16));
    time(
        "collections-get",
        4,
        many(
            16,
            i ->
                client
                    .call(new Shop.Counter.Sum(100), "page" + i)
                    .thenAccept(sum -> check(sum == 100, "a sum"))));
    time(
        "collections-page",
        4,
        many(
            16,
            i ->
                client
                    .call(new Shop.Counter.Page(100), "page" + i)
                    .thenAccept(page -> check(page.lines().size() == 100, "a page"))));
  }

  private void sagas() throws Exception {
    for (int lines : new int[] {1, 60}) {
      time(
          "carts-" + lines + "-http",
          64,
          http -> {
            String body = JSON.writeValueAsString(cart(lines));
            return expect(
                http.send("PUT /v1/sagas/buy/" + id(), "Prefer: wait=40\r\n", body), "completed");
          });
      time(
          "carts-" + lines + "-stream",
          8,
          many(
              lines == 1 ? 64 : 8,
              i -> client.run(Shop.BUY, id(), cart(lines), WAIT).thenAccept(Driver::completed)));
    }
    Shop.Line line = new Shop.Line("s", 1);
    String body = JSON.writeValueAsString(line);
    time(
        "signals-http",
        64,
        http -> {
          String saga = "/v1/sagas/approve/" + id();
          http.send("PUT " + saga, "", body);
          return expect(http.send("POST " + saga + "/signals/go", "", body), "completed");
        });
    time(
        "signals-client",
        4,
        many(
            16,
            i -> {
              String id = id();
              return client
                  .start(Shop.APPROVE, id, line)
                  .thenCompose(started -> client.signal(Shop.APPROVE, id, "go", line))
                  .thenAccept(Driver::completed);
            }));
  }

  /** Reads the same 30,000 entries again and again. */
  private void feed() throws Exception {
    if (!wants("feed-http")) {
      return;
    }
    JsonNode cursors;
    try (Connection http = new Connection(nodes.getFirst(), token)) {
      cursors = JSON.readTree(http.get("/v1/changes/counter")).path("next");
    }
    all(30_000, i -> client.send(new Shop.Counter.Add(1), skewedKey()));
    time(
        "feed-http",
        4,
        http -> {
          int entries = 0;
          for (JsonNode cursor : cursors) {
            JsonNode page;
            do {
              page =
                  JSON.readTree(
                      http.get("/v1/changes/counter?limit=1000&cursor=" + cursor.asString()));
              entries += page.path("entries").size();
              cursor = page.path("next").path(0);
            } while (!page.path("caughtUp").asBoolean(false));
          }
          check(entries == 30_000, "the feed's length");
          return entries;
        });
  }

  private void largeStates(String kind, Shop.Document.Replace content) throws Exception {
    Supplier<String> key = () -> kind + ThreadLocalRandom.current().nextInt(DOCUMENTS);
    String name = "100kb-" + kind;
    all(DOCUMENTS, i -> client.send(content, kind + i));
    time(name + "-read", 8, http -> expect(http.get("/v1/objects/document/" + key.get()), "edits"));
    time(name + "-read-client", 2, many(4, i -> client.state(Shop.Document.class, key.get())));
    time(name + "-touch", 16, http -> call(http, "document/" + key.get() + "/touch", "{}"));
    time(name + "-send-client", 4, many(4, i -> client.send(content, key.get())));
  }

  /** Gives the number of operations, with those of the warm-up. */
  private long time(String name, int clients, Round round) throws Exception {
    if (!wants(name)) {
      return 0;
    }
    AtomicLong done = new AtomicLong();
    AtomicBoolean going = new AtomicBoolean(true);
    List<Future<?>> running = new ArrayList<>();
    String figures;
    try (var threads = Executors.newFixedThreadPool(clients)) {
      for (int i = 0; i < clients; i++) {
        URI node = nodes.get(i % nodes.size());
        running.add(
            threads.submit(
                () -> {
                  try (Connection http = new Connection(node, token)) {
                    while (going.get()) {
                      done.addAndGet(round.run(http));
                    }
                  }
                  return null;
                }));
      }
      try {
        Usage start = Usage.onceWarm(pids);
        long before = done.get();
        Thread.sleep(millis);
        figures = Usage.now(pids).since(start, done.get() - before);
      } finally {
        going.set(false);
      }
    }
    for (Future<?> each : running) {
      each.get();
    }
    System.out.println(name + " " + figures);
    return done.get();
  }

  private boolean wants(String name) {
    return wanted.matcher(name).find();
  }

  private static Round many(int count, IntFunction<CompletableFuture<?>> request) {
    return http -> all(count, request);
  }

  private static int all(int count, IntFunction<CompletableFuture<?>> request) {
    CompletableFuture.allOf(
            IntStream.range(0, count).mapToObj(request).toArray(CompletableFuture[]::new))
        .join();
    return count;
  }

  private int call(Connection http, String path, String body) throws Exception {
    http.send("POST /v1/objects/" + path, "Idempotency-Key: " + id() + "\r\n", body);
    return 1;
  }

  private int addInBatch(Connection http, Supplier<String> key) throws Exception {
    String add = "{\"type\":\"counter\",\"handler\":\"add\",\"body\":{\"amount\":1},\"key\":\"";
    String batch =
        Stream.generate(() -> add + key.get() + "\",\"idempotencyKey\":\"" + id() + "\"}")
            .limit(200)
            .collect(Collectors.joining(",", "[", "]"));
    int applied = 0;
    for (JsonNode answer : JSON.readTree(http.send("POST /v1/batch", "", batch))) {
      int status = answer.path("status").asInt();
      check(status == 200 || status == 429, "a status in a batch");
      applied += status == 200 ? 1 : 0;
    }
    return applied;
  }

  private CompletableFuture<Void> remind(String key, long at) {
    return client.send(new Shop.Counter.Remind(at), key);
  }

  private CompletableFuture<Long> count(String key) {
    return client.state(Shop.Counter.class, key).thenApply(Shop.Counter::count);
  }

  private String id() {
    return "id-" + ids.incrementAndGet();
  }

  /** One of 100,000 keys, of which the first hundred get a tenth of the traffic. */
  private static String skewedKey() {
    return "k" + (int) (100_000 * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
  }

  private static Shop.Cart cart(int lines) {
    return new Shop.Cart(
        Stream.generate(() -> new Shop.Line(skewedKey(), 1)).limit(lines).toList());
  }

  private static String text(int length) {
    return new String(ThreadLocalRandom.current().ints(length, 'a', 'z').toArray(), 0, length);
  }

  private static void completed(SagaStatus status) {
    check(status.phase() == SagaStatus.Phase.COMPLETED, "a saga's end");
  }

  private static int expect(String answer, String word) {
    check(answer.contains(word), answer);
    return 1;
  }

  private static void check(boolean right, String what) {
    if (!right) {
      throw new IllegalStateException("wrong: " + what);
    }
  }
}
