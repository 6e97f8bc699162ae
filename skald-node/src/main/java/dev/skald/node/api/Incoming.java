package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.TraceContext;
import dev.skald.node.http.Headers;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.security.Caller;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Reads a request's path, query and headers, strictly. What is absent is the empty string. */
final class Incoming {
  static final int MAX_WAIT_SECONDS = 60;

  private static final AsciiString PREFER = AsciiString.cached("prefer");
  private static final AsciiString SENT_PATH = AsciiString.cached("skald-path");
  private static final AsciiString TRACEPARENT = AsciiString.cached(TraceContext.PARENT);
  private static final AsciiString TRACESTATE = AsciiString.cached(TraceContext.STATE);

  final RequestHead head;
  final BooleanSupplier hurried;
  final String path;
  final List<String> segments;

  /** Set once its token has been checked. */
  Caller caller = Caller.NOBODY;

  private final String query;
  private final Headers headers;

  Incoming(RequestHead head, BooleanSupplier hurried) throws Rejection {
    this.head = head;
    this.hurried = hurried;
    headers = head.headers();
    String target = head.target();
    if (!target.startsWith("/")) {
      target = target.replaceFirst("^(?i)https?://[^/?]*", "");
    }
    int mark = target.indexOf('?');
    path = mark < 0 ? target : target.substring(0, mark);
    query = mark < 0 ? "" : target.substring(mark + 1);
    if (!path.startsWith("/")) {
      throw new Rejection(400, "The path must start with /");
    }
    segments = segmentsOf(path);
    String sent = headers.first(SENT_PATH);
    if (sent != null && !segmentsOf(sent).equals(segments)) {
      throw new Rejection(
          400, "The path is not that in Skald-Path. A proxy must pass it on without decoding it");
    }
  }

  private static List<String> segmentsOf(String path) throws Rejection {
    List<String> segments = new ArrayList<>(6);
    for (int from = 1; from <= path.length(); ) {
      int slash = path.indexOf('/', from);
      int to = slash < 0 ? path.length() : slash;
      segments.add(decode(path.substring(from, to), true, "The path"));
      from = to + 1;
    }
    return segments;
  }

  /** The path as it was sent, with no byte that could act on a log or a terminal. */
  String printablePath() {
    return path.replaceAll("[^!-~]", "?");
  }

  String segment(int index) {
    return segments.get(index);
  }

  /** The object or saga whose type is the segment {@code typeAt}, and whose key is the next. */
  Address address(int typeAt) {
    return new Address(segment(typeAt), segment(typeAt + 1));
  }

  String parameter(String name) throws Rejection {
    List<String> values = parameters(name);
    return values.isEmpty() ? "" : values.getFirst();
  }

  boolean flag(String name) throws Rejection {
    String value = parameter(name);
    if (!List.of("", "true", "false").contains(value)) {
      throw new Rejection(400, name + " must be true or false");
    }
    return value.equals("true");
  }

  List<String> parameters(String name) throws Rejection {
    List<String> values = new ArrayList<>();
    for (String pair : query.split("&", -1)) {
      if (pair.startsWith(name + "=")) {
        // Browsers and most libraries write a space in a query as a plus sign.
        String value = pair.substring(name.length() + 1).replace('+', ' ');
        values.add(decode(value, true, "The parameter " + name));
      }
    }
    return values;
  }

  boolean hasParameter(String name) {
    return Stream.of(query.split("&", -1)).anyMatch(pair -> pair.split("=", -1)[0].equals(name));
  }

  /** A misspelt filter must not pass for none, nor a second value for a choice of both. */
  void allowOnly(String... names) throws Rejection {
    List<String> unused = new ArrayList<>(List.of(names));
    for (String pair : query.split("&", -1)) {
      if (!pair.isEmpty() && !unused.remove(pair.split("=", -1)[0])) {
        throw new Rejection(
            400, "This route takes only the parameters " + List.of(names) + ", once each");
      }
    }
  }

  int pageSize() throws Rejection {
    String text = parameter("limit");
    long limit = text.isEmpty() ? 100 : wholeNumber(text);
    if (limit < 1 || limit > 1000) {
      throw new Rejection(400, "limit must be from 1 to 1000");
    }
    return (int) limit;
  }

  /** A header that names something, so that it may be neither empty nor repeated. */
  String key(AsciiString name) throws Rejection {
    List<String> values = headers.all(name);
    if (values.isEmpty()) {
      return "";
    }
    String value = values.getFirst();
    if (value.isEmpty() || values.size() > 1) {
      throw new Rejection(400, "Give the header " + name + " once, and not empty");
    }
    return decode(value, false, "A header");
  }

  /** From {@code Prefer: wait=SECONDS}, among any other preferences. */
  int waitMillis() throws Rejection {
    for (String line : headers.all(PREFER)) {
      long alone = line.startsWith("wait=") ? wholeNumber(line.substring(5)) : -1;
      if (alone >= 0) { // The usual form needs no splitting.
        return (int) Math.min(alone, MAX_WAIT_SECONDS) * 1000;
      }
      for (String preference : line.split(",", -1)) {
        int equals = preference.indexOf('=');
        String name = equals < 0 ? preference : preference.substring(0, equals);
        if (name.strip().equalsIgnoreCase("wait")) {
          String value = preference.substring(equals + 1).split(";", -1)[0];
          long seconds = wholeNumber(value.replace("\"", "").strip());
          if (seconds < 0) {
            throw new Rejection(400, "Prefer: wait takes whole seconds, as in wait=10");
          }
          return (int) Math.min(seconds, MAX_WAIT_SECONDS) * 1000;
        }
      }
    }
    return 0;
  }

  /** The trace context, if it is valid and sampled. The W3C says to ignore any other. */
  String trace() {
    String parent = headers.first(TRACEPARENT);
    return parent == null
        ? ""
        : TraceContext.of(parent, String.join(",", headers.all(TRACESTATE))).text();
  }

  /** Gives -1 for anything but digits, and saturates. */
  static long wholeNumber(String text) {
    long value = text.isEmpty() ? -1 : 0;
    for (int i = 0; i < text.length() && value >= 0; i++) {
      int digit = text.charAt(i) - '0';
      value = digit < 0 || digit > 9 ? -1 : Math.min(value * 10 + digit, Integer.MAX_VALUE);
    }
    return value;
  }

  /** Each char of {@code raw} is a byte. Lenient decoding would make two keys one. */
  private static String decode(String raw, boolean escapes, String what) throws Rejection {
    int plain = 0;
    while (plain < raw.length() && raw.charAt(plain) < 0x80 && raw.charAt(plain) != '%') {
      plain++;
    }
    if (plain == raw.length()) {
      return raw;
    }
    byte[] bytes = raw.getBytes(ISO_8859_1);
    int length = 0;
    try {
      for (int at = 0; at < bytes.length; ) {
        boolean escape = escapes && bytes[at] == '%';
        bytes[length++] = escape ? (byte) HexFormat.fromHexDigits(raw, at + 1, at + 3) : bytes[at];
        at += escape ? 3 : 1;
      }
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new Rejection(400, what + " has a % without two hex digits; write % itself as %25");
    } catch (CharacterCodingException e) {
      throw new Rejection(400, what + " is not UTF-8");
    }
  }
}
