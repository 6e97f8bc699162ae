package dev.skald.client;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Index;
import dev.skald.api.Message;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.client.AsyncClient.Form;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * A blocking client for one application. Share one between all threads: calls that are made at the
 * same time travel together. A request that fails throws {@link SkaldException}.
 *
 * <pre>{@code
 * try (SkaldClient skald = SkaldClient.connect(app, nodes, token)) {
 *   skald.send(new Wallet.Deposit(500), "alice");
 *   Wallet wallet = skald.state(Wallet.class, "alice");
 * }
 * }</pre>
 */
public final class SkaldClient implements AutoCloseable {
  private final AsyncClient async;

  private SkaldClient(AsyncClient async) {
    this.async = async;
  }

  /** A client with the default options. Connections open when they are first needed. */
  public static SkaldClient connect(App app, List<URI> nodes, String token) {
    return connect(app, ClientOptions.of(nodes, token));
  }

  public static SkaldClient connect(App app, ClientOptions options) {
    return new SkaldClient(new AsyncClient(app, options));
  }

  /** The same client, returning futures. */
  public AsyncClient async() {
    return async;
  }

  /** Returns once the event's effect on the object {@code key} is durable. */
  public void send(Event<?> event, String key) throws Refusal {
    underFreshKey(event, key, Form.TYPED);
  }

  /** Sends under the caller's own key, so that a repeat from any process has no effect. */
  public void send(Event<?> event, String key, String idempotencyKey) throws Refusal {
    refusable(() -> async.send(event, key, idempotencyKey), idempotencyKey);
  }

  /** Returns the command's result once its effect is durable. */
  public <R> R call(Command<?, R> command, String key) throws Refusal {
    return underFreshKey(command, key, Form.TYPED);
  }

  /** Calls under the caller's own key, so that a repeat from any process gets the first answer. */
  public <R> R call(Command<?, R> command, String key, String idempotencyKey) throws Refusal {
    return refusable(() -> async.call(command, key, idempotencyKey), idempotencyKey);
  }

  /** Runs a linearizable query. */
  public <R> R call(Query<?, R> query, String key) throws Refusal {
    return refusable(() -> async.call(query, key), "");
  }

  /** Gives the result as the node wrote it, even if its type can't be read back. */
  public JsonNode callJson(Command<?, ?> command, String key) throws Refusal {
    return underFreshKey(command, key, Form.JSON);
  }

  /** The same, under the caller's own key. */
  public JsonNode callJson(Command<?, ?> command, String key, String idempotencyKey)
      throws Refusal {
    return refusable(() -> async.callJson(command, key, idempotencyKey), idempotencyKey);
  }

  /** The same for a query. */
  public JsonNode callJson(Query<?, ?> query, String key) throws Refusal {
    return refusable(() -> async.callJson(query, key), "");
  }

  /** An object's state, which reflects every call answered before this one was made. */
  public <S> S state(Class<S> type, String key) {
    return read(() -> async.state(type, key));
  }

  /** As {@link #state}, as the node wrote it. */
  public JsonNode stateJson(Class<?> type, String key) {
    return read(() -> async.stateJson(type, key));
  }

  /** Up to {@code limit} entries, from {@link JournalPage#NEWEST} or a page's {@code next}. */
  public JournalPage journal(Class<?> type, String key, String cursor, int limit) {
    return read(() -> async.journal(type, key, cursor, limit));
  }

  /** A page of a saga's journal. */
  public JournalPage journal(Saga<?, ?> saga, String id, String cursor, int limit) {
    return read(() -> async.journal(saga, id, cursor, limit));
  }

  /**
   * Up to {@code limit} of the objects that an index has under those values, from {@link
   * IndexPage#FIRST} or a page's {@code next}. Fails with status 409 while the index is being
   * filled.
   */
  public <S extends Record> IndexPage<S> find(
      Index<S> index, List<?> values, String cursor, int limit) {
    return read(() -> async.find(index, values, cursor, limit));
  }

  /** As {@link #find}, with the states as the node wrote them. */
  public IndexPage<JsonNode> findJson(
      Index<? extends Record> index, List<?> values, String cursor, int limit) {
    return read(() -> async.findJson(index, values, cursor, limit));
  }

  /** As {@link #find}, for an index of sagas. */
  public IndexPage<SagaStatus> findSagas(
      Index<Void> index, List<?> values, String cursor, int limit) {
    return read(() -> async.findSagas(index, values, cursor, limit));
  }

  /** As {@link #find}, for a part of an ordered index. Give each page the same range. */
  public <S extends Record> IndexPage<S> find(
      Index<S> index, List<?> values, Index.Range range, String cursor, int limit) {
    return read(() -> async.find(index, values, range, cursor, limit));
  }

  /** As {@link #findJson}, for a part of an ordered index. */
  public IndexPage<JsonNode> findJson(
      Index<? extends Record> index, List<?> values, Index.Range range, String cursor, int limit) {
    return read(() -> async.findJson(index, values, range, cursor, limit));
  }

  /** As {@link #findSagas}, for a part of an ordered index. */
  public IndexPage<SagaStatus> findSagas(
      Index<Void> index, List<?> values, Index.Range range, String cursor, int limit) {
    return read(() -> async.findSagas(index, values, range, cursor, limit));
  }

  /** The count and the sum that an index keeps under those values. */
  public Index.Totals totals(Index<?> index, List<?> values) {
    return read(() -> async.totals(index, values));
  }

  /** A cursor for each shard, at the present end of the feed of that type's {@link #changes}. */
  public List<String> feedCursors(Class<?> type) {
    return read(() -> async.feedCursors(type));
  }

