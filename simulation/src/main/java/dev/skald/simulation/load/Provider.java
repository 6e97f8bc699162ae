package dev.skald.simulation.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.api.Http;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Outside;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Payments;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A payment provider that misbehaves in every way that real ones do, and keeps a true ledger. */
public final class Provider implements Outside.Server {
  public static final URI ADDRESS = URI.create("http://provider.test");

  /** How one request is treated. */
  public enum Mood {
    NORMAL,
    /** Works on it for up to 15 s, in which a repeat gets 409. */
    SLOW,
    /** 409. */
    CONFLICT,
    /** 429. */
    BUSY,
    /** 500, and no money moves. */
    FAIL_BEFORE,
    /** 500, and the money moves. */
    FAIL_AFTER,
    /** The money moves, and the connection drops. */
    DROP_REPLY,
    /** No answer ever comes, and the request is taken in after {@code lateMillis}. */
    LATE,
    /** The money moves, and the answer kept for the key is 500. */
    STORE_FAILURE
  }

  /**
   * Money that moved. The times are the simulation's own; {@code refundedMicros} is -1 if it never
   * was.
   */
  public record Charge(String id, String reference, long amount, long micros, long refundedMicros) {
    public boolean stands() {
      return refundedMicros < 0;
    }
  }

  private record Seen(String body, long millis, Http.@Nullable Response answer) {}

  private record Refund(String charge) {}

  private final Timeline time;
  private final RandomGenerator random;
  private final Map<String, Seen> keys = new HashMap<>();
  private final Map<String, Charge> charges = new HashMap<>();
  private final Map<String, List<String>> chargeIds = new HashMap<>();
  private final Map<String, Set<String>> chargeKeys = new HashMap<>();
  private Supplier<Mood> moods = () -> Mood.NORMAL;
  private long lateMillis = 12_000;
  private long keyLifetimeMillis = Long.MAX_VALUE;
  private String retryAfter = "1";
  private int calls;

  public Provider(Cluster cluster) {
    time = cluster.time();
    random = cluster.newRandom();
    cluster.outside().serve(ADDRESS.getHost(), this);
  }

  /** A provider for a restored cluster, which remembers all that this one has seen. */
  public Provider continuedIn(Cluster restored) {
    Provider same = new Provider(restored);
    same.keys.putAll(keys);
    same.charges.putAll(charges);
    same.chargeIds.putAll(chargeIds);
    same.chargeKeys.putAll(chargeKeys);
    return same;
  }

  /** Asks {@code moods} how to treat each request from now on. */
  public void setMoods(Supplier<Mood> moods) {
    this.moods = moods;
  }

  public void setLateMillis(long millis) {
    lateMillis = millis;
  }

  /** Forgets each key this long after it was first seen, so that a later repeat charges again. */
  public void setKeyLifetime(Duration lifetime) {
    keyLifetimeMillis = lifetime.toMillis();
  }

  public void setRetryAfter(Duration wait) {
    retryAfter = Long.toString(wait.toSeconds());
  }

  public int calls() {
    return calls;
  }

  public List<Charge> charges(String reference) {
    return chargeIds.getOrDefault(reference, List.of()).stream().map(charges::get).toList();
  }

  /** What it has charged for, in order. */
  public Set<String> references() {
    return new TreeSet<>(chargeIds.keySet());
  }

  /** Every key under which a charge with that reference was tried. */
  public Set<String> keys(String reference) {
    return chargeKeys.getOrDefault(reference, Set.of());
  }

  @Override
  public CompletionStage<Http.Response> take(Http.Request sent) {
    calls++;
    FakeRequest request = new FakeRequest(sent);
    String key = request.header("Idempotency-Key").orElseThrow();
    if (isCharge(request)) {
      Payments.Charge charge = request.json(Payments.Charge.class);
      Set<String> used = chargeKeys.computeIfAbsent(charge.reference(), unused -> new TreeSet<>());
      used.add(key);
      Invariant.STEPS_APPLY_ONCE.require(used.size() == 1, () -> charge + " has the keys " + used);
    }
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    switch (moods.get()) {
      case NORMAL -> process(key, request, random.nextInt(20), answer::complete);
      case SLOW ->
          process(key, request, random.nextLong(1L << random.nextInt(6, 15)), answer::complete);
      case CONFLICT -> answer.complete(FakeResponse.status(409));
      case BUSY -> answer.complete(FakeResponse.status(429).withHeader("Retry-After", retryAfter));
      case FAIL_BEFORE -> answer.complete(FakeResponse.status(500));
      case FAIL_AFTER -> process(key, request, 1, ok -> answer.complete(FakeResponse.status(500)));
      case DROP_REPLY ->
          process(key, request, 1, ok -> answer.completeExceptionally(new IOException("reset")));
      case LATE ->
          time.arriveAfterMicros(lateMillis * 1000, () -> process(key, request, 0, ok -> {}));
      case STORE_FAILURE ->
          process(
              key,
              request,
              1,
              ok -> {
                Seen seen = requireNonNull(keys.get(key));
                keys.put(key, new Seen(seen.body, seen.millis, FakeResponse.status(500)));
                answer.complete(FakeResponse.status(500));
              });
    }
    return answer;
  }

  private void process(
      String key, FakeRequest request, long millis, Consumer<Http.Response> reply) {
    String body = request.path() + " " + new String(request.body(), UTF_8);
    Seen seen = keys.get(key);
    if (seen != null && time.trueMillis() - seen.millis < keyLifetimeMillis) {
      Invariant.STEPS_APPLY_ONCE.requireEqual("The request under key " + key, body, seen.body);
      reply.accept(seen.answer == null ? FakeResponse.status(409) : seen.answer);
      return;
    }
    long now = time.trueMillis();
    keys.put(key, new Seen(body, now, null));
    time.arriveAfterMicros(
        millis * 1000,
        () -> {
          Http.Response answer =
              isCharge(request)
                  ? charge(request.json(Payments.Charge.class))
                  : refund(request.json(Refund.class).charge);
          keys.put(key, new Seen(body, now, answer));
          reply.accept(answer);
        });
  }

  public static boolean isCharge(FakeRequest request) {
    return request.path().equals("/v1/charges");
  }

  private Http.Response charge(Payments.Charge charge) {
    if (charge.card().equals("declined")) {
      return FakeResponse.status(402);
    }
    String id = "ch" + charges.size();
    charges.put(id, new Charge(id, charge.reference(), charge.amount(), time.micros(), -1));
    chargeIds.computeIfAbsent(charge.reference(), unused -> new ArrayList<>()).add(id);
    return FakeResponse.json(200, Map.of("id", id));
  }

  private Http.Response refund(String id) {
    Charge charge = charges.get(id);
    if (charge == null || !charge.stands()) {
      throw Invariant.STEPS_APPLY_ONCE.broken("A refund of " + id + " found " + charge);
    }
    charges.put(id, new Charge(id, charge.reference, charge.amount, charge.micros, time.micros()));
    return FakeResponse.json(200, Map.of("id", "re-" + id));
  }
}
