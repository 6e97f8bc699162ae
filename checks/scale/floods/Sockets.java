import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * HTTP/1.1 to the nodes, and a payment provider that accepts everything, all on one thread. It has
 * to send five times what the nodes can take from one core, so it parses next to nothing.
 */
final class Sockets {
  private static final String LENGTH = "ength: ";
  private static final String CHARGED =
      "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: 10\r\n\r\n{\"id\":\"c\"}";

  private final class Connection {
    final SocketChannel channel;
    Consumer<String> onMessage;
    String partial = "";

    Connection(SocketChannel channel) throws IOException {
      this.channel = channel;
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      channel.register(selector, SelectionKey.OP_READ, this);
    }

    void write(String message) {
      buffer.clear().put(message.getBytes(ISO_8859_1)).flip();
      try {
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void read() throws IOException {
      if (channel.read(buffer.clear()) < 0) {
        channel.close();
        return;
      }
      byte[] bytes = new byte[buffer.flip().remaining()];
      buffer.get(bytes);
      String text = partial = partial.concat(new String(bytes, ISO_8859_1));
      int body = text.indexOf("\r\n\r\n") + 4;
      int length = text.indexOf(LENGTH) + LENGTH.length();
      if (body > 4
          && text.length() - body >= Integer.parseInt(text, length, text.indexOf('\r', length), 10)) {
        partial = "";
        onMessage.accept(text);
      }
    }
  }

  private final Selector selector = Selector.open();
  private final ServerSocketChannel provider = ServerSocketChannel.open();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
  private final List<Integer> ports;
  private final List<ArrayDeque<Connection>> idle;
  private int turn;
  private int open;

  Sockets(List<Integer> ports, int providerPort) throws IOException {
    this.ports = ports;
    idle = ports.stream().map(port -> new ArrayDeque<Connection>()).toList();
    provider.bind(loopback(providerPort), 4096).configureBlocking(false);
    provider.register(selector, SelectionKey.OP_ACCEPT);
  }

  /** How many requests await their answers. */
  int open() {
    return open;
  }

  /** Sends a request to the next node, and passes on the whole text of the answer. */
  void send(String request, Consumer<String> done) throws IOException {
    int node = turn++ % ports.size();
    Connection found = idle.get(node).pollLast();
    Connection connection =
        found != null && found.channel.isOpen()
            ? found
            : new Connection(SocketChannel.open(loopback(ports.get(node))));
    connection.onMessage =
        answer -> {
          open--;
          idle.get(node).add(connection);
          done.accept(answer);
        };
    open++;
    connection.write(request);
  }

  /** Reads what has come, after waiting for up to a millisecond. */
  void poll() throws IOException {
    selector.select(1);
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.attachment() instanceof Connection connection) {
        connection.read();
      } else {
        for (SocketChannel accepted; (accepted = provider.accept()) != null; ) {
          Connection caller = new Connection(accepted);
          caller.onMessage = charge -> caller.write(CHARGED);
        }
      }
    }
    selector.selectedKeys().clear();
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
