package dev.skald.node.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The headers of a request or a response that has arrived. Names match in either case. */
public interface Headers {
  @Nullable String first(AsciiString name);

  /** The value of each line that has this name, in order. */
  List<String> all(AsciiString name);

  /** Whether a header that is a list, separated by commas, has this item in either case. */
  default boolean lists(AsciiString name, String item) {
    for (String line : all(name)) {
      for (String listed : line.split(",", -1)) {
        if (AsciiString.contentEqualsIgnoreCase(listed.trim(), item)) {
          return true;
        }
      }
    }
    return false;
  }

  static Headers of(Http2Headers decoded) {
    return new Headers() {
      @Override
      public @Nullable String first(AsciiString name) {
        CharSequence value = decoded.get(name.toLowerCase());
        return value == null ? null : value.toString();
      }

      @Override
      public List<String> all(AsciiString name) {
        return decoded.getAll(name.toLowerCase()).stream().map(CharSequence::toString).toList();
      }
    };
  }

  static Headers of(HttpHeaders decoded) {
    return new Headers() {
      @Override
      public @Nullable String first(AsciiString name) {
        return decoded.get(name);
      }

      @Override
      public List<String> all(AsciiString name) {
        return decoded.getAll(name);
      }
    };
  }
}
