package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.wire.Format;
import dev.skald.node.TestLoops;
import dev.skald.node.http.Answer;
import dev.skald.node.http.HttpServer;
import dev.skald.node.monitor.RequestMeters;
import dev.skald.node.security.TokenFile;
import dev.skald.node.webhook.Webhooks;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real server and routes, on one loop, over a core that records requests and echoes them. */
@Timeout(120)
abstract class ApiFixture {
  static final String CLIENT = "client-0123456789abcdef";
  static final String ORIGIN = "https://shop.example";
  static final String ADMIN = "admin-0123456789abcdef";

  @TempDir Path dir;
  final TestLoops loops = new TestLoops(1).start();
  final List<Request> seen = new CopyOnWriteArrayList<>();

  record Purse(long cents) {}

  volatile Catalog catalog =
      new Catalog(
          App.named("bank")
              .object("wallet", new Purse(0))
              .index(Index.of(Purse.class, "overdrawn").whereBelow("cents", 0).counting()));

  volatile Topology topology = Topology.even(1, 40);
  volatile Function<Request, Response> core = request -> Response.ok(request.body());

  /** The core answers only once this is complete. */
  volatile CompletableFuture<?> gate = CompletableFuture.completedFuture(null);

  /** More lines for the file of client tokens. */
  String namedTokens = "";

  volatile boolean removed;
  volatile int format = Format.oldestWritten();

  volatile Supplier<Agreement> agreement = () -> Agreement.INITIAL;
  Webhooks webhooks = new Webhooks(App.named("none"), 0, agreement, Webhooks.TIMEOUT);
  final Semaphore watchers = new Semaphore(2);
  Guard guard;
  HttpServer server;
  int port;

  void agree(KeptKeys keys) {
    Agreement none = Agreement.INITIAL;
    agreement =
        () ->
            new Agreement(
                1,
                none.format(),
                null,
                null,
                0,
                keys,
                none.outdated(),
                none.placements(),
                none.routes(),
                0);
  }

  void start(HttpServer.Limits limits, SslContext tls) throws IOException {
    guard =
        new Guard(
            TokenFile.ofClients(
                Files.writeString(dir.resolve("client"), CLIENT + "\n" + namedTokens)),
            TokenFile.ofAdmins(Files.writeString(dir.resolve("admin"), ADMIN)),
            () -> removed);
    Views namesItself =
        (Views)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Views.class},
                (proxy, method, args) ->
                    method.getReturnType() == boolean.class
                        ? true
                        : method.getReturnType() == Catalog.class
                            ? catalog
                            : method.getReturnType() == String.class
                                ? method.getName()
                                : CompletableFuture.completedFuture(
                                    method.getName().equals("safeToStop")
                                        ? true
                                        : Answer.json(method.getName())));
    Core fake =
        new Core() {
          @Override
          public void submit(
              List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
            seen.addAll(requests);
            boolean cutShort =
                requests.getFirst() instanceof Request.Inspect && hurried.getAsBoolean();
            (cutShort ? CompletableFuture.completedFuture(null) : gate)
                .thenRunAsync(
                    () -> done.accept(requests.stream().map(core).toList()), loops.first());
          }

          @Override
          public boolean refusesBatch(List<Request.Invoke> first) {
            return first.getFirst().address().key().equals("crowded");
          }
        };
    var meters = new RequestMeters(new SimpleMeterRegistry());
    server =
        new HttpServer(
            loops.all,
            loop -> false,
            loop ->
                new Api(
                    loop,
                    fake,
                    namesItself,
                    () -> topology,
                    guard,
                    webhooks,
                    new Watching(watchers, List.of(ORIGIN), () -> format),
                    meters),
            tls,
            limits);
    port = server.listen(new InetSocketAddress(TestLoops.LOOPBACK, 0));
  }

  @AfterEach
  void stop() {
    loops.close();
    webhooks.close();
  }

  Wire.Reply ask(String line, String token, String body, String... headers) throws IOException {
    try (Wire wire = new Wire(port)) {
      return wire.send(Wire.request(line, token, body, headers)).read();
    }
  }

  static Response ok(String json) {
    return Response.ok(json.getBytes(UTF_8));
  }
}
