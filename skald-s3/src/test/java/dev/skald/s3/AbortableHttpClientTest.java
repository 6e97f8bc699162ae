package dev.skald.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

class AbortableHttpClientTest {
  /** Writes for ever. As with TLS, aborting it waits for the write. */
  private record Writer(Socket socket, CompletableFuture<Void> ended)
      implements SdkHttpClient, ExecutableHttpRequest {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      return this;
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      try {
        while (true) {
          socket.getOutputStream().write(new byte[1 << 20]);
        }
      } finally {
        ended.complete(null);
      }
    }

    @Override
    public void abort() {
      ended.join();
    }

    @Override
    public void close() {}
  }

  @Test
  void abortingEndsAWriteThatNobodyReads() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket peer = server.accept()) {
      Writer writer = new Writer(socket, new CompletableFuture<>());
      ExecutableHttpRequest request = new AbortableHttpClient(writer).prepareRequest(null);
      FutureTask<HttpExecuteResponse> call = new FutureTask<>(request);
      Thread.ofPlatform().daemon().start(call);
      assertThat(peer.getInputStream().read()).isZero();

      Thread.ofPlatform().daemon().start(request::abort);

      assertThat(writer.ended()).succeedsWithin(Duration.ofMinutes(1));
      assertThat(call)
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withCauseInstanceOf(IOException.class);
    }
  }
}
