package dev.skald.cli.backup;

import dev.skald.cli.local.DirectoryClient;
import dev.skald.client.ClientOptions;
import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.request.Request;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.node.backup.Attempts;
import dev.skald.node.backup.CutFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;

/** Has shards take a cut, and reads its files straight from the nodes that keep them. */
final class CutClient implements Backup.Cluster, CutFiles.Source, AutoCloseable {
  /** A node checks the whole of a table before it gives out the start of it. */
  private static final long TIMEOUT_SECONDS = 60;

  private final DirectoryClient cluster;
  private final Map<Integer, URI> nodes;
  private final String token;
  private final HttpClient http;

  /** {@code options} must be for {@code nodes}, so that the token goes only where it may. */
  CutClient(DirectoryClient cluster, Map<Integer, URI> nodes, ClientOptions options) {
    this.cluster = cluster;
    this.nodes = nodes;
    token = options.token().get();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    options.tls().ifPresent(builder::sslContext);
    http = builder.build();
  }

  @Override
  public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
    return cluster.askAtOnce(requests);
  }

  @Override
  public Optional<ShardCut> describe(int node, int shard, long number) throws IOException {
    HttpResponse<byte[]> answer = send("GET", node, number + "/" + shard);
    return answer.statusCode() == 200
        ? Optional.of(Json.read(answer.body(), ShardCut.class))
        : Optional.empty();
  }

  /** What each says of itself, in order. A busy host can take a tenth of a second to say it. */
  List<JsonNode> viewsOf(List<Integer> ids) throws IOException {
    return Attempts.atOnce(ids, node -> Json.tree(sendTo("GET", node, "/v1/admin/node").body()));
  }

  @Override
  public byte[] read(ShardCut cut, int part, long offset, int length) throws IOException {
    String path = pathOf(cut) + "/" + part + "?offset=" + offset + "&length=" + length;
    return send("GET", cut.node(), path).body();
  }

  @Override
  public void renew(ShardCut cut) throws IOException {
    send("GET", cut.node(), pathOf(cut));
  }

  @Override
  public void release(ShardCut cut) throws IOException {
    send("POST", cut.node(), pathOf(cut) + "/release");
  }

  @Override
  public boolean hasLost(ShardCut cut) {
    try {
      renew(cut);
      return false;
    } catch (IOException failure) {
      return failure instanceof FileNotFoundException;
    }
  }

  private static String pathOf(ShardCut cut) {
    return cut.number() + "/" + cut.shard();
  }

  @Override
  public void sleep(long millis) throws InterruptedIOException {
    Attempts.sleep(millis);
  }

  @Override
  public long millis() {
    return Attempts.millis();
  }

  private HttpResponse<byte[]> send(String method, int node, String path) throws IOException {
    return sendTo(method, node, "/v1/admin/cuts/" + path);
  }

  private HttpResponse<byte[]> sendTo(String method, int node, String path) throws IOException {
    URI base = nodes.get(node);
    if (base == null) {
      throw new IOException("A node has joined the cluster meanwhile");
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(base + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + token)
            .build();
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> answer = exchange.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (answer.statusCode() / 100 != 2) {
        String said = base + " answered " + answer.statusCode() + ": " + detail(answer);
        throw answer.statusCode() == 404 ? new FileNotFoundException(said) : new IOException(said);
      }
      return answer;
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      throw new IOException(base + " does not answer", e);
    } catch (InterruptedException e) {
      throw Attempts.interrupted();
    }
  }

  private static String detail(HttpResponse<byte[]> answer) {
    try {
      return Json.tree(answer.body()).path("detail").asString("");
    } catch (BadJsonException notOurs) {
      return "something other than JSON";
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
