package dev.skald.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/** Encodes an answer for HTTP/1.1 as one buffer. The usual ones begin with a ready-made head. */
final class Http1Answers {
  private static final byte[] CONTINUE = bytes("HTTP/1.1 100 Continue\r\n\r\n");
  private static final byte[] OK = head(200, Map.of(), "");
  private static final byte[] ACCEPTED = head(202, Map.of(), "");
  private static final int END_OF_HEAD = '\r' << 24 | '\n' << 16 | '\r' << 8 | '\n';

  /** A larger body is not copied until the socket can take it. */
  private static final int LARGEST_COPIED = 16 << 10;

  private Http1Answers() {}

  static ByteBuf continuing() {
    return Unpooled.wrappedBuffer(CONTINUE);
  }

  /** {@code connection} is the value of that header, or empty for none. */
  static ByteBuf encode(
      ByteBufAllocator buffers, Answer answer, String connection, boolean headOnly) {
    int status = answer.status();
    boolean usual =
        (status == 200 || status == 202) && connection.isEmpty() && answer.headers().isEmpty();
    byte[] head =
        !usual ? head(status, answer.headers(), connection) : status == 200 ? OK : ACCEPTED;
    byte[] body = answer.body();
    boolean copied = !headOnly && body.length <= LARGEST_COPIED;
    ByteBuf out = buffers.ioBuffer(head.length + 16 + (copied ? body.length : 0)).writeBytes(head);
    writeDecimal(out, body.length);
    out.writeInt(END_OF_HEAD);
    if (copied) {
      return out.writeBytes(body);
    }
    return headOnly ? out : Unpooled.wrappedBuffer(out, Unpooled.wrappedBuffer(body));
  }

  /** The head of an answer that lasts until its connection closes. */
  static ByteBuf headOfParts(Answer first) {
    return Unpooled.wrappedBuffer(
        bytes(lines(first.status(), first.headers(), "close") + "\r\n\r\n"));
  }

  /** All that comes before the value of Content-Length. */
  private static byte[] head(int status, Map<String, String> headers, String connection) {
    return bytes(lines(status, headers, connection) + "\r\ncontent-length: ");
  }

  private static String lines(int status, Map<String, String> headers, String connection) {
    StringBuilder text = new StringBuilder("HTTP/1.1 ").append(HttpResponseStatus.valueOf(status));
    if (!headers.containsKey("content-type")) {
      text.append("\r\ncontent-type: ").append(Answer.usualType(status));
    }
    headers.forEach((name, value) -> text.append("\r\n").append(name).append(": ").append(value));
    if (!connection.isEmpty()) {
      text.append("\r\nconnection: ").append(connection);
    }
    return text.toString();
  }

  private static void writeDecimal(ByteBuf out, int value) {
    if (value >= 10) {
      writeDecimal(out, value / 10);
    }
    out.writeByte('0' + value % 10);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
