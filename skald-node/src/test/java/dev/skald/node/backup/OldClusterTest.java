package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whether a restored node sees that the cluster which was backed up still runs. */
class OldClusterTest {
  @TempDir private Path data;
  private HttpServer server;
  private URI address;
  private volatile String running = "old";
  private volatile boolean silent;

  @BeforeEach
  void restoreBesideANode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/health/alive",
        exchange -> {
          if (!silent) {
            exchange.getResponseHeaders().add(OldCluster.HEADER, OldCluster.markOf(running));
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
          }
        });
    server.start();
    address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    new OldCluster(OldCluster.markOf("old"), List.of(address)).saveIn(data);
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aNodeCountsEachTimeThoughItIsUnwell() throws IOException {
    assertThat(OldCluster.survivorFor(data)).contains(address);
    assertThat(OldCluster.survivorFor(data)).contains(address);
  }

  @Test
  void anotherClusterAtItsAddressDoesNotAndIsAskedOnlyOnce() throws IOException {
    running = "restored";

    assertThat(OldCluster.survivorFor(data)).isEmpty();
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void oneThatIsCutOffShouldCountToo() throws IOException {
    silent = true;

    Optional<URI> survivor = OldCluster.survivorFor(data);

    OpenBug.expect(
        "a cluster that is cut off passes for a lost one",
        () -> assertThat(survivor).contains(address),
        () -> assertThat(data).isEmptyDirectory());
  }
}
