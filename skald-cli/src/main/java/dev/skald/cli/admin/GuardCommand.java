package dev.skald.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.client.ClientOptions;
import dev.skald.node.HostNames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Lets a probe that can ask only one address, as Kubernetes's, learn about the whole cluster. */
@CommandLine.Command(
    name = "guard",
    description = "Serve /health, which passes only while every node is steady and safe to stop.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class GuardCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      required = true,
      description = "Every node.")
  private List<URI> urls;

  @Option(names = "--ca", paramLabel = "FILE", description = "A PEM certificate to trust as well.")
  private @Nullable Path authority;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where to serve. Default: loopback.")
  private InetAddress bind = InetAddress.getLoopbackAddress();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      required = true,
      description = "The port to serve.")
  private int port;

  @CommandLine.Spec private CommandLine.Model.CommandSpec spec;

  private String lastVerdict = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostNames.cacheBriefly();
    ClientOptions plain = ClientOptions.overPlainHttp(urls, "unused"); // Health needs no token.
    ClientOptions options = authority == null ? plain : plain.withExtraAuthority(authority);
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    options.tls().ifPresent(builder::sslContext);
    HttpServer server = HttpServer.create(new InetSocketAddress(bind, port), 0);
    try (HttpClient client = builder.build()) {
      server.createContext("/health", probe -> answer(probe, objections(client, options.nodes())));
      server.start();
      Thread.currentThread().join();
    } finally {
      server.stop(0);
    }
    return CommandLine.ExitCode.OK;
  }

  /** A line for each check that fails now. Nothing is cached, so a yes is never old. */
  static String objections(HttpClient client, List<URI> nodes) {
    List<CompletableFuture<String>> asked =
        nodes.stream()
            .flatMap(node -> Stream.of(node + "/health/steady", node + "/health/safe-to-stop"))
            .map(check -> objection(client, URI.create(check).normalize()))
            .toList();
    return asked.stream().map(CompletableFuture::join).collect(Collectors.joining());
  }

  private static CompletableFuture<String> objection(HttpClient client, URI check) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(check).timeout(TIMEOUT).build(), BodyHandlers.discarding())
        .thenApply(got -> got.statusCode() == 200 ? "" : check + ": " + got.statusCode() + "\n")
        .exceptionally(failure -> check + ": " + failure.getCause() + "\n")
        .completeOnTimeout(check + ": no answer\n", TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void answer(HttpExchange probe, String objections) throws IOException {
    String verdict =
        objections.isEmpty() ? "Any one node may stop.\n" : "No node may stop:\n" + objections;
    if (!verdict.equals(lastVerdict)) {
      spec.commandLine().getOut().append(verdict).flush();
      lastVerdict = verdict;
    }
    byte[] body = verdict.getBytes(UTF_8);
    try (probe) {
      probe.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      probe.sendResponseHeaders(objections.isEmpty() ? 200 : 503, body.length);
      probe.getResponseBody().write(body);
    }
  }
}
