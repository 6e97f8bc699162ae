package dev.skald.node.training;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;

/**
 * Just enough HTTP/1.1 for the training run's own clients and courier. With a library, the JVM
 * would learn that library's habits too, and every node would spend time compiling for them.
 */
final class HttpSocket implements AutoCloseable {
  private static final String LENGTH = "content-length:";

  record Message(String firstLine, String body) {}

  private final Socket socket;
  private final BufferedReader in;

  HttpSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
  }

  /** {@code head} is the first line and any headers, without the last line's end. */
  void write(String head, String json) throws IOException {
    String content =
        json.isEmpty()
            ? ""
            : "\r\nContent-Type: application/json\r\nContent-Length: " + json.length();
    socket.getOutputStream().write((head + content + "\r\n\r\n" + json).getBytes(ISO_8859_1));
  }

  Message read() throws IOException {
    String firstLine = line();
    int length = 0;
    for (String header = line(); !header.isEmpty(); header = line()) {
      if (header.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
        length = Integer.parseInt(header.substring(LENGTH.length()).strip());
      }
    }
    char[] body = new char[length];
    for (int filled = 0; filled < length; ) {
      int count = in.read(body, filled, length - filled);
      if (count < 0) {
        throw new EOFException();
      }
      filled += count;
    }
    return new Message(firstLine, new String(body));
  }

  private String line() throws IOException {
    String line = in.readLine();
    if (line == null) {
      throw new EOFException();
    }
    return line;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
