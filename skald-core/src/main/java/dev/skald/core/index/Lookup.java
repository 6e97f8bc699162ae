package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.json.Json;
import dev.skald.core.model.Catalog;
import dev.skald.core.model.IndexModel;
import dev.skald.core.model.Term;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One page of a look-up, on the node that took it. It merges the entries of a term's buckets in
 * order of key, and then has each owner confirm its entry and give its row.
 */
public final class Lookup {
  /** A state or a result may have a megabyte, so only this many are asked for at once. */
  private static final int LARGE_ROWS_AT_ONCE = 32;

  /** A page asks for no more rows once it has this much. */
  private static final int FULL_BYTES = 4 << 20;

  private static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  /** Takes requests to their shards, and gives the answers in the same order. */
  public interface Shards {
    void ask(List<Request> requests, Consumer<List<Response>> done);
  }

  /** What a client asks. {@code cursor} is empty for the first page. */
  public record Question(
      String type,
      String index,
      List<String> values,
      boolean withState,
      String cursor,
      int limit) {}

  private final Catalog catalog;
  private final IndexModel index;
  private final Question question;
  private final Term term;
  private final byte[] from;
  private final Shards shards;
  private final Consumer<Response> done;

  private final TreeSet<byte[]> candidates = new TreeSet<>(ORDER);
  private final List<JsonObject> rows = new ArrayList<>();
  private long bytes;

  /** The first key that some bucket has yet to be read from, or null if all have ended. */
  private byte @Nullable [] unread;

  private Lookup(
      Catalog catalog,
      IndexModel index,
      Question question,
      Shards shards,
      Consumer<Response> done) {
    this.catalog = catalog;
    this.index = index;
    this.question = question;
    this.shards = shards;
    this.done = done;
    term = index.termFor(question.values());
    from = question.cursor().isEmpty() ? Bytes.EMPTY : placeOf(question.cursor());
  }

  /** Gives {@code {"objects" or "sagas": [...], "next"}}, or the first failure of any shard. */
  public static void run(
      Catalog catalog, Question question, Shards shards, Consumer<Response> done) {
    List<IndexModel> known = catalog.indexesOf(question.type());
    List<String> names = known.stream().map(IndexModel::name).toList();
    int at = names.indexOf(question.index());
    if (at < 0) {
      String others = names.isEmpty() ? "none" : names.toString();
      done.accept(
          Response.problem(
              ResultCode.NOT_FOUND, "there is no such index; that type has " + others));
      return;
    }
    Lookup lookup;
    try {
      lookup = new Lookup(catalog, known.get(at), question, shards, done);
    } catch (IllegalArgumentException invalid) {
      done.accept(Response.problem(ResultCode.INVALID, String.valueOf(invalid.getMessage())));
      return;
    }
    lookup.readEntries();
  }

  private void readEntries() {
    Search search = new Search.Entries(index.type(), term);
    ask(
        IntStream.range(0, Term.BUCKETS)
            .<Request>mapToObj(
                bucket ->
                    new Request.Find(
                        term.hashOf(bucket), search, Cursors.encode(from), question.limit() + 1))
            .toList(),
        this::addEntries);
  }

  private void addEntries(byte[] body) {
    JsonNode page = Json.tree(body);
    page.path("entries")
        .forEach(entry -> candidates.add(entry.path("key").asString().getBytes(UTF_8)));
    if (page.hasNonNull("next")) {
      byte[] next = Cursors.decode(page.path("next").asString());
      unread = unread == null || ORDER.compare(next, unread) < 0 ? next : unread;
    }
    if (unread != null) {
      candidates.tailSet(unread).clear();
    }
  }

  private void addRow(byte[] body) {
    if (body.length > 0) {
      rows.add(JsonObject.of(body));
      bytes += body.length;
    }
  }

  private void ask(List<Request> requests, Consumer<byte[]> take) {
    shards.ask(
        requests,
        responses -> {
          for (Response response : responses) {
            if (response.code() != ResultCode.OK) {
              done.accept(response);
              return;
            }
            take.accept(response.body());
          }
          proceed();
        });
  }

  private void proceed() {
    int room = bytes < FULL_BYTES ? question.limit() - rows.size() : 0;
    int most =
        question.withState() || index.findsSagas() ? Math.min(room, LARGE_ROWS_AT_ONCE) : room;
    List<Request> requests = new ArrayList<>();
    while (requests.size() < most && !candidates.isEmpty()) {
      String key = new String(candidates.removeFirst(), UTF_8);
      Search match = new Search.Match(index.type(), key, term, question.withState());
      requests.add(new Request.Find(catalog.address(index.type(), key).hash(), match, "", 1));
    }
    if (!requests.isEmpty()) {
      ask(requests, this::addRow);
      return;
    }
    byte[] next = candidates.isEmpty() ? unread : candidates.first();
    String field = index.findsSagas() ? "sagas" : "objects";
    done.accept(Response.ok(Cursors.page(field, rows, next == null ? null : cursorAt(next))));
  }

  /** The checksum tells a cursor that was damaged, or is another look-up's. */
  private byte[] cursorAt(byte[] place) {
    Output checked = term.writeTo(new Output(64)).raw(place);
    return new Output(64).i64(Bytes.hash(checked.array(), 0, checked.size())).raw(place).toBytes();
  }

  private byte[] placeOf(String cursor) {
    try {
      Input in = new Input(Cursors.decode(cursor));
      in.skip(Long.BYTES);
      byte[] place = in.raw(in.remaining());
      if (Arrays.equals(cursorAt(place), in.array())) {
        return place;
      }
    } catch (MalformedException notOurs) {
      // It gets the same answer as one with a wrong checksum.
    }
    throw new IllegalArgumentException(
        "the cursor must be the \"next\" of an earlier page of this look-up");
  }
}
