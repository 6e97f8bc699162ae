package dev.skald.cli.option;

import dev.skald.client.ClientOptions;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Option;

/** The option without which no command sends a token to another machine in the clear. */
public final class PlainHttp {
  @Option(
      names = "--plain-http",
      description = "Allow sending the token to another machine without TLS.")
  private boolean allowed;

  public ClientOptions optionsFor(List<URI> nodes, String token) {
    return allowed ? ClientOptions.overPlainHttp(nodes, token) : ClientOptions.of(nodes, token);
  }
}
