package dev.skald.client;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Index;
import dev.skald.api.Message;
import dev.skald.api.Query;
import dev.skald.api.Saga;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.json.ReadableTypes;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * The methods of {@link SkaldClient}, returning futures. A future fails with a {@link Refusal} or a
 * {@link SkaldException}; cancelling it does not withdraw the request.
 *
 * <p>An object handles events and commands in the order in which they were passed here, whether or
 * not the earlier ones have been answered. A method blocks only while the client's queue is full.
 * Continuations run on the client's threads, and hold up other answers if they block.
 *
 * <p>If a write fails without effect, and not by a verdict on that call itself, the calls to its
 * object that were passed before its future failed get 429. While they are repeated under their
 * keys, a new call gets 429 too, until the future of the oldest that is left has failed. If the
 * write's outcome is unknown, they get 412, since it might still arrive after them. Queries, and
 * calls with the caller's own keys, slow an object's calls, since each batch then awaits the last.
 */
public final class AsyncClient {
  private static final Pattern FRESH_KEY = Pattern.compile("[\\w-]{20}\\.[0-9a-z]{1,13}");

  /** How a handler's result is given to the caller. */
  enum Form {
    TYPED,
    JSON
  }

  private final Catalog catalog;
  private final AnswerTypes types;
  private final Transport transport;
  private final Budget budget;
  private final Batcher batcher;
  private final Requests requests;
  private final Doubts doubts = new Doubts();
  private final String keyPrefix;
  private final AtomicLong keys = new AtomicLong();

  AsyncClient(App app, ClientOptions options) {
    catalog = new Catalog(app);
    types = catalog.answerTypes();
    transport = new Transport(options);
    budget = new Budget(options);
    batcher = new Batcher(transport, budget);
    requests = new Requests(transport, budget);
    byte[] random = new byte[15];
    new SecureRandom().nextBytes(random);
    keyPrefix = Base64.getUrlEncoder().encodeToString(random) + ".";
  }

  public CompletableFuture<Void> send(Event<?> event, String key) {
    return submit(event, key, freshKey(), true, Form.TYPED);
  }

  public CompletableFuture<Void> send(Event<?> event, String key, String idempotencyKey) {
    return underGivenKey(event, key, idempotencyKey, Form.TYPED);
  }

  public <R> CompletableFuture<R> call(Command<?, R> command, String key) {
    return submit(command, key, freshKey(), true, Form.TYPED);
  }

  public <R> CompletableFuture<R> call(Command<?, R> command, String key, String idempotencyKey) {
    return underGivenKey(command, key, idempotencyKey, Form.TYPED);
  }

  /** The query sees every call to its object that was passed here before it. */
  public <R> CompletableFuture<R> call(Query<?, R> query, String key) {
    return submit(query, key, "", false, Form.TYPED);
  }

  public CompletableFuture<JsonNode> callJson(Command<?, ?> command, String key) {
    return submit(command, key, freshKey(), true, Form.JSON);
  }

  public CompletableFuture<JsonNode> callJson(
      Command<?, ?> command, String key, String idempotencyKey) {
    return underGivenKey(command, key, idempotencyKey, Form.JSON);
  }

  public CompletableFuture<JsonNode> callJson(Query<?, ?> query, String key) {
    return submit(query, key, "", false, Form.JSON);
  }

  /** The read doesn't wait for unanswered calls. */
  public <S> CompletableFuture<S> state(Class<S> type, String key) {
    Function<JsonNode, S> state = readerOf(type);
    return requests.send(readObject(type, key)).thenApply(state);
  }

  public CompletableFuture<JsonNode> stateJson(Class<?> type, String key) {
    return requests.send(readObject(type, key)).thenApply(AsyncClient::stateIn);
  }

  public CompletableFuture<JournalPage> journal(
      Class<?> type, String key, String cursor, int limit) {
    return page(readObject(type, key, "journal"), cursor, limit);
  }

  public CompletableFuture<JournalPage> journal(
      Saga<?, ?> saga, String id, String cursor, int limit) {
    return page(toSaga("GET", saga, id, "journal"), cursor, limit);
  }

  public <S extends Record> CompletableFuture<IndexPage<S>> find(
      Index<S> index, List<?> values, String cursor, int limit) {
    return find(index, values, Index.Range.ALL, cursor, limit);
  }

  public <S extends Record> CompletableFuture<IndexPage<S>> find(
      Index<S> index, List<?> values, Index.Range range, String cursor, int limit) {
    return find(lookUp(index, values, range).page(cursor, limit), readerOf(index.stateType()));
  }

