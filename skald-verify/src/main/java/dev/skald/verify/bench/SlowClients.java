package dev.skald.verify.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.verify.history.Names;
import dev.skald.verify.http.Target;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Clients on bad connections. A third send nothing, a third upload a byte a second, and a third ask
 * for a read every second and never take the answers.
 */
final class SlowClients implements AutoCloseable {
  private final AtomicInteger connected = new AtomicInteger();
  private final AtomicInteger dropped = new AtomicInteger();
  private final List<Thread> threads = new ArrayList<>();

  SlowClients(Target target, int count) {
    String headers = " HTTP/1.1\r\nHost: skald\r\nAuthorization: Bearer " + target.token() + "\r\n";
    String upload = "POST /v1/batch" + headers + "Content-Length: 500000\r\n\r\n[";
    String read = "GET " + Names.customerPath("slow") + headers + "\r\n";
    for (int i = 0; i < count; i++) {
      URI node = target.nodes().get(i / 3 % target.nodes().size());
      String opening = i % 3 == 1 ? upload : "";
      String repeated = List.of("", " ", read).get(i % 3);
      threads.add(Thread.startVirtualThread(() -> dawdle(node, opening, repeated)));
    }
  }

  private void dawdle(URI node, String opening, String repeated) {
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      connected.incrementAndGet();
      for (String next = opening; ; next = repeated) {
        socket.getOutputStream().write(next.getBytes(UTF_8));
        Thread.sleep(1000);
      }
    } catch (IOException e) {
      dropped.incrementAndGet();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  String describe() {
    return connected + " slow and idle clients connected, and " + dropped + " were dropped";
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
