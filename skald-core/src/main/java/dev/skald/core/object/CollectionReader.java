package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Keyed;
import dev.skald.core.context.Scan;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/** Shows the entries of objects' collections, for one page of an answer. */
final class CollectionReader {
  /** How many of its entries an object has beside it in a scan. */
  private static final int IN_A_SCAN = 100;

  /** A scan's page takes no more objects once it has read this many ranges and entries. */
  private static final int READS_A_PAGE = 1024;

  private static final int BYTES_IN_A_SCAN = 256 << 10;

  private final TurnContext context;
  private final ObjectModel model;
  private int reads;

  CollectionReader(TurnContext context, ObjectModel model) {
    this.context = context;
    this.model = model;
  }

  boolean hasReadEnough() {
    return reads >= READS_A_PAGE;
  }

  /** Adds an object's first entries to its row of a scan, and the cursor of any more. */
  JsonObject addFirst(ObjectRow object, JsonObject row) {
    if (object.life == 0) {
      return row;
    }
    Key prefix = Key.of(object.childKey(Table.COLLECTION));
    int length = prefix.bytes().length;
    KeyPage page = context.rows.page(prefix, prefix.endOfPrefix(), IN_A_SCAN);
    List<JsonObject> entries = new ArrayList<>();
    for (int bytes = 0; entries.size() < page.keys().size() && bytes < BYTES_IN_A_SCAN; ) {
      entries.add(describe(object, page.keys().get(entries.size()), length));
      bytes += entries.getLast().size();
    }
    reads += 1 + entries.size();
    if (!entries.isEmpty()) {
      row.array("entries", entries);
    }
    Key rest = entries.size() < page.keys().size() ? page.keys().get(entries.size()) : page.next();
    return rest == null ? row : row.text("more", Cursors.encode(Scan.placeOf(rest, length)));
  }

  Response page(ObjectRow object, String cursor, int limit) throws Failure {
    try {
      if (!cursor.isEmpty()) {
        new Input(Cursors.decode(cursor)).slice(); // Every place begins with a collection's name.
      }
    } catch (MalformedException notOurs) {
      throw new Failure(ResultCode.INVALID, "the cursor is not one of this list's");
    }
    Output prefix = object.childKey(Table.COLLECTION);
    int length = prefix.size();
    return Scan.ofPrefix(
        context, prefix, cursor, limit, "entries", key -> describe(object, key, length));
  }

  private JsonObject describe(ObjectRow object, Key row, int prefixLength) {
    Input names = row.from(prefixLength);
    String collection = names.string();
    JsonObject entry =
        new JsonObject()
            .text("collection", collection)
            .text("key", new String(names.raw(names.remaining()), UTF_8));
    byte[] stored = context.rows.require(row, Row.Raw::read).bytes();
    Keyed<?> declared = model.collections().get(collection);
    if (declared == null) {
      return entry.json("value", stored).json("stored", Json.write(true));
    }
    Codec<Object> codec = context.catalog.codecOf(declared);
    try {
      return entry.json(
          "value", context.user.show(object.address, () -> codec.write(codec.fromStore(stored))));
    } catch (Failure unreadable) {
      return entry.text("error", unreadable.reason());
    }
  }
}
