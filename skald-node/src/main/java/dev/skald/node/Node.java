package dev.skald.node;

import dev.skald.api.App;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.host.Host;
import dev.skald.core.port.Observer;
import dev.skald.core.scheduler.Load;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.api.Api;
import dev.skald.node.api.Core;
import dev.skald.node.api.Guard;
import dev.skald.node.api.Watching;
import dev.skald.node.backup.ApplicationCode;
import dev.skald.node.backup.Backups;
import dev.skald.node.backup.Peers;
import dev.skald.node.backup.RestoringMark;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.http.HttpServer;
import dev.skald.node.loop.CoreDivision;
import dev.skald.node.loop.LightLoops;
import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import dev.skald.node.loop.Watchdog;
import dev.skald.node.monitor.Metrics;
import dev.skald.node.monitor.Tracing;
import dev.skald.node.outbound.Callers;
import dev.skald.node.peer.FrameSink;
import dev.skald.node.peer.PeerQueries;
import dev.skald.node.peer.Transport;
import dev.skald.node.security.CertificateWatch;
import dev.skald.node.security.Tls;
import dev.skald.node.security.TokenFile;
import dev.skald.node.storage.NodeStorage;
import dev.skald.node.thread.Chore;
import dev.skald.node.webhook.Webhooks;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires a node's parts together and starts them. */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** For so many loops with shards, one more only serves clients, on the core that they leave. */
  private static final int SHARD_LOOPS_A_CLIENT_LOOP = 3;

  private static final int EXIT_BROKEN = 70;

  private static final Duration HAND_OVER = Duration.ofSeconds(3);

  /** How long it serves after it has begun to fail its health check, so that clients can leave. */
  private static final Duration NOTICE = Duration.ofSeconds(1);

  private static final Duration DRAIN = Duration.ofSeconds(2);

  /** How long it has to write the 503s of the requests that outlast the drain. */
  private static final Duration LAST_ANSWERS = Duration.ofMillis(500);

  private static final Duration LAST_SECOND = Duration.ofSeconds(3);

  /** The backlog that a slow start has held takes about this long to clear. */
  private static final Duration AFTER_BACKLOG = Duration.ofSeconds(8);

  final NodeConfig config;
  final App app;
  final Guard guard;
  final Metrics metrics;
  final List<Reactor> reactors;
  final Founding founding;
  final Starts starts;
  final Host host;
  final PeerQueries peerQueries;
  final Backups backups;
  final HttpServer server;
  final URI uri;
  private final WarmUp warmUp;
  private final boolean training;
  private volatile long rushEndsAt = System.nanoTime();
  private volatile boolean stopping;

  /**
   * Adds to the front of {@code cleanUp} how to stop each part, even if a later one fails.
   *
   * @param training whether it is part of the {@link Training}, and so of no concern to operators
   */
  Node(NodeConfig config, App app, Deque<Runnable> cleanUp, boolean training) {
    this.config = config;
    this.app = app;
    this.training = training;
    if (!alone(config)) {
      HostNames.cacheBriefly();
    }
    NodeConfig.Http http = config.http();
    ClusterMap clusterMap = config.clusterMap();
    guard =
        new Guard(
            TokenFile.ofClients(http.clientTokens()),
            TokenFile.ofAdmins(http.adminTokens()),
            () -> clusterMap.isRemoved(config.node()));
    // These mostly load classes and native code, so they go beside the recovery of the log.
    CompletableFuture<Catalog> catalog =
        meanwhile(
            () ->
                new Catalog(
                    app, ApplicationCode.hashOfThisProcess(), CodeDigest.of(app, config.data())));
    CompletableFuture<Metrics> meters =
        meanwhile(() -> new Metrics(() -> resultOf(catalog).measures()));
    cleanUp.push(() -> meters.join().close());
    if (!alone(config)) {
      // Before an empty data folder is claimed for this identity.
      Tls.checkPeerCertificate(config);
    }
    Backups.checkSecrets(config);
    new RestoringMark(config).requireNotHalfDone();
    CompletableFuture<Optional<Tls.Peers>> peers =
        meanwhile(() -> alone(config) ? Optional.empty() : Optional.of(Tls.peers(config)));
    Sockets.warnIfNettyIsMixed();
    HostNames.awaitUsable("http.listen", http.listen(), List.of());
    if (!alone(config)) {
      HostNames.awaitUsable("peer.listen", config.peer().listen(), config.nodes());
    }
    founding = new Founding(this, config);
    NodeStorage storage = openStorage(config);
    cleanUp.push(storage::close);
    Tls.Peers peerTls = resultOf(peers).orElse(null);
    SslContext clientTls = http.tls() == null ? null : Tls.clients(http.tls());
    CertificateWatch certificates = new CertificateWatch(config, !alone(config));
    metrics = resultOf(meters);
    Observer observer = metrics;
    if (config.traces() != null) {
      Tracing tracing = new Tracing(config.traces(), app.name(), config.name(), metrics);
      cleanUp.push(tracing::close);
      observer = tracing;
    }

    reactors =
        IntStream.range(0, config.loops() + clientLoopsOf(config))
            .mapToObj(i -> new Reactor(i, Node::halt))
            .toList();
    List<Reactor> clientLoops = reactors.subList(config.loops(), reactors.size());
    (config.router() ? reactors : clientLoops).forEach(Reactor::paceRounds);
    if (reactors.size() == 1) {
      // Several loops keep the log's own thread awake, and would wait for each other's syncs.
      reactors.getFirst().lendThread();
    }
    cleanUp.push(new Watchdog(reactors, config.handlerTimeout())::close);
    cleanUp.push(this::stopLoops);
    MissingDeclarations missing = MissingDeclarations.of(resultOf(catalog));
    missing.refuseIfAsked();
    Transport transport = new Transport(config, clusterMap, peerTls, reactors, new Frames());
    Callers callers =
        new Callers(
            reactors,
            config.loops(),
            this::loadOf,
            config.outboundConnections(),
            config.memory().answers(),
            config.data());
    List<NodeLoop> loops =
        reactors.stream()
            .map(r -> new NodeLoop(r, transport.port(r.index()), callers.of(r.index())))
            .toList();
    host =
        new Host(
            resultOf(catalog),
            clusterMap,
            config.node(),
            config.knownNodes(),
            config.settings(),
            config.growth(),
            storage,
            loops,
            config.loops(),
            observer);
    storage.yieldTo(host.load());
    host.expectHistory(config.knownHistory());
    starts = new Starts(this, storage);
    NodeViews views = new NodeViews(this);
    peerQueries =
        new PeerQueries(
            reactors.get(PeerQueries.LOOP), host.worker(PeerQueries.LOOP)::send, views::answer);
    Webhooks webhooks =
        new Webhooks(
            app, codeAndSettings(resultOf(catalog)), clusterMap::agreement, Webhooks.TIMEOUT);
    cleanUp.push(webhooks::close);
    backups =
        new Backups(config, host, new Peers(coreOffLoop(), peerQueries, views::name), metrics);
    cleanUp.push(backups::close);
    HttpServer.Limits limits =
        HttpServer.Limits.of(http.maxConnections(), config.memory().requests(), http.idleTimeout());
    Watching watching =
        new Watching(
            new Semaphore(limits.watchers()),
            http.origins(),
            () -> clusterMap.agreement().format());
    server =
        new HttpServer(
            httpShares(clientLoops),
            clientLoops::contains,
            r ->
                new Api(
                    r,
                    slowlyStartedCoreOn(r),
                    views,
                    clusterMap::topology,
                    guard,
                    webhooks,
                    watching,
                    metrics.requests()),
            clientTls,
            limits);

    warmUp = new WarmUp(host, new BusyPeers(this)::any, storage.scratch().resolve("training"));
    cleanUp.push(warmUp::stop);

    // Each start is queued before any loop runs, so that no frame comes ahead of it.
    var starts = reactors.stream().map(r -> r.submit(host.worker(r.index())::start)).toList();
    reactors.forEach(r -> loops.get(r.index()).start(host.worker(r.index())));
    starts.forEach(Future::syncUninterruptibly);
    uri = listen(transport);
    cleanUp.push(keepHouse(certificates, views.cluster)::shutdownNow);
    addMeters(transport.counters(), certificates);
    metrics.gauge(
        "skald.erased.before.seconds",
        () -> clusterMap.agreement().erasedBefore(storage.erasedBefore()) / 1000);
    metrics.gauge("skald.erase.within.seconds", config.eraseWithin()::toSeconds);
    if (training) {
      warmUp.finish();
      return;
    }
    warmUp.start();
    cleanUp.push(this::retire);
    LOG.info(
        "{} serves {} at {} with {} loop(s) and {} MiB",
        config.name(),
        app.name(),
        uri,
        config.loops(),
        config.memory().total() >> 20);
    missing.required().forEach(LOG::warn);
    if (alone(config)) {
      LOG.warn("This cluster has one node, so it keeps one copy: losing this disk loses the data");
    }
  }

  boolean healthy() {
    return !stopping && guard.clients().readable() && host.healthy() && takesClients();
  }

  boolean steady() {
    boolean coldRouter = config.router() && host.rejoinPacer().cold(); // It has no hosts yet.
    return !stopping && host.steady() && takesClients() && !coldRouter;
  }

  /** A router in service first opens its links to the others. */
  private boolean takesClients() {
    return warmUp.takesClients()
        && (host.tier().linked() || !host.clusterMap().routers().contains(config.node()));
  }

  int abandonedThreads() {
    return reactors.stream().mapToInt(Reactor::abandonedThreads).sum();
  }

  /** Returns false if the time ran out first. */
  static boolean await(Duration timeout, BooleanSupplier condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(5_000_000);
    }
    return true;
  }

  private static <T> CompletableFuture<T> meanwhile(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread.ofPlatform().name("skald-start")::start);
  }

  private static <T> T resultOf(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * A loop for each equal share of the limits on clients. Loops without shards have half, and one
   * of them comes first, to listen.
   */
  private List<Reactor> httpShares(List<Reactor> clientLoops) {
    List<Reactor> shares = new ArrayList<>(reactors.reversed());
    for (int i = 1; i < SHARD_LOOPS_A_CLIENT_LOOP; i++) {
      shares.addAll(clientLoops);
    }
    return shares;
  }

  private long codeAndSettings(Catalog catalog) {
    return catalog.code() ^ catalog.classPath().forNames() ^ config.app().hashCode();
  }

  /** All of a router's loops serve clients alike. */
  private static int clientLoopsOf(NodeConfig config) {
    return config.router() ? 0 : config.loops() / SHARD_LOOPS_A_CLIENT_LOOP;
  }

  private static boolean alone(NodeConfig config) {
    return config.nodes().size() == 1;
  }

  private static NodeStorage openStorage(NodeConfig config) {
    return NodeStorage.open(
        config.data(),
        config.clusterIdentity(),
        config.node(),
        alone(config),
        config.storageLimits(),
        Node::halt);
  }

  private Core coreOn(Reactor loop) {
    return new LoopCore(loop, host.worker(loop.index()));
  }

  private Core slowlyStartedCoreOn(Reactor loop) {
    // Loops without shards have half of the shares, but nearly all of a crowd.
    SlowStart slowStart = new SlowStart(coreOn(loop), loop.index() < config.loops() ? 1 : 2);
    loop.execute(() -> tickUntilOver(slowStart, loop));
    return slowStart;
  }

  private void tickUntilOver(SlowStart slowStart, Reactor loop) {
    slowStart.tick(host.leading() > 0);
    if (slowStart.holdsBacklog()) {
      rushEndsAt = System.nanoTime() + AFTER_BACKLOG.toNanos();
    }
    if (!slowStart.over()) {
      var unused = loop.after(SlowStart.TICK_MILLIS, () -> tickUntilOver(slowStart, loop));
    }
  }

  private Core coreOffLoop() {
    Reactor loop = reactors.getFirst();
    Core core = coreOn(loop);
    return (requests, hurried, done) -> loop.execute(() -> core.submit(requests, hurried, done));
  }

  private URI listen(Transport transport) {
    String what = "peers on " + config.peer().listen();
    try {
      if (!alone(config)) {
        transport.listen();
      }
      var address = config.http().listen();
      what = "clients on " + address;
      int port = server.listen(address.resolve());
      return URI.create(
          (config.http().tls() == null ? "http://" : "https://") + address.host() + ":" + port);
    } catch (IOException e) {
      throw new ConfigException("Can't listen for " + what + ": " + e.getMessage(), e);
    }
  }

  /** Its thread is the one that keeps the process alive until the node is closed. */
  private ScheduledExecutorService keepHouse(CertificateWatch certificates, ClusterView view) {
    ScheduledExecutorService chores =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("skald-chores").daemon(false).factory());
    chores.scheduleWithFixedDelay(chore(guard.clients()::reload), 1, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(chore(starts::tell), 0, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(chore(founding::check), 1, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(chore(guard.admins()::reload), 1, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(chore(backups::tick), 1, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(chore(view::postVitals), 1, 1, TimeUnit.SECONDS);
    Runnable trimmer = chore(new NativeHeapTrimmer(config.memory().total()));
    chores.scheduleWithFixedDelay(
        trimmer, 0, NativeHeapTrimmer.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    chores.scheduleWithFixedDelay(
        chore(coreDivision()), 0, CoreDivision.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    chores.scheduleWithFixedDelay(chore(() -> FileBudget.apply(server)), 0, 1, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(
        chore(() -> certificates.warnings(Instant.now()).forEach(LOG::warn)), 0, 1, TimeUnit.DAYS);
    return chores;
  }

  private boolean inColdRush() {
    return !training && System.nanoTime() - rushEndsAt < 0;
  }

  private Load loadOf(int loop) {
    return host.load().of(loop);
  }

  private CoreDivision coreDivision() {
    int shardLoops = config.router() ? reactors.size() : config.loops();
    return new CoreDivision(
        reactors,
        shardLoops,
        new LightLoops(reactors.size(), shardLoops, host::turnsOn, this::loadOf),
        this::inColdRush);
  }

  private void addMeters(Transport.Counters peers, CertificateWatch certificates) {
    metrics.gauge("skald.shards", () -> host.clusterMap().topology().shards().size());
    metrics.gauge("skald.routers", () -> host.clusterMap().routers().size());
    metrics.gauge(
        "skald.router", () -> host.clusterMap().routers().contains(config.node()) ? 1 : 0);
    metrics.gauge("skald.healthy", () -> healthy() ? 1 : 0);
    metrics.gauge("skald.slow", () -> host.health().slow() ? 1 : 0);
    metrics.gauge("skald.resting", () -> host.resting() ? 1 : 0);
    metrics.gauge("skald.loop.busy.percent", () -> Math.round(100 * host.load().now().busy()));
    metrics.gauge(
        "skald.loop.queueing.percent", () -> Math.round(100 * host.load().now().queueing()));
    metrics.gauge("skald.steady", () -> steady() ? 1 : 0);
    metrics.gauge("skald.http.connections", server::connections);
    metrics.gauge("skald.http.open.requests", server::openRequests);
    certificates
        .firstEnd()
        .ifPresent(end -> metrics.gauge("skald.certificate.expiry.seconds", () -> end));
    metrics.counter("skald.abandoned.threads", this::abandonedThreads);
    metrics.counter("skald.loop.rounds", () -> reactors.stream().mapToLong(Reactor::rounds).sum());
    metrics.counter("skald.peer.sent.bytes", peers.bytesSent()::sum);
    metrics.counter("skald.peer.writes", peers.writes()::sum);
    metrics.counter("skald.peer.dropped.frames", peers.framesDropped()::sum);
    metrics.gauge("skald.peer.connections", peers.connections()::sum);
    metrics.gauge("skald.router.chosen", () -> host.tier().chosen() + 1);
    metrics.gauge("skald.router.round.trip.micros", () -> host.tier().roundTripNanos() / 1000);
    metrics.gauge("skald.router.shed.percent", () -> Math.round(100 * host.tier().shedShare()));
    metrics.counter("skald.router.changes", host.tier()::changes);
    metrics.counter("skald.peer.turned.away", peers.turnedAway()::sum);
  }

  private void retire() {
    stopping = true;
    host.noteExits();
    if (!alone(config)) {
      long noticeEnd = System.nanoTime() + NOTICE.toNanos();
      host.retire();
      if (!await(HAND_OVER, () -> host.handedOver() && host.tier().unused())
          && host.leading() > 0) {
        LOG.warn("Stopping as the leader of {} shard(s) that no peer took", host.leading());
      }
      await(NOTICE, () -> System.nanoTime() - noticeEnd >= 0);
    }
    server.drain();
    if (!await(DRAIN, server::drained)) {
      server.giveUp();
      await(LAST_ANSWERS, server::drained);
    }
    // All nodes may be stopping, and the last second's cut needs this one's vote or its shipper.
    await(LAST_SECOND, backups.archivesThePresent());
    LOG.info("{} is stopping", config.name());
  }

  private void stopLoops() {
    reactors.forEach(Reactor::shutdownGracefully);
    reactors.forEach(reactor -> reactor.terminationFuture().awaitUninterruptibly());
  }

  /** Whichever thread it strikes may leave its work half done, unless that is a handler's turn. */
  static void haltIfOutOfMemory(Thread thread, Throwable cause) {
    if (cause instanceof OutOfMemoryError) {
      halt(cause);
    }
    LOG.error("The thread {} failed", thread.getName(), cause);
  }

  private static Runnable chore(Runnable work) {
    return new Chore(work, Node::halt);
  }

  /** After a failure that nobody expected, memory can't be trusted, but the disk can. */
  static void halt(Throwable cause) {
    try {
      LOG.error(
          "Halting, because {} failed with {}. Nothing acknowledged is lost; restart this node",
          Thread.currentThread().getName(),
          cause.toString(),
          cause);
      LogBuffer.endAll();
    } finally {
      Runtime.getRuntime().halt(EXIT_BROKEN);
    }
  }

  private final class Frames implements FrameSink {
    @Override
    public int loopFor(byte[] frame) {
      return PeerQueries.owns(frame) ? PeerQueries.LOOP : host.workerFor(frame);
    }

    @Override
    public void receive(int loop, int sender, byte[] frame) {
      if (PeerQueries.owns(frame)) {
        peerQueries.receive(sender, frame);
      } else {
        host.worker(loop).receive(sender, frame);
      }
    }

    @Override
    public List<byte[]> greeting() {
      return List.of(host.greeting());
    }

    @Override
    public int laneTo(int node) {
      return host.tier().laneTo(node);
    }

    @Override
    public void suspect(int node) {
      host.suspect(node);
    }
  }
}
