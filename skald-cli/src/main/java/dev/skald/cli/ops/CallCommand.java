package dev.skald.cli.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.Transport;
import dev.skald.node.config.TextFiles;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "call", description = "Call an object's handler, and print its result.")
final class CallCommand extends ClusterCommand {
  @Mixin private Subject object = new Subject();

  @Parameters(index = "1", paramLabel = "HANDLER", description = "Such as deposit.")
  private String handler = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The body (default: {}).")
  private @Nullable String body;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the body from a file.")
  private @Nullable Path file;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Makes a repeat of this command harmless (default: a new key).")
  private String idempotencyKey = UUID.randomUUID().toString();

  @Override
  protected JsonNode ask(Transport cluster) {
    if (body != null && file != null) {
      throw new IllegalArgumentException("Give the body as an argument or with --file, not both");
    }
    String json = file != null ? TextFiles.read(file) : body != null ? body : "{}";
    return cluster
        .send(
            object
                .object("POST", handler)
                .withBody(json.getBytes(UTF_8))
                .withIdempotencyKey(idempotencyKey))
        .join();
  }

  @Override
  protected String advice() {
    return ". To see the result, repeat the call with --idempotency-key=" + idempotencyKey;
  }

  @Override
  protected void show(JsonNode result, Screen screen) {
    if (result.isNull() || (result.isObject() && result.isEmpty())) {
      screen.line("Done.");
    } else {
      screen.indented(result);
    }
  }
}
