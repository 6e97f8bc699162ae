package dev.skald.simulation.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Message;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.check.Violation;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Sends requests to nodes picked at random, and knows how many are still under way. */
public final class Client {
  private static final long PATIENCE_MILLIS = 120_000;

  private final Cluster cluster;
  private final RandomGenerator random;
  private int open;
  private int names;
  private Consumer<Request> writes = request -> {};

  public Client(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.newRandom();
  }

  /** Gives {@code reader} each start, signal, cancel and keyed call from now on, once. */
  public void copyWritesTo(Consumer<Request> reader) {
    Set<Request> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    writes =
        request -> {
          boolean repeatable =
              request instanceof Request.Start
                  || request instanceof Request.Signal
                  || request instanceof Request.Cancel
                  || (request instanceof Request.Invoke call && !call.idempotencyKey().isEmpty());
          if (repeatable && seen.add(request)) {
            reader.accept(request);
          }
        };
  }

  /** Whether nothing is in flight or waiting to be sent. */
  public boolean idle() {
    return open == 0;
  }

  /** A name that has not been used in this run. */
  public String newName(String prefix) {
    return prefix + ++names;
  }

  /** A call with an idempotency key of its own. */
  public Request.Invoke call(String type, String key, Message<?> message) {
    return call(type, key, message, newName("k"));
  }

  public static Request.Invoke call(
      String type, String key, Message<?> message, String idempotencyKey) {
    String name = message.getClass().getSimpleName();
    String handler = Character.toLowerCase(name.charAt(0)) + name.substring(1);
    return Request.invoke(type, key, handler, Json.write(message), idempotencyKey);
  }

  /** One attempt. */
  public void once(List<Request> batch, Consumer<List<Response>> done) {
    batch.forEach(writes);
    open++;
    cluster
        .node(random.nextInt(cluster.nodes().size()))
        .submit(
            batch,
            responses -> {
              open--;
              done.accept(responses);
            });
  }

  /** One attempt. */
  public void once(Request request, Consumer<Response> done) {
    once(List.of(request), responses -> done.accept(responses.getFirst()));
  }

  /** Repeats a request until it gets an answer that a repeat would not change. */
  public void persist(Request request, Consumer<Response> done) {
    once(
        request,
        response -> {
          if (worthRepeating(response)) {
            soon(() -> persist(request, done));
          } else {
            done.accept(response);
          }
        });
  }

  /** Repeats a request until it is answered, which must be with success. */
  public void persist(Request request) {
    persist(request, response -> requireSuccess(request, response));
  }

  /** As {@link #persist}, while time passes. */
  public Response ask(Request request) {
    return ask(List.of(request)).getFirst();
  }

  /** Asks many things at once, of which none may depend on another. */
  public List<Response> ask(List<Request> requests) {
    Response[] responses = new Response[requests.size()];
    int[] missing = {requests.size()};
    for (int i = 0; i < requests.size(); i++) {
      int place = i;
      persist(
          requests.get(i),
          response -> {
            responses[place] = response;
            missing[0]--;
          });
    }
    Invariant.EVERYTHING_ENDS.require(
        cluster.time().runUntil(() -> missing[0] == 0, PATIENCE_MILLIS),
        () ->
            "No outcome for "
                + Trace.describe(requests.get(Arrays.asList(responses).indexOf(null))));
    return List.of(responses);
  }

  /** The body of the answer, which must be a success. */
  public JsonNode askOk(Request request) {
    return Json.tree(requireSuccess(request, ask(request)).body());
  }

  /** Every shard's stalled work. */
  public List<JsonNode> stalled() {
    List<JsonNode> rows = new ArrayList<>();
    String cursor = "";
    do {
      int hash = Bytes.getInt(Arrays.copyOf(Cursors.decode(cursor), Integer.BYTES), 0);
      JsonNode page = askOk(new Request.ListStalled(hash, cursor, 1000));
      page.path("stalled").forEach(rows::add);
      cursor = page.path("next").isString() ? page.path("next").asString() : "";
    } while (!cursor.isEmpty());
    return rows;
  }

  /** Dismisses a row of {@link #stalled}. */
  public void dismiss(JsonNode row) {
    Address owner = new Address(row.path("type").asString(), row.path("key").asString());
    askOk(new Request.Dismiss(owner, row.path("refused").asString()));
  }

  public <S> S state(String type, String key, Class<S> stateType) {
    return states(type, List.of(key), stateType).getFirst();
  }

  public <S> List<S> states(String type, List<String> keys, Class<S> stateType) {
    List<Request> reads = keys.stream().<Request>map(key -> Request.read(type, key)).toList();
    List<Response> answers = ask(reads);
    return IntStream.range(0, keys.size())
        .mapToObj(i -> stateOf(requireSuccess(reads.get(i), answers.get(i)), stateType))
        .toList();
  }

  public static <S> S stateOf(Response read, Class<S> stateType) {
    return Json.mapper().treeToValue(Json.tree(read.body()).path("state"), stateType);
  }

  /** Runs {@code task} after a client's usual pause before a repeat. */
  public void soon(Runnable task) {
    later(random.nextLong(1, 2L << random.nextInt(4, 10)), task);
  }

  public void later(long millis, Runnable task) {
    open++;
    cluster
        .time()
        .afterMillis(
            millis,
            () -> {
              open--;
              task.run();
            });
  }

  static boolean worthRepeating(Response response) {
    return response.status() == 429 || response.status() == 503 || response.status() == 500;
  }

  /** Whether the answer promises that this attempt had no effect, and never will. */
  static boolean refused(Response response) {
    return response.status() >= 400 && response.status() <= 500;
  }

  static Response requireSuccess(Request request, Response response) {
    if (response.status() >= 300) {
      throw unexpected(request, response);
    }
    return response;
  }

  static Violation unexpected(Request request, Response response) {
    return Invariant.NO_INTERNAL_ERROR.broken(
        "%s was answered %d %s"
            .formatted(
                Trace.describe(request), response.status(), new String(response.body(), UTF_8)));
  }
}
