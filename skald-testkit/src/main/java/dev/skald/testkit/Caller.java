package dev.skald.testkit;

import static java.util.Objects.requireNonNull;

import dev.skald.core.index.Lookup;
import dev.skald.core.index.Totals;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** A client that repeats each request, on any node, until its outcome is known. */
final class Caller {
  private static final long PATIENCE_MICROS = Duration.ofMinutes(10).toNanos() / 1000;

  private final Cluster cluster;
  private final Nemesis nemesis;
  private final RandomGenerator random;

  Caller(Cluster cluster, Nemesis nemesis) {
    this.nemesis = nemesis;
    this.cluster = cluster;
    random = cluster.newRandom();
  }

  /** The first answer other than 429 or 503. */
  Response ask(Request request) {
    // A scenario may be over in milliseconds, so faults must follow its calls, not the clock.
    if (!(request instanceof Request.Inspect || request instanceof Request.Find)
        && random.nextInt(3) == 0) {
      nemesis.strikeSoon();
    }
    long start = cluster.time().micros();
    while (true) {
      Response response =
          cluster.ask(cluster.node(random.nextInt(cluster.nodes().size())), request);
      if (response.status() != 429 && response.status() != 503) {
        return response;
      }
      if (cluster.time().micros() - start > PATIENCE_MICROS) {
        throw failure(request, response);
      }
      cluster.time().runFor(random.nextInt(20, 200));
    }
  }

  /** The body of a successful answer. Any other fails the test. */
  JsonNode expectSuccess(Request request) {
    Response response = ask(request);
    if (response.status() >= 300) {
      throw failure(request, response);
    }
    return requireNonNull(AnswerJson.tree(response.body()));
  }

  /** A page of a look-up, once its index has been filled. */
  JsonNode lookUp(Catalog catalog, Lookup.Question question) {
    return onceFilled(
        question.index(), (shards, done) -> Lookup.run(catalog, question, shards, done));
  }

  JsonNode totals(Catalog catalog, String type, String index, List<String> values) {
    return onceFilled(
        index, (shards, done) -> Totals.run(catalog, type, index, values, shards, done));
  }

  private JsonNode onceFilled(String index, BiConsumer<Lookup.Shards, Consumer<Response>> run) {
    long start = cluster.time().micros();
    while (true) {
      List<Response> answer = new ArrayList<>();
      run.accept(
          (requests, done) -> done.accept(requests.stream().map(this::ask).toList()), answer::add);
      Response page = answer.getFirst();
      if (page.status() == 200) {
        return requireNonNull(AnswerJson.tree(page.body()));
      } else if (page.status() != 409 || cluster.time().micros() - start > PATIENCE_MICROS) {
        throw new AssertionError(
            "The look-up in %s was answered %d: %s".formatted(index, page.status(), detail(page)));
      }
      cluster.time().runFor(random.nextInt(20, 200));
    }
  }

  /** All the stalled work of all shards. */
  List<JsonNode> stalled() {
    List<JsonNode> rows = new ArrayList<>();
    String cursor = "";
    do {
      int hash = Cursors.hashOf(cursor);
      JsonNode page = expectSuccess(new Request.ListStalled(hash, cursor, 1000));
      page.path("stalled").forEach(rows::add);
      cursor = page.path("next").stringValue("");
    } while (!cursor.isEmpty());
    return rows;
  }

  static String detail(Response response) {
    return Json.tree(response.body()).path("detail").asString();
  }

  static AssertionError failure(Request request, Response response) {
    return new AssertionError(
        "%s was answered %d: %s"
            .formatted(Trace.describe(request), response.status(), detail(response)));
  }
}
