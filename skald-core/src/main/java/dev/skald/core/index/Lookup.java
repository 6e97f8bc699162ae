package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.skald.api.Index;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Ranks;
import dev.skald.model.catalog.Term;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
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
 * order of place, and then has each owner confirm its entry and give its row.
 */
public final class Lookup {
  private static final int ROWS_AT_ONCE = 128;

  /** A shard reads a bounded number of rows, deleted ones included, so a page may ask again. */
  private static final int MOST_READS = 8;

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
      int limit,
      Index.Range range) {
    public Question(
        String type,
        String index,
        List<String> values,
        boolean withState,
        String cursor,
        int limit) {
      this(type, index, values, withState, cursor, limit, Index.Range.ALL);
    }
  }

  private final Catalog catalog;
  private final IndexModel index;
  private final Question question;
  private final Term term;

  /** What the entries that it reads are filed under. */
  private final Term filed;

  /** The first place beyond the range, or null if that is open. */
  private final byte @Nullable [] end;

  private final Shards shards;
  private final Consumer<Response> done;

  private final TreeSet<byte[]> candidates = new TreeSet<>(ORDER);
  private final List<JsonObject> rows = new ArrayList<>();
  private long bytes;
  private int reads;
  private int atOnce = ROWS_AT_ONCE;

  /** The first place that some bucket has yet to be read from, or null if all have ended. */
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
    Index.Range range = question.range();
    if (!index.isOrdered() && !range.equals(Index.Range.ALL)) {
      throw new IllegalArgumentException(index + " has no order; declare it with orderBy");
    }
    filed = range.reverse() ? term.reversed() : term;
    byte[] from = boundary("from", range.from());
    byte[] to = boundary("to", range.to());
    byte[] start = requireNonNullElse(range.reverse() ? to : from, Bytes.EMPTY);
    end = range.reverse() ? from : to;
    byte[] place = question.cursor().isEmpty() ? start : placeOf(question.cursor());
    unread = ORDER.compare(place, start) < 0 ? start : place;
  }

  /** The place between the entries below a bound and the rest, or null if there is no bound. */
  private byte @Nullable [] boundary(String name, String bound) {
    if (bound.isEmpty()) {
      return null;
    }
    String rank = index.rankOf(name, bound);
    return (question.range().reverse() ? Ranks.mirror(rank) + Ranks.PAST : rank).getBytes(UTF_8);
  }

  /** Gives null, and tells {@code missing}, if there is no such index. */
  static @Nullable IndexModel indexNamed(
      Catalog catalog, String type, String name, Consumer<Response> missing) {
    List<IndexModel> known = catalog.indexesOf(type);
    List<String> names = known.stream().map(IndexModel::name).toList();
    if (names.contains(name)) {
      return known.get(names.indexOf(name));
    }
    String others = names.isEmpty() ? "none" : names.toString();
    missing.accept(
        Response.problem(ResultCode.NOT_FOUND, "there is no such index; that type has " + others));
    return null;
  }

  /** Gives {@code {"objects" or "sagas": [...], "next"}}, or the first failure of any shard. */
  public static void run(
      Catalog catalog, Question question, Shards shards, Consumer<Response> done) {
    IndexModel index = indexNamed(catalog, question.type(), question.index(), done);
    if (index == null) {
      return;
    }
    Lookup lookup;
    try {
      lookup = new Lookup(catalog, index, question, shards, done);
    } catch (IllegalArgumentException invalid) {
      done.accept(Response.problem(ResultCode.INVALID, String.valueOf(invalid.getMessage())));
      return;
    }
    lookup.proceed();
  }

  private void proceed() {
    if (rows.size() == question.limit() || bytes >= FULL_BYTES) {
      finish();
    } else if (!candidates.isEmpty()) {
      askOwners();
    } else if (unread != null && reads++ < MOST_READS) {
      askBuckets(Cursors.encode(unread));
    } else {
      finish();
    }
  }

  private void askBuckets(String from) {
    Search search = new Search.Entries(index.type(), filed);
    shards.ask(
        IntStream.range(0, Term.BUCKETS)
            .<Request>mapToObj(
                bucket -> new Request.Find(term.hashOf(bucket), search, from, question.limit() + 1))
            .toList(),
        this::takeEntries);
  }

  private void takeEntries(List<Response> responses) {
    unread = null;
    for (Response response : responses) {
      if (response.code() != ResultCode.OK) {
        done.accept(response);
        return;
      }
      JsonNode page = Json.tree(response.body());
      page.path("entries")
          .forEach(entry -> candidates.add(entry.path("key").asString().getBytes(UTF_8)));
      if (page.hasNonNull("next")) {
        byte[] next = Cursors.decode(page.path("next").asString());
        unread = unread == null || ORDER.compare(next, unread) < 0 ? next : unread;
      }
    }
    if (end != null) {
      candidates.tailSet(end).clear();
      unread = unread != null && ORDER.compare(unread, end) < 0 ? unread : null;
    }
    if (unread != null) {
      candidates.tailSet(unread).clear();
    }
    proceed();
  }

  private void askOwners() {
    int count = Math.min(atOnce, question.limit() - rows.size());
    shards.ask(candidates.stream().limit(count).map(this::toOwner).toList(), this::takeRows);
  }

  private Request toOwner(byte[] candidate) {
    Ranks.Place place = read(new String(candidate, UTF_8));
    Term claim = term.with(place.rank(), null).claim();
    Search match = new Search.Match(index.type(), place.key(), claim, question.withState());
    return new Request.Find(catalog.address(index.type(), place.key()).hash(), match, "", 1);
  }

  private Ranks.Place read(String place) {
    if (!index.isOrdered()) {
      return new Ranks.Place("", place);
    }
    return question.range().reverse()
        ? Ranks.Place.ofReversed(place)
        : Ranks.Place.ofForward(place);
  }

  /** The page ends before the first row that could not be had, or fails if it would get nowhere. */
  private void takeRows(List<Response> responses) {
    Response first = responses.getFirst();
    if (first.code().isTransient() && responses.size() > 1) {
      atOnce = 1; // A node refuses answers that are too large together.
      askOwners();
      return;
    } else if (first.code() != ResultCode.OK) {
      done.accept(first);
      return;
    }
    for (Response response : responses) {
      if (response.code() != ResultCode.OK || bytes >= FULL_BYTES) {
        finish();
        return;
      }
      candidates.removeFirst();
      if (response.body().length > 0) {
        rows.add(JsonObject.of(response.body()));
        bytes += response.body().length;
      }
    }
    proceed();
  }

  private void finish() {
    byte[] next = candidates.isEmpty() ? unread : candidates.first();
    String field = index.findsSagas() ? "sagas" : "objects";
    done.accept(Response.ok(Cursors.page(field, rows, next == null ? null : cursorAt(next))));
  }

  /** The checksum tells a cursor that was damaged, or is another look-up's. */
  private byte[] cursorAt(byte[] place) {
    Output checked = filed.writeTo(new Output(64)).raw(place);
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