  /** The same for a saga's {@link #outcomes}. */
  public List<String> feedCursors(Saga<?, ?> saga) {
    return read(() -> async.feedCursors(saga));
  }

  /** A cursor for each shard at that time. It fails with 410 if later entries may have expired. */
  public List<String> feedCursors(Class<?> type, Instant from) {
    return read(() -> async.feedCursors(type, from));
  }

  /** The same for a saga's {@link #outcomes}. */
  public List<String> feedCursors(Saga<?, ?> saga, Instant from) {
    return read(() -> async.feedCursors(saga, from));
  }

  /**
   * The changes after a cursor. A page ends with a commit, so it can have more than {@code limit}.
   */
  public <S> FeedPage<FeedPage.Change<S>> changes(Class<S> type, String cursor, int limit) {
    return read(() -> async.changes(type, cursor, limit));
  }

  /** As {@link #changes}, with the states as the node wrote them. */
  public FeedPage<FeedPage.Change<JsonNode>> changesJson(Class<?> type, String cursor, int limit) {
    return read(() -> async.changesJson(type, cursor, limit));
  }

  /** The same for the outcomes of a saga that {@link App#addToFeed} names. */
  public FeedPage<FeedPage.Ended> outcomes(Saga<?, ?> saga, String cursor, int limit) {
    return read(() -> async.outcomes(saga, cursor, limit));
  }

  /**
   * Gives an object's state once it is newer than the version {@code after}, or when {@code wait}
   * is over, which may be up to a minute. Begin with {@link Watched#NOW}.
   */
  public <S> Watched<S> watch(Class<S> type, String key, String after, Duration wait) {
    return read(() -> async.watch(type, key, after, wait));
  }

  /** The same for the status of a saga that has started. */
  public Watched<SagaStatus> watch(Saga<?, ?> saga, String id, String after, Duration wait) {
    return read(() -> async.watch(saga, id, after, wait));
  }

  /** A token with which a browser can watch only that object, for up to an hour. */
  public String watchToken(Class<?> type, String key, Duration life) {
    return read(() -> async.watchToken(type, key, life));
  }

  /** The same for a saga. */
  public String watchToken(Saga<?, ?> saga, String id, Duration life) {
    return read(() -> async.watchToken(saga, id, life));
  }

  /** Starts a saga, once for each id, and returns when the start is durable. */
  public <I> SagaStatus start(Saga<I, ?> saga, String id, I input) {
    return write(() -> async.start(saga, id, input));
  }

  /**
   * Starts a saga, and returns when it has ended, when it waits for a signal and its plan publishes
   * results, or when {@code wait} is over.
   */
  public <I> SagaStatus run(Saga<I, ?> saga, String id, I input, Duration wait) {
    return write(() -> async.run(saga, id, input, wait));
  }

  /** Returns when a saga has ended or {@code wait} is over. */
  public SagaStatus await(Saga<?, ?> saga, String id, Duration wait) {
    return read(() -> async.await(saga, id, wait));
  }

  /** A saga's status, or nothing if it was never started or has been forgotten. */
  public Optional<SagaStatus> inspect(Saga<?, ?> saga, String id) {
    return read(() -> async.inspect(saga, id));
  }

  /** Gives a saga the value that its step {@code name} waits for. */
  public SagaStatus signal(Saga<?, ?> saga, String id, String name, Object value) {
    return write(() -> async.signal(saga, id, name, value));
  }

  /** Undoes a saga. Fails with status 409 if it has already decided to complete. */
  public SagaStatus cancel(Saga<?, ?> saga, String id) {
    return write(() -> async.cancel(saga, id));
  }

  /** Waits for the requests under way to be answered or to time out, then disconnects. */
  @Override
  public void close() {
    async.close();
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The public methods tie R to the message.
  private <R> R underFreshKey(Message<?> message, String key, Form form) throws Refusal {
    if (Thread.currentThread().isInterrupted()) {
      throw new SkaldException("Interrupted before anything was sent", 503, false, "");
    }
    String idempotencyKey = async.freshKey();
    return refusable(
        () -> async.<R>submit(message, key, idempotencyKey, true, form), idempotencyKey);
  }

  /** Only a query has no key. */
  private static <T> T refusable(Supplier<CompletableFuture<T>> call, String idempotencyKey)
      throws Refusal {
    try {
      return join(call, !idempotencyKey.isEmpty(), idempotencyKey);
    } catch (CompletionException e) {
      if (e.getCause() instanceof Refusal refusal) {
        throw refusal;
      }
      throw e;
    }
  }

  private static <T> T read(Supplier<CompletableFuture<T>> request) {
    return join(request, false, "");
  }

  private static <T> T write(Supplier<CompletableFuture<T>> request) {
    return join(request, true, "");
  }

  private static <T> T join(
      Supplier<CompletableFuture<T>> request, boolean writes, String idempotencyKey) {
    if (Thread.currentThread().isInterrupted()) {
      // It may be the repeat of a write that was interrupted a moment ago.
      throw new SkaldException("Interrupted before anything was sent", 503, writes, idempotencyKey);
    }
    CompletableFuture<T> answer = request.get();
    try {
      return answer.get();
    } catch (InterruptedException e) {
      answer.cancel(false); // The request goes on, but its repeats must allow for it.
      Thread.currentThread().interrupt();
      throw new SkaldException(
          "Interrupted while waiting for an answer", 503, writes, idempotencyKey);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        // It was made on one of the client's threads, whose stack tells the caller nothing.
        failure.fillInStackTrace();
        throw failure;
      }
      throw new CompletionException(e.getCause());
    }
  }
}
