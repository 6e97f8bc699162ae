package dev.skald.cli.local;

import dev.skald.cli.local.ClusterFile.Program;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Asks a program on this machine how it is. */
final class Probe {
  private static final int TIMEOUT_MILLIS = 3000;

  private Probe() {}

  static boolean healthy(Program program) {
    try {
      return status(program.http().resolve("/health"), null) == 200;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether anything accepts connections at its address. */
  static boolean listens(Program program) {
    try (Socket socket = new Socket()) {
      URI http = program.http();
      socket.connect(new InetSocketAddress(http.getHost(), http.getPort()), TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether someone started it by its own command. Fails if a stranger holds its port. */
  static boolean runsAlready(Program program, String token) throws IOException {
    String trouble;
    try {
      int status =
          program instanceof ClusterFile.Node
              ? status(program.http().resolve("/v1/routes"), token)
              : status(program.http().resolve("/admin/settings"), null);
      if (status == 200 || status == 503) {
        return true;
      }
      trouble = "answers " + status;
    } catch (ConnectException e) {
      return false;
    } catch (IOException e) {
      trouble = "does not answer";
    }
    throw new IOException(
        "%s needs port %d, but a program that %s holds it; stop that, or use another --dir and --port"
            .formatted(program.name(), program.http().getPort(), trouble));
  }

  private static int status(URI uri, @Nullable String token) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setInstanceFollowRedirects(false);
      if (token != null) {
        connection.setRequestProperty("Authorization", "Bearer " + token);
      }
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}
