import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;

/** One HTTP/1.1 connection. The JDK's client would cost more than the nodes that it times. */
final class Connection implements AutoCloseable {
  private static final String LENGTH = "content-length:";

  private final Socket socket;
  private final InputStream in;
  private final String common;

  Connection(URI node, String token) throws IOException {
    socket = new Socket(node.getHost(), node.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    in = new BufferedInputStream(socket.getInputStream());
    common = " HTTP/1.1\r\nHost: " + node.getAuthority() + "\r\nAuthorization: Bearer " + token;
  }

  String get(String path) throws IOException, InterruptedException {
    return send("GET " + path, "", "");
  }

  /** Repeats after 429 or 503, and fails on any other error. Each header ends in CRLF. */
  String send(String line, String headers, String body) throws IOException, InterruptedException {
    String head = line + common + "\r\nContent-Length: " + body.length() + "\r\n" + headers;
    for (int attempt = 0; ; attempt++) {
      socket.getOutputStream().write((head + "\r\n" + body).getBytes(UTF_8));
      int status = Integer.parseInt(readLine().substring(9, 12));
      int length = 0;
      for (String header = readLine(); !header.isEmpty(); header = readLine()) {
        if (header.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
          length = Integer.parseInt(header.substring(LENGTH.length()).strip());
        }
      }
      String answer = new String(in.readNBytes(length), UTF_8);
      if (status < 300) {
        return answer;
      } else if ((status != 429 && status != 503) || attempt == 1000) {
        throw new IOException(line + ": " + status + " " + answer);
      }
      Thread.sleep(50);
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