  public CompletableFuture<IndexPage<JsonNode>> findJson(
      Index<? extends Record> index, List<?> values, String cursor, int limit) {
    return findJson(index, values, Index.Range.ALL, cursor, limit);
  }

  public CompletableFuture<IndexPage<JsonNode>> findJson(
      Index<? extends Record> index, List<?> values, Index.Range range, String cursor, int limit) {
    return find(lookUp(index, values, range).page(cursor, limit), AsyncClient::stateIn);
  }

  private <S> CompletableFuture<IndexPage<S>> find(HttpCall call, Function<JsonNode, S> state) {
    return requests
        .send(call.query("state", "true"))
        .thenApply(page -> IndexPage.read(field(page, "objects"), page.path("next"), "key", state));
  }

  public CompletableFuture<IndexPage<SagaStatus>> findSagas(
      Index<Void> index, List<?> values, String cursor, int limit) {
    return findSagas(index, values, Index.Range.ALL, cursor, limit);
  }

  public CompletableFuture<IndexPage<SagaStatus>> findSagas(
      Index<Void> index, List<?> values, Index.Range range, String cursor, int limit) {
    return requests
        .send(lookUp(index, values, range).page(cursor, limit))
        .thenApply(
            page ->
                IndexPage.read(
                    field(page, "sagas"),
                    page.path("next"),
                    "id",
                    row -> SagaStatus.read(row, false, types)));
  }

  public CompletableFuture<Index.Totals> totals(Index<?> index, List<?> values) {
    return requests
        .send(toAnyNode(HttpCall.totals(catalog.typeOf(index), index.name(), textsOf(values))))
        .thenApply(
            totals ->
                new Index.Totals(
                    field(totals, "count").asLong(),
                    totals.path("sum").asBigInteger(BigInteger.ZERO)));
  }

  public CompletableFuture<List<String>> feedCursors(Class<?> type) {
    return requests.send(feedOf(catalog.objectOf(type).name())).thenApply(AsyncClient::cursorsIn);
  }

  public CompletableFuture<List<String>> feedCursors(Saga<?, ?> saga) {
    return requests.send(feedOf(saga.name())).thenApply(AsyncClient::cursorsIn);
  }

  public CompletableFuture<List<String>> feedCursors(Class<?> type, Instant from) {
    return feedCursors(catalog.objectOf(type).name(), from);
  }

  public CompletableFuture<List<String>> feedCursors(Saga<?, ?> saga, Instant from) {
    return feedCursors(saga.name(), from);
  }

  private CompletableFuture<List<String>> feedCursors(String type, Instant from) {
    return requests
        .send(feedOf(type).query("from", from.toString()))
        .thenApply(AsyncClient::cursorsIn);
  }

  public <S> CompletableFuture<FeedPage<FeedPage.Change<S>>> changes(
      Class<S> type, String cursor, int limit) {
    return changes(type, cursor, limit, readerOf(type));
  }

  public CompletableFuture<FeedPage<FeedPage.Change<JsonNode>>> changesJson(
      Class<?> type, String cursor, int limit) {
    return changes(type, cursor, limit, AsyncClient::stateIn);
  }

  private <S> CompletableFuture<FeedPage<FeedPage.Change<S>>> changes(
      Class<?> type, String cursor, int limit, Function<JsonNode, S> state) {
    return follow(
        catalog.objectOf(type).name(),
        cursor,
        limit,
        json ->
            new FeedPage.Change<>(
                field(json, "object").asString(),
                JournalPage.entry(json),
                json.optional("state").map(present -> state.apply(json)),
                json.path("error").stringValueOpt()));
  }

  public CompletableFuture<FeedPage<FeedPage.Ended>> outcomes(
      Saga<?, ?> saga, String cursor, int limit) {
    return follow(
        saga.name(),
        cursor,
        limit,
        json ->
            new FeedPage.Ended(
                field(json, "id").asString(),
                Instant.ofEpochMilli(json.path("startedAt").asLong(0)),
                Instant.ofEpochMilli(json.path("endedAt").asLong(0)),
                SagaStatus.read(json, false, types)));
  }

  public <I> CompletableFuture<SagaStatus> start(Saga<I, ?> saga, String id, I input) {
    return run(saga, id, input, Duration.ZERO);
  }

