package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.client.ClientOptions;
import dev.skald.client.HttpCall;
import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import dev.skald.core.backup.Backup;
import dev.skald.core.directory.Overview;
import dev.skald.core.request.Request;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.node.backup.AncestryCheck;
import dev.skald.node.backup.Attempts;
import dev.skald.node.backup.BackupOrder;
import dev.skald.node.backup.Progress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Asks a running cluster's directory, through any of its nodes. */
public final class DirectoryClient implements AncestryCheck.Cluster, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(4);

  private final ClientOptions options;
  private final Transport transport;
  private final ClusterFile cluster;
  private boolean recognised;

  public DirectoryClient(ClusterFile cluster, PlainHttp plainHttp) {
    this.cluster = cluster;
    List<URI> nodes = cluster.nodes().stream().map(ClusterFile.Node::http).toList();
    options = options(cluster, nodes, plainHttp);
    transport = new Transport(options);
  }

  /** For reaching these nodes of the cluster as its administrator. */
  public static ClientOptions options(ClusterFile cluster, List<URI> nodes, PlainHttp plainHttp) {
    ClientOptions options =
        plainHttp
            .optionsFor(nodes, cluster.adminToken())
            .withRouteToLeaders(false)
            .withTimeout(TIMEOUT);
    boolean https = nodes.stream().anyMatch(node -> node.getScheme().equals("https"));
    return https ? options.withExtraAuthority(Path.of(cluster.authority())) : options;
  }

  public Overview list() throws IOException {
    return ask(HttpCall.of("GET", "v1", "admin", "nodes"));
  }

  Overview add(String name, Map<String, Object> details) throws IOException {
    return ask(HttpCall.of("PUT", "v1", "admin", "nodes", name).withBody(Json.write(details)));
  }

  Overview remove(String name) throws IOException {
    return ask(HttpCall.of("POST", "v1", "admin", "nodes", name, "remove"));
  }

  public BuildsView builds() throws IOException {
    return view(HttpCall.of("GET", "v1", "admin", "builds"));
  }

  /** Refuses a cluster whose nodes would turn those of this release away. */
  public void requireSupportedFormat() throws IOException {
    int format;
    try {
      format = builds().format();
    } catch (IOException e) {
      if (statusOf(e) != 404) {
        throw e;
      }
      format = 1; // It has no such route.
    }
    if (format < Format.oldestWritten()) {
      throw new IOException(
          "These nodes write format %d, as an earlier release of Skald does, and this release runs only beside format %d. %s"
              .formatted(format, Format.oldestWritten(), Format.routeFromOlder()));
    }
  }

  /** The HTTP status with which one of these methods failed, or 0. */
  static int statusOf(IOException e) {
    return e.getCause() instanceof SkaldException failure ? failure.status() : 0;
  }

  BuildsView announce(Announcement next) throws IOException {
    return view(HttpCall.of("PUT", "v1", "admin", "builds", "next").withBody(Json.write(next)));
  }

  void withdraw() throws IOException {
    send(HttpCall.of("POST", "v1", "admin", "builds", "withdraw"));
  }

  /** One page of the code that stored work needs. */
  JsonNode needs(String cursor) throws IOException {
    return send(HttpCall.of("GET", "v1", "admin", "needs").query("cursor", cursor));
  }

  /** Begins the backup of that id unless it has begun, and waits a little for its end. */
  public Progress backUp(String id, BackupOrder order) throws IOException {
    HttpCall call = HttpCall.of("PUT", "v1", "admin", "backups", id).withBody(Json.write(order));
    return Json.mapper().treeToValue(send(call), Progress.class);
  }

  public List<Backup.Timed> askAtOnce(List<Request.OfCut> requests) throws IOException {
    recognise();
    List<CompletableFuture<Backup.Timed>> sent = requests.stream().map(this::ask).toList();
    List<Backup.Timed> answers = new ArrayList<>();
    for (CompletableFuture<Backup.Timed> answer : sent) {
      answers.add(join(answer));
    }
    return answers;
  }

  private CompletableFuture<Backup.Timed> ask(Request.OfCut request) {
    long askedAt = Attempts.millis();
    return transport
        .send(callFor(request))
        .thenApply(
            answer ->
                new Backup.Timed(
                    askedAt,
                    Attempts.millis(),
                    Json.mapper().treeToValue(answer, Backup.Reached.class)));
  }

  @Override
  public Backup.Founding founding() throws IOException {
    return Json.mapper()
        .treeToValue(send(HttpCall.of("GET", "v1", "admin", "founding")), Backup.Founding.class);
  }

  @Override
  public long latestCut() throws IOException {
    return askAtOnce(List.of(new Request.Cut(0, 0))).getFirst().reached().number();
  }

  private static HttpCall callFor(Request.OfCut request) {
    String number = Long.toString(request.number());
    Function<String, HttpCall> call =
        kind -> HttpCall.of("POST", "v1", "admin", kind, number, Integer.toString(request.hash()));
    return switch (request) {
      case Request.Cut unused -> call.apply("cuts");
      case Request.Arm arm -> {
        HttpCall timed = call.apply("arms").query("cut", Long.toString(arm.cut()));
        Request.Arm.Window window = arm.window();
        yield window == null
            ? timed
            : timed
                .query("run", Long.toString(window.run()))
                .query("from", Long.toString(window.from()))
                .query("to", Long.toString(window.to()));
      }
    };
  }

  private BuildsView view(HttpCall call) throws IOException {
    return Json.mapper().treeToValue(send(call), BuildsView.class);
  }

  /** What these nodes say of themselves, or every node if none is named. */
  public JsonNode views(List<String> nodes) throws IOException {
    return send(
        HttpCall.of("GET", "v1", "admin", "cluster").query("nodes", String.join(",", nodes)));
  }

  /** Whether that node itself answers a health check with 503. */
  public boolean failsCheck(String node, String path) {
    URI address = cluster.node(node).http();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    options.tls().ifPresent(builder::sslContext);
    HttpRequest check =
        HttpRequest.newBuilder(address.resolve(path)).timeout(CHECK_TIMEOUT).build();
    try (HttpClient client = builder.build()) {
      return client
          .sendAsync(check, BodyHandlers.discarding())
          .handle((answer, unreached) -> answer != null && answer.statusCode() == 503)
          .join();
    }
  }

  /** Asks for the orders first, so that a move which ends meanwhile is not missed. */
  public Survey survey() throws IOException {
    JsonNode directory =
        cluster.nodes().size() == 1
            ? MissingNode.getInstance()
            : send(HttpCall.of("GET", "v1", "admin", "nodes"));
    return Survey.of(views(List.of()), directory);
  }

  private Overview ask(HttpCall call) throws IOException {
    return Json.mapper().treeToValue(send(call), Overview.class);
  }

  private JsonNode send(HttpCall call) throws IOException {
    recognise();
    return join(transport.send(call));
  }

  /** Makes sure, once, that it is the folder's own cluster which answers. */
  private void recognise() throws IOException {
    if (!recognised) {
      cluster.requireOwn(join(transport.send(HttpCall.of("GET", "v1", "admin", "node"))));
      recognised = true;
    }
  }

  private static <T> T join(CompletableFuture<T> answer) throws IOException {
    try {
      return answer.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SkaldException failure) {
        String advice = failure.outcomeUnknown() ? " (is the cluster up? Run this again)" : "";
        throw new IOException(failure.getMessage() + advice, failure);
      }
      throw e;
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
