package dev.skald.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Headers that stay as the bytes in which they came. Only a value that is asked for is copied. */
final class RawHeaders implements Headers {
  /** A line's marks say where its name begins and ends, and where its value begins and ends. */
  static final int MARKS_A_LINE = 4;

  private final byte[] head;
  private final short[] marks;

  /** Has a bit for the length of each name, modulo 64, which rules most absent names out. */
  private final long nameLengths;

  RawHeaders(byte[] head, short[] marks, long nameLengths) {
    this.head = head;
    this.marks = marks;
    this.nameLengths = nameLengths;
  }

  @Override
  public @Nullable String first(AsciiString name) {
    int line = find(name, 0);
    return line < 0 ? null : value(line);
  }

  @Override
  public List<String> all(AsciiString name) {
    List<String> values = new ArrayList<>(0);
    for (int line = find(name, 0); line >= 0; line = find(name, line + MARKS_A_LINE)) {
      values.add(value(line));
    }
    return values;
  }

  /** The first mark of the next line with this name, or -1. */
  int find(AsciiString name, int fromMark) {
    int length = name.length();
    if ((nameLengths & 1L << length) != 0) {
      for (int line = fromMark; line < marks.length; line += MARKS_A_LINE) {
        if (marks[line + 1] - marks[line] == length && isAt(name, marks[line])) {
          return line;
        }
      }
    }
    return -1;
  }

  private boolean isAt(AsciiString name, int at) {
    byte[] wanted = name.array();
    for (int i = name.arrayOffset(), end = i + name.length(); i < end; i++, at++) {
      if (wanted[i] != head[at] && lowerCase(wanted[i]) != lowerCase(head[at])) {
        return false;
      }
    }
    return true;
  }

  private static int lowerCase(byte c) {
    return c >= 'A' && c <= 'Z' ? c + ('a' - 'A') : c;
  }

  private String value(int line) {
    return new String(head, marks[line + 2], marks[line + 3] - marks[line + 2], ISO_8859_1);
  }
}
