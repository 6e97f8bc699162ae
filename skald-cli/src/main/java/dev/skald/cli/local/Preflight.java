package dev.skald.cli.local;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.UpgradeCheck;
import dev.skald.model.json.Json;
import dev.skald.node.MissingDeclarations;
import dev.skald.node.Skald;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Asks a new build what it has, and a running cluster whether that will do. */
public final class Preflight implements UpgradeCheck.Cluster {
  private static final Duration POLL = Duration.ofMillis(250);

  /** An operator who will wait only briefly for stored work has not said that a JVM is as quick. */
  private static final long LEAST_START_MILLIS = 60_000;

  private final DirectoryClient directory;
  private final Consumer<String> warn;

  public Preflight(DirectoryClient directory, Consumer<String> warn) {
    this.directory = directory;
    this.warn = warn;
  }

  /** Runs the node's main class as far as its call of Skald, which then writes the manifest. */
  public static Manifest manifestOf(ClusterFile.Node node, Path dir, Duration timeout)
      throws IOException, InterruptedException {
    return Json.read(manifestJsonOf(node, dir, timeout), Manifest.class);
  }

  /** What a build of this release says of itself. */
  public record Description(Manifest manifest, MissingDeclarations omissions) {}

  public static Description describe(ClusterFile.Node node, Path dir, Duration timeout)
      throws IOException, InterruptedException {
    Manifest manifest = manifestOf(node, dir, timeout);
    byte[] omissions = Files.readAllBytes(MissingDeclarations.beside(manifestFile(dir)));
    return new Description(manifest, Json.read(omissions, MissingDeclarations.class));
  }

  private static Path manifestFile(Path dir) {
    return dir.resolve("run").resolve("manifest.json");
  }

  /** The manifest as the node's own release writes it. */
  public static byte[] manifestJsonOf(ClusterFile.Node node, Path dir, Duration timeout)
      throws IOException, InterruptedException {
    Path file = manifestFile(dir);
    Path log = dir.resolve("run").resolve("manifest.log");
    Files.deleteIfExists(file);
    Process process =
        new ProcessBuilder(JavaCommand.briefly(node.command(), Skald.MANIFEST_PROPERTY, file))
            .directory(dir.resolve("run").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      process.waitFor(Math.max(timeout.toMillis(), LEAST_START_MILLIS), TimeUnit.MILLISECONDS);
    } finally {
      process.destroyForcibly();
    }
    if (!Files.exists(file)) {
      throw new IOException(
          "The new code does not start, so no node was touched. " + LocalCluster.tail(log));
    }
    return Files.readAllBytes(file);
  }

  /** Waits until the announced build is everywhere and every node knows, so all of it is in use. */
  public BuildsView awaitAgreement(Duration timeout) throws IOException, InterruptedException {
    long deadline = millis() + timeout.toMillis();
    while (true) {
      BuildsView view = directory.builds();
      if (view.heard() && view.next() == null) {
        return view;
      } else if (millis() > deadline) {
        throw new IOException(
            "Some node has not reported the new build, so its new plans and handlers are not in use");
      }
      Thread.sleep(POLL);
    }
  }

  @Override
  public BuildsView announce(Announcement next) {
    try {
      return directory.announce(next);
    } catch (IOException e) {
      if (DirectoryClient.statusOf(e) == 409) {
        throw new UpgradeCheck.Refused(String.valueOf(e.getMessage()));
      }
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void withdraw() {
    try {
      directory.withdraw();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void withdrawAfter(Exception failure) {
    try {
      directory.withdraw();
    } catch (IOException another) {
      warn.accept(
          "The new build could not be withdrawn (%s). Work that it lacks may be refused for an hour, or until POST /v1/admin/builds/withdraw."
              .formatted(another.getMessage()));
    }
  }

  @Override
  public JsonNode needs(String cursor) {
    try {
      return directory.needs(cursor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UpgradeCheck.Refused("The check was interrupted.");
    }
  }
}
