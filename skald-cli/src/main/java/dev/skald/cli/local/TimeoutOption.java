package dev.skald.cli.local;

import dev.skald.node.config.ConfigException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a command waits for nodes to be ready. */
public final class TimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for nodes to be ready. Default: 180.")
  private int seconds = 180;

  public Duration timeout() {
    if (seconds < 1) {
      throw new ConfigException("--timeout must be at least 1");
    }
    return Duration.ofSeconds(seconds);
  }
}
