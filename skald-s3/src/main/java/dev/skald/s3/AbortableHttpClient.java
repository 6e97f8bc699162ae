package dev.skald.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Lets a time limit end a request whose peer has stopped reading. Closing a TLS socket waits for
 * its writer, but interrupting a virtual thread closes the socket underneath.
 */
record AbortableHttpClient(SdkHttpClient client) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest prepared = client.prepareRequest(request);
    return new Exchange(prepared, new FutureTask<>(prepared));
  }

  @Override
  public void close() {
    client.close();
  }

  private record Exchange(ExecutableHttpRequest request, FutureTask<HttpExecuteResponse> answer)
      implements ExecutableHttpRequest {
    @Override
    public HttpExecuteResponse call() throws IOException {
      Thread.startVirtualThread(answer);
      try {
        return answer.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
      } catch (CancellationException e) {
        throw new IOException("The request was given up", e);
      } catch (InterruptedException e) {
        abort();
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The request was interrupted");
      }
    }

    @Override
    @SuppressWarnings("Interruption") // The thread does nothing else.
    public void abort() {
      answer.cancel(true);
      if (!answer.isCancelled()) {
        request.abort();
      }
    }
  }
}
