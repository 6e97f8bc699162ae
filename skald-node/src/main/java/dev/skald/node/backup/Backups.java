package dev.skald.node.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Restorable;
import dev.skald.core.host.Host;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Json;
import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.monitor.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's share in backups to a bucket. The leader of the directory's shard runs them one at a
 * time, on its schedule or when asked. No thread is started, and no client loaded, until then.
 */
public final class Backups implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);
  private static final Progress UNFINISHED = new Progress(List.of(), null, null);

  private final NodeConfig config;
  private final Host host;
  private final Peers peers;
  private final Jobs runs = new Jobs("skald-backup");
  private final Jobs uploads = new Jobs("skald-upload");
  private final @Nullable Schedule schedule;
  private final @Nullable Shipper shipper;
  private final @Nullable ArchiveWatch watch;

  public Backups(NodeConfig config, Host host, Peers peers, Metrics metrics) {
    this.config = config;
    this.host = host;
    this.peers = peers;
    BackupSettings settings = config.backup();
    long inherited = BackupStore.Origin.hashOf(config.inheritable(), config.app());
    schedule = settings == null ? null : new Schedule(settings, inherited, Attempts.millis());
    metrics.gauge("skald.backup.every.seconds", () -> ofSchedule(own -> own.every().toSeconds()));
    metrics.gauge("skald.backup.last.seconds", () -> ofSchedule(Schedule::lastSeconds));
    metrics.counter("skald.backup.failures", () -> ofSchedule(Schedule::failures));
    boolean archives = settings != null && settings.continuous();
    Schedule archived = archives ? schedule : null;
    shipper =
        archived == null
            ? null
            : new Shipper(host, archived.destination(), inherited, () -> claim(archived.order()));
    watch =
        archived == null
            ? null
            : new ArchiveWatch(
                config.node(),
                host,
                peers,
                archived,
                () -> BackupBucket.forReading(archived.order().to()));
    metrics.gauge("skald.archive.on", () -> archives ? 1 : 0);
    metrics.gauge(
        "skald.archive.restorable.seconds", () -> Cuts.secondFrom(restorable().orElse(0)) / 1000);
    metrics.counter("skald.archive.shipped.bytes", () -> shipper == null ? 0 : shipper.bytes.get());
    metrics.counter(
        "skald.archive.failures",
        () -> shipper == null || watch == null ? 0 : shipper.failures.get() + watch.losses());
  }

  /** See {@link Restorable#time}. It is empty unless the archive is on. */
  public OptionalLong restorable() {
    return watch == null ? OptionalLong.empty() : OptionalLong.of(watch.restorable());
  }

  /** Gives a test of whether this node's replicas know the archive to have all that is done now. */
  public BooleanSupplier archivesThePresent() {
    long time = Math.max(System.currentTimeMillis(), host.archive().clock.latestSecond());
    return () ->
        host.archive().reaches().stream().allMatch(shard -> Cuts.secondOf(shard.cut()) > time);
  }

  private long ofSchedule(ToLongFunction<Schedule> figure) {
    return schedule == null ? 0 : figure.applyAsLong(schedule);
  }

  /** Has a missing secret stop the node now, rather than every backup later. */
  public static void checkSecrets(NodeConfig config) {
    BackupSettings settings = config.backup();
    if (settings != null) {
      var unused = Schedule.orderOf(settings);
    }
  }

  /** Call it every second or so. */
  public void tick() {
    if (watch != null) {
      watch.report();
    }
    Schedule own = schedule;
    if (own != null && own.countIfOverdue(System.nanoTime())) {
      LOG.warn("A backup is taking longer than \"every\", so the next is overdue");
    }
    if (own != null
        && own.shouldLook(Attempts.millis())
        && host.leaderOf(0) == config.node()
        && host.leading() > 0) {
      runs.startIfIdle(UUID.randomUUID().toString(), note -> keepTo(own, note));
    }
  }

  /** The bucket says when the last backup was, since another node may have run it. */
  private Optional<String> keepTo(Schedule own, Consumer<String> note)
      throws IOException, InterruptedException {
    Optional<String> report = Optional.empty();
    boolean failed = true;
    own.began(System.nanoTime());
    try {
      BackupOrder order = own.order();
      try (BackupBucket bucket = claim(order)) {
        own.sawLast(bucket.lastIntact());
        long now = peers.directory().times().now();
        long millis = Attempts.millis();
        if (own.isDue(now, millis)
            || own.lacksBase()
            || (own.lacksProgram() && !peers.isUpgrading(peers.builds(), Set.of()))) {
          report = take(order, bucket, note);
          report.ifPresent(taken -> own.took(millis));
        }
      }
      failed = false;
    } finally {
      own.ended(Attempts.millis());
      if (failed) {
        own.failed(Attempts.millis());
      }
    }
    return report;
  }

  private BackupBucket claim(BackupOrder order) throws IOException {
    return BackupBucket.forWriting(order.to(), config.cluster());
  }

  private Optional<String> take(BackupOrder order, BackupBucket bucket, Consumer<String> note)
      throws IOException, InterruptedException {
    Schedule own = schedule != null && schedule.isFor(order.to().address()) ? schedule : null;
    Keeping keeping = new Keeping(order.keep(), own == null ? Duration.ZERO : own.every());
    Optional<Coordinator.Completed> completed =
        new Coordinator(config, host.clusterMap(), peers, order, keeping, bucket, note).run();
    if (completed.isPresent()) {
      LOG.info("{}", completed.get().report());
      if (own != null) {
        own.sawLast(Optional.of(completed.get().contents()));
      }
    }
    return completed.map(Coordinator.Completed::report);
  }

  /**
   * An operator's request, which any node takes. Repeat it until its {@link Progress} has ended.
   */
  public CompletableFuture<Answer> order(String id, byte[] body) {
    return CompletableFuture.supplyAsync(() -> passOn(id, body), OffLoop.THREADS);
  }

  private Answer passOn(String id, byte[] body) {
    try {
      BackupRequest.Run run =
          new BackupRequest.Run(id, ClientJson.of(BackupOrder.class).read(body));
      int leader = peers.directory().node();
      return Answer.json(Attempts.await(peers.query(leader, BackupRequest.BACKUP_RUN, run)));
    } catch (BadJsonException e) {
      return Answer.problem(400, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return Answer.problem(503, String.valueOf(e.getMessage()));
    }
  }

  public static boolean owns(String question) {
    return BackupRequest.of(question).isPresent();
  }

  /** Answers another node, or this one, with a {@link Progress}. */
  public CompletableFuture<byte[]> answer(String text) {
    return completedFuture(text)
        .thenComposeAsync(this::progressOf, OffLoop.THREADS)
        .thenApplyAsync(Json::write, OffLoop.THREADS);
  }

  private CompletableFuture<Progress> progressOf(String text) {
    BackupRequest question = BackupRequest.of(text).orElseThrow();
    return switch (question) {
      case BACKUP_RUN -> run(question.subjectIn(text, BackupRequest.Run.class));
      case BACKUP_BASE -> {
        long after = question.subjectIn(text, Long.class);
        yield completedFuture(Progress.of(ofSchedule(own -> own.needBaseAfter(after))));
      }
      case BACKUP_REACH -> {
        ArchiveWatch.Report report = question.subjectIn(text, ArchiveWatch.Report.class);
        yield completedFuture(watch == null ? ArchiveWatch.refusal() : watch.take(report));
      }
      case BACKUP_DESCRIBE -> describe(question.subjectIn(text, BackupRequest.Cut.class));
      case BACKUP_RELEASE -> {
        BackupRequest.Cut cut = question.subjectIn(text, BackupRequest.Cut.class);
        yield host.cuts()
            .release(cut.shard(), cut.number())
            .handle((done, gone) -> Progress.of(true));
      }
      case BACKUP_UPLOAD -> upload(question.subjectIn(text, Upload.Order.class));
      case BACKUP_UPLOADED -> uploaded(question.subjectIn(text, String.class));
    };
  }

  private CompletableFuture<Progress> run(BackupRequest.Run run) {
    runs.startIfIdle(
        run.id(),
        note -> {
          try (BackupBucket bucket = claim(run.order())) {
            return take(run.order(), bucket, note);
          }
        });
    return runs.progress(run.id());
  }

  private CompletableFuture<Progress> describe(BackupRequest.Cut cut) {
    return host.cuts()
        .describe(cut.shard(), cut.number())
        .thenApplyAsync(saved -> saved.map(Progress::of).orElse(UNFINISHED), OffLoop.THREADS)
        .exceptionally(gone -> Progress.failed("Shard " + cut.shard() + " has not kept its cut"));
  }

  /** An upload that is in the way is of an attempt that has been given up. */
  private CompletableFuture<Progress> upload(Upload.Order order) {
    synchronized (uploads) {
      if (!uploads.knows(order.id())) {
        uploads.interrupt();
        uploads.startIfIdle(
            order.id(),
            note -> Optional.of(Upload.run(order, config.cluster(), host.cuts(), note)));
      }
      return uploads.knows(order.id())
          ? completedFuture(Progress.of(true))
          : uploads.progress(order.id());
    }
  }

  private CompletableFuture<Progress> uploaded(String id) {
    return uploads.knows(id)
        ? uploads.progress(id)
        : completedFuture(Progress.failed("It has restarted meanwhile"));
  }

  @Override
  public void close() {
    runs.interrupt();
    uploads.interrupt();
    if (shipper != null) {
      shipper.close();
    }
    if (watch != null) {
      watch.close();
    }
  }
}
