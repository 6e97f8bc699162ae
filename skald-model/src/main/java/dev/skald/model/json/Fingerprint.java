package dev.skald.model.json;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Hashes JSON's meaning in one pass. An object's fields are summed, so their order is lost. */
final class Fingerprint {
  private static final long OBJECT = 1;
  private static final long ARRAY = 2;
  private static final long NAME = 3;
  private static final long STRING = 4;
  private static final long LITERAL = 5;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private Fingerprint() {}

  static long of(byte[] json) {
    try (JsonParser parser = Json.parser(json)) {
      long hash = value(parser, parser.nextToken());
      if (parser.nextToken() != null) {
        throw Problems.field(parser, "has more after its JSON value");
      }
      return hash;
    }
  }

  private static long value(JsonParser parser, JsonToken first) {
    if (first == JsonToken.START_OBJECT) {
      long sum = OBJECT;
      while (parser.nextToken() != JsonToken.END_OBJECT) {
        long name = text(parser, NAME);
        sum += mix(name * ODD + value(parser, parser.nextToken()));
      }
      return mix(sum);
    }
    if (first == JsonToken.START_ARRAY) {
      long chain = mix(ARRAY);
      for (JsonToken next = parser.nextToken();
          next != JsonToken.END_ARRAY;
          next = parser.nextToken()) {
        chain = mix(chain * ODD + value(parser, next));
      }
      return chain;
    }
    if (first == null) {
      throw Problems.field(parser, "is not valid JSON");
    }
    return text(parser, first == JsonToken.VALUE_STRING ? STRING : LITERAL);
  }

  private static long text(JsonParser parser, long kind) {
    char[] chars = parser.getStringCharacters();
    int start = parser.getStringOffset();
    int length = parser.getStringLength();
    long hash = mix(kind + ((long) length << 8));
    long word = 0;
    for (int i = 0; i < length; i++) {
      word = (word << 16) | chars[start + i];
      if ((i & 3) == 3) {
        hash = mix(hash ^ word);
        word = 0;
      }
    }
    return mix(hash ^ word);
  }

  /** SplitMix64's finaliser. */
  private static long mix(long x) {
    long y = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    y = (y ^ (y >>> 27)) * 0x94D049BB133111EBL;
    return y ^ (y >>> 31);
  }
}
