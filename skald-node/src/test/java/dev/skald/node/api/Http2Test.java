package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skald.node.TestLoops;
import dev.skald.node.http.HttpServer.Limits;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** HTTP/2 frame by frame, since a client library would hide what these tests look for. */
class Http2Test extends ApiFixture {
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RESET = 3;
  private static final int SETTINGS = 4;
  private static final int GO_AWAY = 7;

  private record Frame(int stream, ByteBuffer payload) {}

  private Socket socket;
  private int nextStream = 1;

  @BeforeEach
  void connect() throws IOException {
    start(Limits.of(100, 16 << 20), null);
    socket = new Socket(TestLoops.LOOPBACK, port);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    write(SETTINGS, 0, 0, new byte[0]);
  }

  @AfterEach
  void disconnect() throws IOException {
    socket.close();
  }

  @Test
  void aStopIsAnnouncedAndRequestsThatCrossTheNoticeAreServed() throws IOException {
    gate = new CompletableFuture<>();
    int first = read(CLIENT);
    await().until(() -> seen.size() == 1);
    server.drain();
    assertThat(next(GO_AWAY).payload.getInt()).isEqualTo(Integer.MAX_VALUE);
    int crossing = read(CLIENT);
    await().until(() -> seen.size() == 2);
    assertThat(server.drained()).isFalse();
    gate.complete(null);

    assertThat(new int[] {next(HEADERS).stream, next(HEADERS).stream})
        .containsOnly(first, crossing);
    await().until(server::drained);
  }

  @Test
  void aRequestThatOutlastsTheDrainIsAnswered() throws IOException {
    gate = new CompletableFuture<>();
    int open = read(CLIENT);
    await().until(() -> seen.size() == 1);
    server.drain();
    server.giveUp();

    assertThat(next(HEADERS).stream).isEqualTo(open);
    await().until(server::drained);
  }

  @Test
  void aClientWithATokenMayCancelAnyNumberOfRequests() throws IOException {
    gate = new CompletableFuture<>();
    for (int i = 0; i < 500; i++) {
      write(RESET, 0, read(CLIENT), new byte[] {0, 0, 0, 8});
    }
    int last = read(CLIENT);
    await().until(() -> seen.size() == 501);
    gate.complete(null);
    assertThat(next(HEADERS).stream).isEqualTo(last);
    await().until(() -> server.openRequests() == 0);
  }

  @Test
  void aBatchWhoseAnswerWouldBeDroppedIsRefusedBeforeItRuns() throws IOException {
    core = request -> ok('"' + "x".repeat(9 << 20) + '"');
    read(CLIENT);
    next(HEADERS); // The rest waits for a window that this client never opens.

    int batch = begin("POST", "/v1/batch", CLIENT, END_HEADERS);
    String calls = "[{\"type\":\"t\",\"key\":\"k\",\"handler\":\"h\"}]";
    write(DATA, END_STREAM, batch, calls.getBytes(US_ASCII));

    assertThat(next(HEADERS).stream).isEqualTo(batch);
    assertThat(seen).hasSize(1);
  }

  /** Begins a read of an object, and gives its stream. */
  private int read(String token) throws IOException {
    return begin("GET", "/v1/objects/t/k", token, END_HEADERS | END_STREAM);
  }

  private int begin(String method, String path, String token, int flags) throws IOException {
    String[] headers = {
      ":method",
      method,
      ":scheme",
      "http",
      ":authority",
      "test",
      ":path",
      path,
      "authorization",
      "Bearer " + token
    };
    StringBuilder literals = new StringBuilder();
    for (int i = 0; i < headers.length; i++) {
      literals.append(i % 2 == 0 ? "\0" : "").append((char) headers[i].length()).append(headers[i]);
    }
    write(HEADERS, flags, nextStream, literals.toString().getBytes(US_ASCII));
    nextStream += 2;
    return nextStream - 2;
  }

  private void write(int type, int flags, int stream, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
    socket.getOutputStream().write(frame.array());
  }

  private Frame next(int type) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = in.readInt();
      in.readByte();
      Frame frame = new Frame(in.readInt(), ByteBuffer.wrap(in.readNBytes(lengthAndType >>> 8)));
      if ((lengthAndType & 0xFF) == type) {
        return frame;
      }
    }
  }
}
