package dev.skald.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.testsupport.Cases;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** Makes and takes apart the inputs of the HTTP/1.1 fuzz targets. */
public final class Http1Samples {
  /** In an input, this byte ends one read from the socket. */
  public static final String CUT = "\u00fe";

  private static final String[] HEADERS =
      """
      Host: a.example:80|accept:*/*|Authorization: Bearer abc|X-Empty:|X-Blank:   |Prefer:  wait=5  |\
      prefer: respond-async|X^: a|X~: b|Connection: close|connection: Keep-Alive|Upgrade: h2c|\
      Connection: upgrade , CLOSE,|Connection: closed|Connection: "close"|Keep-Alive: timeout=5"""
          .split("\\|", -1);

  private static final String[] ODD_HEADERS =
      """
      Transfer-Encoding: chunked|transfer-encoding: gzip|Transfer-Encoding : chunked|\
      Content-Length: 3|CONTENT-LENGTH: 0|Content-Length: +3|Content-Length: -1|Content-Length:|\
      Content-Length: 3, 3|Content-Length: 003|Content-Length: 4294967299|Content-Length : 3|\
      Content-Length: 0x3|Content-Length: 3\t|Expect: 100-continue| folded|\tfolded|: nameless|\
      no colon|X: caf\u00e9|X: a\tb|Sec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2"""
          .split("\\|", -1);

  private static final String[] DAMAGE = {
    "", "\r", "\n", "\r\n", " ", "\t", "\0", ":", ",", "0", "a", "\u000b", "\u007f", "\u0085"
  };

  private Http1Samples() {}

  /** A few messages, of which some are odd or damaged, cut into reads. */
  public static byte[] messages(Cases cases, String[] firstLines) {
    StringBuilder text = new StringBuilder();
    for (int count = cases.between(1, 4); count > 0; count--) {
      text.append(message(cases, cases.oneOf(firstLines))).append(cases.below(4) > 0 ? CUT : "");
    }
    while (cases.flag()) {
      int at = cases.below(text.length());
      text.replace(at, at + cases.below(2), cases.flag() ? CUT : cases.oneOf(DAMAGE));
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private static String message(Cases cases, String firstLine) {
    List<String> lines = new ArrayList<>(cases.list(0, 4, () -> cases.oneOf(HEADERS)));
    String body = cases.oneOf(new String[] {"", "{}", "abc", firstLine + "\r\n\r\n"});
    switch (cases.below(8)) {
      case 0 -> body = "";
      case 1 -> {
        lines.add("Transfer-Encoding: chunked");
        body = "2\r\nab\r\n0\r\n\r\n";
      }
      default -> lines.add("Content-Length: " + body.length());
    }
    String extra =
        switch (cases.below(24)) {
          case 0, 1, 2, 3 -> cases.oneOf(ODD_HEADERS);
          case 4 -> "Cookie: " + "c".repeat(cases.between(1, 2) * 4096 - cases.below(150));
          case 5 -> "A: b\r\n".repeat(cases.between(55, 70)) + "A: c";
          default -> "Via: x";
        };
    lines.add(cases.below(lines.size() + 1), extra);
    String head = firstLine + "\r\n" + String.join("\r\n", lines) + "\r\n\r\n";
    return head + (cases.below(4) == 0 ? CUT : "") + body;
  }

  public static List<ByteBuf> reads(byte[] input) {
    List<ByteBuf> reads = new ArrayList<>();
    for (String read : new String(input, ISO_8859_1).split(CUT, -1)) {
      if (!read.isEmpty()) {
        reads.add(Unpooled.copiedBuffer(read, ISO_8859_1));
      }
    }
    return reads;
  }

  /** Asks for every word of the input that could be taken for a header's name. */
  public static String describe(Headers headers, byte[] input) {
    String text = new String(input, ISO_8859_1).replace(CUT, "").toLowerCase(Locale.ROOT);
    StringBuilder found = new StringBuilder();
    Set<String> words = new TreeSet<>(List.of(text.split("[^!-9;-~]+", -1)));
    for (String word : words) {
      AsciiString name = AsciiString.of(word);
      if (headers.first(name) != null || !headers.all(name).isEmpty()) {
        found.append(' ').append(word).append('=').append(headers.first(name));
        found.append(headers.all(name));
      }
    }
    return found.toString();
  }
}