  public <I> CompletableFuture<SagaStatus> run(Saga<I, ?> saga, String id, I input, Duration wait) {
    SagaModel plan = catalog.saga(saga.name(), saga.version());
    SagaRun run =
        new SagaRun(
            transport,
            requests,
            budget,
            types,
            catalog.address(saga.name(), id),
            body(plan == null ? null : plan.input(), input),
            wait);
    return doubts.write(List.of("start", saga.name(), id), run::begin);
  }

  public CompletableFuture<SagaStatus> await(Saga<?, ?> saga, String id, Duration wait) {
    return new SagaRun(
            transport, requests, budget, types, catalog.address(saga.name(), id), null, wait)
        .begin();
  }

  public CompletableFuture<Optional<SagaStatus>> inspect(Saga<?, ?> saga, String id) {
    return status(toSaga("GET", saga, id))
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof SkaldException e && e.status() == 404
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  public CompletableFuture<SagaStatus> signal(
      Saga<?, ?> saga, String id, String name, Object value) {
    SagaModel plan = catalog.saga(saga.name(), saga.version());
    int step = plan == null ? -1 : plan.signalStep(name);
    byte[] body = body(plan == null || step < 0 ? null : plan.signalCodec(step), value);
    return intervene(toSaga("POST", saga, id, "signals", name).withBody(body));
  }

  public CompletableFuture<SagaStatus> cancel(Saga<?, ?> saga, String id) {
    return intervene(toSaga("POST", saga, id, "cancel"));
  }

  public <S> CompletableFuture<Watched<S>> watch(
      Class<S> type, String key, String after, Duration wait) {
    return watch(readObject(type, key, "watch"), after, wait, readerOf(type));
  }

  public CompletableFuture<Watched<SagaStatus>> watch(
      Saga<?, ?> saga, String id, String after, Duration wait) {
    return watch(
        toSaga("GET", saga, id, "watch"), after, wait, json -> SagaStatus.read(json, false, types));
  }

  public CompletableFuture<String> watchToken(Class<?> type, String key, Duration life) {
    return watchToken(catalog.objectOf(type).name(), key, life);
  }

  public CompletableFuture<String> watchToken(Saga<?, ?> saga, String id, Duration life) {
    return watchToken(saga.name(), id, life);
  }

  private CompletableFuture<String> watchToken(String type, String key, Duration life) {
    Address.checkKey("A key or an id", key);
    HttpCall call = HttpCall.of("POST", "v1", "watch-tokens", type, key).near(type, key);
    return requests
        .send(call.query("seconds", Long.toString(life.toSeconds())))
        .thenApply(answer -> field(answer, "token").asString());
  }

  private <T> CompletableFuture<Watched<T>> watch(
      HttpCall call, String after, Duration wait, Function<JsonNode, T> read) {
    if (wait.isNegative() || wait.compareTo(Duration.ofMinutes(1)) > 0) {
      throw new IllegalArgumentException("A watch waits for 0 to 60 seconds");
    }
    // It takes none of the slots for requests, so that no other waits behind it.
    return transport
        .send(
            call.query("after", after)
                .withHold(Duration.ofSeconds(Math.ceilDiv(wait.toMillis(), 1000))))
        .thenApply(
            json ->
                new Watched<>(
                    read.apply(json),
                    field(json, "version").asString(),
                    json.path("skipped").asBoolean(false)));
  }

  void close() {
    budget.close();
    transport.close();
  }

  private <R> CompletableFuture<R> underGivenKey(
      Message<?> message, String key, String idempotencyKey, Form form) {
    List<String> identity = List.of(key, HttpCall.checkIdempotencyKey(idempotencyKey));
    if (FRESH_KEY.matcher(idempotencyKey).matches()) {
      doubts.add(identity); // It can only have come from an exception, perhaps another process's.
    }
    return doubts.send(
        identity,
        () ->
            submit(
                message,
                key,
                idempotencyKey,
                false,
                form,
                answer -> doubts.watch(identity, answer)));
  }

  /** Throws IllegalArgumentException, before anything is sent, if no answer could be read so. */
  private <S> Function<JsonNode, S> readerOf(Class<S> type) {
    ReadableTypes.require(type);
    return answer -> types.<S>read(stateIn(answer), answer.path("typeHash").asString(""), type);
  }

  private static JsonNode stateIn(JsonNode answer) {
    if (answer.has("error")) {
      throw new SkaldException(answer.path("error").asString(), 500, false, "");
    }
    return field(answer, "state");
  }

  private HttpCall lookUp(Index<?> index, List<?> values, Index.Range range) {
    return toAnyNode(HttpCall.lookUp(catalog.typeOf(index), index.name(), textsOf(values), range));
  }

  private static List<String> textsOf(List<?> values) {
    return values.stream().map(IndexModel::textOf).toList();
  }

  private static HttpCall toAnyNode(HttpCall call) {
    return call.near("", call.path()); // Any node will do, and they should share the work.
  }

  private HttpCall readObject(Class<?> stateType, String key, String... rest) {
    String type = catalog.objectOf(stateType).name();
    return HttpCall.object("GET", type, key, rest).near(catalog.address(type, key));
  }

  private HttpCall toSaga(String method, Saga<?, ?> saga, String id, String... rest) {
    return HttpCall.saga(method, saga.name(), id, rest).near(catalog.address(saga.name(), id));
  }

  private CompletableFuture<SagaStatus> intervene(HttpCall call) {
    return doubts.write(call.path(), () -> status(call));
  }

  <R> CompletableFuture<R> submit(
      Message<?> message, String key, String idempotencyKey, boolean fresh, Form form) {
    return submit(message, key, idempotencyKey, fresh, form, UnaryOperator.identity());
  }

  private <R> CompletableFuture<R> submit(
      Message<?> message,
      String key,
      String idempotencyKey,
      boolean fresh,
      Form form,
      UnaryOperator<CompletableFuture<R>> forCaller) {
    Handler handler = catalog.handlerOf(message);
    if (!handler.exposed()) {
      throw new IllegalArgumentException(
          handler.type().getName() + " must be marked @Exposed for a client to send it");
    }
    Address.checkKey("An object's key", key);
    Address address = catalog.address(handler.owner(), key);
    Function<Answer, R> reader = readerOf(handler.resultType(), form);
    Call call =
        new Call(
            address,
            handler.name(),
            body(handler.codec(), message),
            idempotencyKey,
            fresh,
            transport.deadline());
    CompletableFuture<R> told = forCaller.apply(call.result.thenApply(reader));
    call.told = told;
    batcher.submit(call);
    return told;
  }

  /** An event has no {@code type} of result, and gives the null of a future of Void. */
  @SuppressWarnings({"unchecked", "NullAway"}) // The public methods tie R to the form.
  private <R> Function<Answer, R> readerOf(@Nullable JavaType type, Form form) {
    if (type == null) {
      return result -> null;
    } else if (form == Form.JSON) {
      return result -> (R) result.body();
    }
    ReadableTypes.require(type);
    return result -> types.<R>read(result.body(), result.typeHash(), type);
  }

  private CompletableFuture<SagaStatus> status(HttpCall call) {
    return requests.send(call).thenApply(answer -> SagaStatus.read(answer, call.writes(), types));
  }

  private CompletableFuture<JournalPage> page(HttpCall call, String cursor, int limit) {
    return requests
        .send(call.page(cursor, limit))
        .thenApply(page -> JournalPage.read(field(page, "entries"), page.path("next")));
  }

  private <T> CompletableFuture<FeedPage<T>> follow(
      String type, String cursor, int limit, Function<JsonNode, T> read) {
    if (cursor.isEmpty()) { // It would skip to the present.
      throw new IllegalArgumentException(
          "A feed's cursor comes from feedCursors, or from a page's next");
    }
    return requests
        .send(feedOf(type).page(cursor, limit))
        .thenApply(
            page ->
                new FeedPage<>(
                    field(page, "entries").valueStream().map(read).toList(),
                    cursorsIn(page),
                    field(page, "caughtUp").asBoolean()));
  }

  private static HttpCall feedOf(String type) {
    return HttpCall.of("GET", "v1", "changes", type);
  }

  private static List<String> cursorsIn(JsonNode page) {
    return field(page, "next").valueStream().map(JsonNode::asString).toList();
  }

  private static JsonNode field(JsonNode answerToRead, String name) {
    return answerToRead
        .optional(name)
        .orElseThrow(() -> new SkaldException("The answer has no \"" + name + '"', 502, false, ""));
  }

  String freshKey() {
    return keyPrefix + Long.toString(keys.incrementAndGet(), Character.MAX_RADIX);
  }

  /** There is no codec for what this build does not declare. */
  private static byte[] body(@Nullable Codec<Object> codec, Object value) {
    byte[] json = codec == null ? Json.writeRequest(value) : codec.toNode(value);
    if (json.length > Json.MAX_BYTES) {
      throw new IllegalArgumentException(
          "A message may have " + Json.MAX_BYTES + " bytes of JSON, not " + json.length);
    }
    return json;
  }
}
