package dev.skald.node.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY1;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the common heads of HTTP/1.1, for one thread. A head is common if it has arrived whole, is
 * short, has only printable ASCII in well-formed lines, and gives its body's length at most once,
 * as a plain number. Any other is left unread for Netty's decoder, so this class never refuses
 * anything. {@code RequestFuzz} and {@code ResponseFuzz} check that the two agree.
 */
public final class HeadParser {
  private static final int LONGEST = 4096;
  private static final int MOST_LINES = 64;
  private static final int MOST_DIGITS = 9;
  private static final int ABSENT = -1;
  private static final int UNCOMMON = -2;
  private static final String BEFORE_STATUS = "HTTP/1.1 ";
  private static final String AFTER_TARGET = " HTTP/1.1\r\n";
  private static final HttpMethod[] METHODS = {
    HttpMethod.GET, HttpMethod.PUT, HttpMethod.POST, HttpMethod.HEAD
  };
  private static final boolean[] IN_NAME = new boolean[256];

  static {
    for (char c = '!'; c <= '~'; c++) {
      IN_NAME[c] = HttpHeaderValidationUtil.validateToken(String.valueOf(c)) < 0;
    }
  }

  /** The start of what has arrived, and then a zero, at which every scan stops. */
  private final byte[] bytes = new byte[LONGEST + 1];

  private final short[] marks = new short[MOST_LINES * RawHeaders.MARKS_A_LINE];
  private int headLength;

  /** Takes a common head from {@code in}, or else takes nothing and returns null. */
  @Nullable RequestHead request(ByteBuf in) {
    load(in);
    HttpMethod method = method();
    if (method == null) {
      return null;
    }
    int from = method.name().length() + 1;
    int to = from;
    while (bytes[to] > ' ' && bytes[to] <= '~') {
      to++;
    }
    RawHeaders headers =
        to > from && isAt(AFTER_TARGET, to) ? headers(to + AFTER_TARGET.length()) : null;
    if (headers == null
        || headers.find(EXPECT, 0) >= 0
        || headers.find(SEC_WEBSOCKET_KEY1, 0) >= 0) { // To Netty, that implies a body.
      return null;
    }
    int length = bodyLength(headers);
    if (length == UNCOMMON) {
      return null;
    }
    in.skipBytes(headLength);
    String target = new String(bytes, from, to - from, ISO_8859_1);
    return new RequestHead(
        method, target, headers, Math.max(length, 0), keepsAlive(headers), false, false, null);
  }

  /** Reads {@code in} if it is just one response, with a common head that gives a length. */
  @Nullable WholeResponse response(ByteBuf in) {
    load(in);
    int end = BEFORE_STATUS.length() + 3;
    int status = isAt(BEFORE_STATUS, 0) ? number(BEFORE_STATUS.length(), end) : UNCOMMON;
    if (status < 200 || status == 204 || status == 304 || bytes[end] != ' ') {
      return null;
    }
    end = endOfPrintable(end);
    RawHeaders headers = endsLine(end) ? headers(end + 2) : null;
    if (headers == null || bodyLength(headers) != in.readableBytes() - headLength) {
      return null;
    }
    byte[] body = new byte[in.readableBytes() - headLength];
    in.getBytes(in.readerIndex() + headLength, body);
    return new WholeResponse(status, headers, body, keepsAlive(headers));
  }

  /** Whether Netty has just decoded the end of a good message into {@code out}, and has no more. */
  static boolean mayFollow(ByteBuf in, List<Object> out) {
    return !in.isReadable()
        && !out.isEmpty()
        && out.getLast() instanceof LastHttpContent end
        && end.decoderResult().isSuccess();
  }

  private static boolean keepsAlive(RawHeaders headers) {
    return headers.find(CONNECTION, 0) < 0 || !headers.lists(CONNECTION, "close");
  }

  private void load(ByteBuf in) {
    int length = Math.min(in.readableBytes(), LONGEST);
    in.getBytes(in.readerIndex(), bytes, 0, length);
    bytes[length] = 0;
  }

  private @Nullable HttpMethod method() {
    for (HttpMethod method : METHODS) {
      String name = method.name();
      if (isAt(name, 0) && bytes[name.length()] == ' ') {
        return method;
      }
    }
    return null;
  }

  /** Reads the lines up to the empty one, and sets {@link #headLength}. */
  private @Nullable RawHeaders headers(int at) {
    byte[] bytes = this.bytes;
    int marked = 0;
    long nameLengths = 0;
    while (!endsLine(at)) {
      int name = at;
      while (IN_NAME[bytes[at] & 0xFF]) {
        at++;
      }
      if (at == name || bytes[at] != ':' || marked == marks.length) {
        return null;
      }
      nameLengths |= 1L << (at - name);
      marks[marked++] = (short) name;
      marks[marked++] = (short) at++;
      while (bytes[at] == ' ') {
        at++;
      }
      int value = at;
      at = endOfPrintable(at);
      if (!endsLine(at)) {
        return null;
      }
      int end = at;
      while (end > value && bytes[end - 1] == ' ') {
        end--;
      }
      marks[marked++] = (short) value;
      marks[marked++] = (short) end;
      at += 2;
    }
    headLength = at + 2;
    return new RawHeaders(Arrays.copyOf(bytes, at), Arrays.copyOf(marks, marked), nameLengths);
  }

  private int bodyLength(RawHeaders headers) {
    if (headers.find(TRANSFER_ENCODING, 0) >= 0) {
      return UNCOMMON;
    }
    int line = headers.find(CONTENT_LENGTH, 0);
    if (line < 0) {
      return ABSENT;
    }
    boolean repeated = headers.find(CONTENT_LENGTH, line + RawHeaders.MARKS_A_LINE) >= 0;
    return repeated ? UNCOMMON : number(marks[line + 2], marks[line + 3]);
  }

  private int number(int from, int to) {
    int number = from < to && to - from <= MOST_DIGITS ? 0 : UNCOMMON;
    for (int at = from; at < to && number >= 0; at++) {
      number = bytes[at] >= '0' && bytes[at] <= '9' ? number * 10 + bytes[at] - '0' : UNCOMMON;
    }
    return number;
  }

  private int endOfPrintable(int at) {
    while (bytes[at] >= ' ' && bytes[at] <= '~') {
      at++;
    }
    return at;
  }

  private boolean endsLine(int at) {
    return bytes[at] == '\r' && bytes[at + 1] == '\n';
  }

  private boolean isAt(String text, int at) {
    for (int i = 0; i < text.length(); i++) {
      if (bytes[at + i] != text.charAt(i)) {
        return false;
      }
    }
    return true;
  }
}
