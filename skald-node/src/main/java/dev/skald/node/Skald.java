package dev.skald.node;

import dev.skald.api.App;
import dev.skald.node.config.NodeConfig;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Function;

/** A running node. */
public final class Skald implements AutoCloseable {
  private Skald() {}

  /** A node's {@code main}. The one argument is its configuration file. */
  public static void run(String[] args, Function<NodeConfig, App> app) {
    throw new UnsupportedOperationException();
  }

  /** Starts a one-node cluster in {@code dir}, and returns once it serves. Port 0 picks one. */
  public static Skald embedded(App app, Path dir, int port) {
    throw new UnsupportedOperationException();
  }

  /** Starts the configured node in this process. */
  public static Skald start(NodeConfig config, App app) {
    throw new UnsupportedOperationException();
  }

  public URI uri() {
    throw new UnsupportedOperationException();
  }

  public String token() {
    throw new UnsupportedOperationException();
  }

  public String adminToken() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
