package dev.skald.model.legacyjson;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The hash that format 3 stored of a request's JSON. White space, escapes and the order of fields
 * don't change it.
 */
public final class BodyDigest {
  /** A longer part is replaced by its hash, so that nothing is copied once for each level. */
  private static final int LONGEST_PART = 128;

  private final JsonParser parser;

  private BodyDigest(JsonParser parser) {
    this.parser = parser;
  }

  /** {@code body} must be at the start of well-formed JSON. */
  public static long of(String handler, JsonParser body) {
    Output all = new Output(256).string(handler);
    body.nextToken();
    new BodyDigest(body).value(all);
    return Bytes.getLong(Sha256.of(all.toBytes()), 0);
  }

  private void value(Output out) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      fields(out);
    } else if (token == JsonToken.START_ARRAY) {
      items(out);
    } else {
      text(out.u8(token == JsonToken.VALUE_STRING ? '"' : '#'));
    }
  }

  private void fields(Output out) {
    List<byte[]> fields = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      Output field = new Output(64);
      text(field);
      parser.nextToken();
      value(field);
      fields.add(field.toBytes());
    }
    fields.sort(Arrays::compare);
    out.u8('{').varint(fields.size());
    for (byte[] field : fields) {
      out.varint(field.length).raw(field.length > LONGEST_PART ? Sha256.of(field) : field);
    }
  }

  private void items(Output out) {
    out.u8('[');
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      value(out);
    }
    out.u8(']').varint(0);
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
