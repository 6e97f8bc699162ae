package dev.skald.verify.cli;

import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Reader;
import dev.skald.verify.http.Target;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that name a cluster which is already running. */
final class RemoteOptions {
  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The nodes, each as http://HOST:PORT, or https with --authority.")
  private List<URI> nodes = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:SKALD_TOKEN}",
      description = "The clients' token (default: the variable SKALD_TOKEN).")
  private @Nullable String token;

  @Option(
      names = "--authority",
      paramLabel = "PEM",
      description = "The certificate of the cluster's authority.")
  private @Nullable Path authority;

  /** Fails at once if no node answers, or one refuses the token. */
  Target target() {
    if (token == null) {
      throw new IllegalArgumentException("Give --token, or set SKALD_TOKEN");
    }
    Target target =
        authority == null
            ? new Target(nodes, token.strip())
            : Target.secure(nodes, token.strip(), authority);
    try (Reader reader = new Reader(target, 1)) {
      for (int node = 0; node < nodes.size(); node++) {
        Answer answer = reader.send(node, Call.get(Names.customerPath("verify")).timeout(5000));
        if (answer.status() == 200 || answer.status() == 429 || answer.status() == 503) {
          return target;
        }
        if (!answer.passing()) {
          throw new IllegalArgumentException(nodes.get(node) + " answered " + answer);
        }
      }
    }
    throw new IllegalStateException(
        "No node answers at " + nodes + (authority == null ? "" : " with a trusted certificate"));
  }
}
