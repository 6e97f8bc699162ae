package dev.skald.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.cli.option.PlainHttp;
import dev.skald.client.ClientOptions;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.node.config.TextFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The options that say where a cluster is. A token is never an argument, which others can see. */
public final class Connection {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  @Option(names = "--dir", paramLabel = "DIR", description = "The folder with cluster.json.")
  private @Nullable Path dir;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Nodes to ask, in place of those in --dir.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file whose first line is the token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The only PEM certificate to trust for https.")
  private @Nullable Path authority;

  @Mixin private PlainHttp plainHttp = new PlainHttp();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying (default: 15).")
  private int timeoutSeconds = 15;

  /** The cluster's folder, if it was given. */
  public @Nullable Path dir() {
    return dir;
  }

  /** The nodes' configuration files, if it is the folder that names the cluster. */
  public List<Path> nodeFiles() {
    return dir == null || (!urls.isEmpty() && tokenFile != null)
        ? List.of()
        : describedIn(dir)
            .path("nodes")
            .valueStream()
            .map(node -> Path.of(node.path("name").asString(""), "node.toml"))
            .map(dir::resolve)
            .toList();
  }

  Transport open() {
    return open(urls, Duration.ofSeconds(timeoutSeconds));
  }

  /** With no addresses, it takes all those in {@code --dir}. */
  private Transport open(List<URI> addresses, Duration timeout) {
    if (dir == null && (addresses.isEmpty() || tokenFile == null)) {
      throw new IllegalArgumentException("Name the cluster with --dir, or --url and --token-file");
    }
    JsonNode cluster = dir == null ? JsonNodeFactory.instance.objectNode() : describedIn(dir);
    List<URI> nodes = addresses.isEmpty() ? addressesIn(cluster, node -> true) : addresses;
    String token =
        tokenFile == null
            ? cluster.path("adminToken").asString(cluster.path("token").asString(""))
            : firstToken(tokenFile);
    ClientOptions options =
        plainHttp.optionsFor(nodes, token).withRouteToLeaders(false).withTimeout(timeout);
    return new Transport(withTrust(options));
  }

  /** Whether the node of that name in {@code --dir} answers this machine at its own address. */
  public boolean answers(String name) {
    List<URI> addresses =
        dir == null
            ? List.of()
            : addressesIn(describedIn(dir), node -> node.path("name").asString("").equals(name));
    if (addresses.isEmpty()) {
      return false;
    }
    try (Transport node = open(addresses, PROBE_TIMEOUT)) {
      JsonNode view = node.send(HttpCall.of("GET", "v1", "admin", "node")).join();
      return view.path("name").asString("").equals(name);
    } catch (CompletionException silent) {
      return false;
    }
  }

  private static List<URI> addressesIn(JsonNode cluster, Predicate<JsonNode> which) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(which)
        .map(node -> URI.create(node.path("http").asString("")))
        .toList();
  }

  /** Nodes show the cluster's own certificates, unless they have been given public ones. */
  private ClientOptions withTrust(ClientOptions options) {
    if (authority != null) {
      return options.withAuthority(authority);
    }
    Path own = dir == null ? null : dir.resolve("authority").resolve("authority.crt");
    boolean https = options.nodes().stream().anyMatch(node -> node.getScheme().equals("https"));
    return https && own != null && Files.exists(own) ? options.withExtraAuthority(own) : options;
  }

  private static JsonNode describedIn(Path dir) {
    Path file = dir.resolve("cluster.json");
    try {
      return Json.tree(TextFiles.readSecret(file).getBytes(UTF_8));
    } catch (BadJsonException e) {
      // The parser's message could quote a token.
      throw new IllegalArgumentException(file + " is not valid JSON", e);
    }
  }

  private static String firstToken(Path file) {
    return TextFiles.readSecret(file)
        .lines()
        .filter(line -> !line.isBlank() && !line.strip().startsWith("#"))
        .findFirst()
        .map(line -> line.strip().replaceFirst("^\\[.*\\s", "")) // A name and scopes come first.
        .orElseThrow(() -> new IllegalArgumentException(file + " holds no token"));
  }
}
