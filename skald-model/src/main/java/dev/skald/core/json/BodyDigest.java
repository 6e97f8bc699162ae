package dev.skald.core.json;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import dev.skald.core.wire.Sha256;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Hashes a body's meaning with SHA-256, so that nobody can make a second body to match it, as they
 * can for {@link Json#fingerprint}. The body must be JSON that has passed that. Stored rows and
 * idempotency keys rest on these hashes, so they must never change.
 */
public final class BodyDigest {
  /** A longer part is replaced by its hash, so that nothing is copied once for each level. */
  private static final int LONGEST_PART = 128;

  /** Hashes sort by chance, so a form that is sorted by keeps far longer parts. */
  private static final int LONGEST_SORTED_PART = 64 << 10;

  private final JsonParser parser;
  private final boolean loose;
  private final int longestPart;

  private BodyDigest(JsonParser parser, boolean loose, int longestPart) {
    this.parser = parser;
    this.longestPart = longestPart;
    this.loose = loose;
  }

  /** White space, escapes and the order of fields don't change it. */
  public static long exact(String handler, byte[] json) {
    return of(handler, json, false);
  }

  /**
   * Nor do the order of an array, or a field that is null or an empty array. Those are how one
   * value may differ when another JVM, or a later build, writes it.
   */
  public static long loose(String handler, byte[] json) {
    return of(handler, json, true);
  }

  private static long of(String handler, byte[] json, boolean loose) {
    return Bytes.getLong(Sha256.newDigest().digest(form(handler, json, loose, LONGEST_PART)), 0);
  }

  /**
   * Much what {@link #loose} hashes. Bodies of one type sort by it in much the same way in any
   * build, since a field that is the same in all of them makes no difference.
   */
  public static byte[] looseForm(byte[] json) {
    return form("", json, true, LONGEST_SORTED_PART);
  }

  private static byte[] form(String handler, byte[] json, boolean loose, int longestPart) {
    try (JsonParser parser = JsonMappers.TO_CLIENTS.createParser(Json.orEmptyObject(json))) {
      Output all = new Output(json.length + 64).string(handler);
      parser.nextToken();
      new BodyDigest(parser, loose, longestPart).value(all);
      return all.toBytes();
    }
  }

  /** Returns whether the value holds anything. */
  private boolean value(Output out) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      fields(out);
      return true;
    }
    if (token == JsonToken.START_ARRAY) {
      return items(out);
    }
    text(out.u8(token == JsonToken.VALUE_STRING ? '"' : '#'));
    return token != JsonToken.VALUE_NULL;
  }

  private void fields(Output out) {
    List<byte[]> fields = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      Output field = new Output(64);
      text(field);
      parser.nextToken();
      if (value(field) || !loose) {
        fields.add(field.toBytes());
      }
    }
    inAnyOrder(fields, out.u8('{'));
  }

  private boolean items(Output out) {
    List<byte[]> items = new ArrayList<>();
    out.u8('[');
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (loose) {
        Output item = new Output(16);
        value(item);
        items.add(item.toBytes());
      } else {
        value(out);
      }
    }
    inAnyOrder(items, out.u8(']'));
    return !items.isEmpty();
  }

  private void inAnyOrder(List<byte[]> parts, Output out) {
    parts.sort(Arrays::compare);
    out.varint(parts.size());
    for (byte[] part : parts) {
      out.varint(part.length)
          .raw(part.length > longestPart ? Sha256.newDigest().digest(part) : part);
    }
  }

  /** Each char by itself, since UTF-8 has no form for half a surrogate pair. */
  private void text(Output out) {
    char[] chars = parser.getStringCharacters();
    int start = parser.getStringOffset();
    int length = parser.getStringLength();
    out.varint(length);
    for (int i = 0; i < length; i++) {
      out.varint(chars[start + i]);
    }
  }
}
