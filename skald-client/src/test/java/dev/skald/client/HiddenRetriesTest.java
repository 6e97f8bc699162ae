package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.ProblemDocument;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The JDK can be told to send a POST again by itself when its connection breaks. It reads that
 * property once, so the client runs in a JVM of its own.
 */
@Timeout(120)
class HiddenRetriesTest {
  static final class OneAttempt {
    public static void main(String[] args) {
      ClientOptions options =
          ClientOptions.of(List.of(URI.create(args[0])), "t")
              .withAttemptTimeout(Duration.ofMinutes(1));
      try (Transport transport = new Transport(options)) {
        Answer answer = transport.attempt(0, HttpCall.of("POST", "v1", "cancel")).join();
        System.out.println(answer.status() + " unknown=" + answer.unknown());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatLeftIsNotForgotten(boolean nodeDies) throws Exception {
    ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Process client =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.httpclient.enableAllMethodRetry=true",
                "-cp",
                System.getProperty("java.class.path"),
                OneAttempt.class.getName(),
                "http://127.0.0.1:" + server.getLocalPort())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      Socket first = acceptPost(server);
      if (nodeDies) {
        server.close();
      }
      first.close();
      if (!nodeDies) {
        try (Socket second = acceptPost(server)) {
          String problem = new String(ProblemDocument.toJson(404, "no such saga"), UTF_8);
          String head = "HTTP/1.1 404 X\r\nContent-Length: " + problem.length() + "\r\n\r\n";
          second.getOutputStream().write((head + problem).getBytes(UTF_8));
        }
      }
      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8).strip())
          .isEqualTo((nodeDies ? 503 : 404) + " unknown=true");
    } finally {
      client.destroyForcibly();
      server.close();
    }
  }

  /** Reads a whole POST, and turns away the checks of health that come before it. */
  private static Socket acceptPost(ServerSocket server) throws IOException {
    while (true) {
      Socket socket = server.accept();
      StringBuilder head = new StringBuilder();
      for (int c; head.indexOf("\r\n\r\n") < 0 && (c = socket.getInputStream().read()) >= 0; ) {
        head.append((char) c);
      }
      if (head.toString().startsWith("POST")) {
        int length =
            Integer.parseInt(head.toString().replaceAll("(?s).*Content-Length: (\\d+).*", "$1"));
        assertThat(socket.getInputStream().readNBytes(length)).hasSize(length);
        return socket;
      }
      socket.close();
    }
  }
}
