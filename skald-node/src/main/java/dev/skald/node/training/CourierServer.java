package dev.skald.node.training;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The outside service that the {@link Library} calls, on a free port of the loopback address. */
public final class CourierServer implements AutoCloseable {
  /** The town to which it refuses to go. */
  static final String UNSERVED = "Nowhere";

  private static final long SLOWEST_NANOS = 10_000_000;
  private static final int ANSWERS_A_FAILURE = 500;

  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());

  public CourierServer() throws IOException {
    Thread.ofPlatform().daemon().start(this::accept);
  }

  public URI address() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort() + "/parcels");
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      }
    } catch (IOException closed) {
      // The training is over.
    }
  }

  private static void serve(Socket socket) {
    try (HttpSocket http = new HttpSocket(socket)) {
      for (long parcel = 0; ; parcel++) {
        boolean refused = http.read().body().contains(UNSERVED);
        RandomGenerator random = ThreadLocalRandom.current();
        LockSupport.parkNanos(random.nextLong(SLOWEST_NANOS));
        if (random.nextInt(ANSWERS_A_FAILURE) == 0) {
          http.write("HTTP/1.1 409 Conflict", "{}");
          continue;
        }
        http.write(
            refused ? "HTTP/1.1 422 Unprocessable Content" : "HTTP/1.1 200 OK",
            "{\"id\":\"parcel-" + parcel + "\"}");
      }
    } catch (IOException closed) {
      // The node has stopped, or has no more use for this connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
