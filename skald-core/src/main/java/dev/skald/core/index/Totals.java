package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Term;
import dev.skald.model.json.Json;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Adds up the count and the sum that each of a term's buckets keeps. */
public final class Totals {
  private Totals() {}

  /** Gives {@code {"count", "sum"?}}, or the first failure of any shard. */
  public static void run(
      Catalog catalog,
      String type,
      String name,
      List<String> values,
      Lookup.Shards shards,
      Consumer<Response> done) {
    IndexModel index = Lookup.indexNamed(catalog, type, name, done);
    if (index == null) {
      return;
    }
    Term term;
    try {
      if (!index.isCounted()) {
        throw new IllegalArgumentException(
            index + " has no totals; declare it counting or summing");
      }
      term = index.termFor(values);
    } catch (IllegalArgumentException invalid) {
      done.accept(Response.problem(ResultCode.INVALID, String.valueOf(invalid.getMessage())));
      return;
    }
    Search search = new Search.Total(type, term);
    shards.ask(
        IntStream.range(0, Term.BUCKETS)
            .<Request>mapToObj(bucket -> new Request.Find(term.hashOf(bucket), search, "", 1))
            .toList(),
        responses -> done.accept(add(responses, index.isSummed())));
  }

  private static Response add(List<Response> responses, boolean withSum) {
    Entries.Total total = Entries.Total.NONE;
    for (Response response : responses) {
      if (response.code() != ResultCode.OK) {
        return response;
      }
      JsonNode part = Json.tree(response.body());
      total = total.plus(part.path("count").asLong(), part.path("sum").asBigInteger());
    }
    return answer(total, withSum);
  }

  static Response answer(Entries.Total total, boolean withSum) {
    JsonObject json = new JsonObject().json("count", Json.write(total.count()));
    return Response.ok(
        (withSum ? json.json("sum", total.sum().toString().getBytes(US_ASCII)) : json).toBytes());
  }
}
