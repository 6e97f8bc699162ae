package dev.skald.core.directory;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.skald.core.context.Context;
import dev.skald.core.legacy.OldSchema;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Parts;
import dev.skald.model.deploy.Placements;
import dev.skald.model.deploy.PlanRoutes;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory's record of the build that each node runs, and the agreement that follows. */
public final class Builds {
  private static final Logger LOG = LoggerFactory.getLogger(Builds.class);
  private static final ClientJson<Announcement> ANNOUNCEMENT = ClientJson.of(Announcement.class);
  private static final ClientJson<PlanRoutes.Target> TARGET =
      ClientJson.of(PlanRoutes.Target.class);

  /** An announcement lapses if no node has changed its build for this long. */
  private static final long ANNOUNCED_MILLIS = 3_600_000;

  // The kinds of row.
  private static final int NODE = 0;
  private static final int BUILD = 1;
  private static final int AGREEMENT = 2;
  private static final int OLD_ALL_WRITTEN = 3;
  private static final int NEXT = 4;
  private static final int RETENTION = 5;
  private static final int ALL_WRITTEN = 6;

  private record Next(Manifest build, long digest, boolean firm, long lapsesAt, boolean forced) {}

  private final Context context;
  private final Map<Integer, Long> digestByNode = new TreeMap<>();
  private final Map<Long, Manifest> manifests = new HashMap<>();

  /** Each manifest's {@link Manifest#identity}, by its digest. */
  private final Map<Long, Long> identities = new HashMap<>();

  private final Map<Integer, Long> retentionByNode = new HashMap<>();
  private final Map<Integer, Long> revisionByNode = new HashMap<>();

  /** Runs ahead of the commit. Nodes are told only what the cluster map has. */
  private Agreement agreement = Agreement.INITIAL;

  /** The forms of data that any node may have written. */
  private Schema allWritten = Schema.empty();

  private @Nullable Next next;
  private Set<Integer> counted = Set.of();
  private boolean changed = true;

  Builds(Context context) {
    this.context = context;
    for (Key key : context.rows.keys(Table.BUILDS.key(), Integer.MAX_VALUE)) {
      Input id = key.from(1);
      byte[] value = context.rows.require(key, Row.Raw::read).bytes();
      switch (id.u8()) {
        case NODE -> digestByNode.put((int) id.i64(), new Input(value).i64());
        case BUILD -> manifests.put(id.i64(), Json.read(value, Manifest.class));
        case AGREEMENT -> agreement = Agreement.read(new Input(value));
        case ALL_WRITTEN, OLD_ALL_WRITTEN -> allWritten = allWrittenIn(context.rows);
        case NEXT -> next = Json.read(value, Next.class);
        case RETENTION -> retentionByNode.put((int) id.i64(), new Input(value).varlong());
        default -> throw new MalformedException("unknown kind of row about builds");
      }
    }
    // Nodes may hold agreements that this shard has lost, and take only later revisions.
    long least = (long) context.lastLed.era() << Integer.SIZE;
    if (agreement.revision() < least) {
      agree(agreement.revised(least, agreement.placements(), agreement.routes()));
    }
    place(allWritten.byWholeKey());
    record(
        context.env.node(),
        context.env.catalog().manifestDigest(),
        context.env.catalog().manifest());
    if (context.shard.nodes().size() == 1) {
      update(Set.of(context.env.node())); // Alone, it need not wait for any report.
    }
    Agreement latest = agreement;
    context.afterEventualCommit(() -> context.env.clusterMap().learn(latest));
  }

  /**
   * For a restored store: its cluster has other nodes, and no deploy is under way there. The format
   * and the forms of data that were written stay.
   */
  public static void forgetNodes(Rows rows) {
    for (Key key : rows.keys(Table.BUILDS.key(), Integer.MAX_VALUE)) {
      int kind = key.from(1).u8();
      if (kind == AGREEMENT) {
        Agreement old = Agreement.read(new Input(rows.require(key, Row.Raw::read).bytes()));
        Agreement open =
            new Agreement(
                old.revision() + 1,
                old.format(),
                null,
                null,
                0,
                old.keys(),
                Set.of(),
                old.placements(),
                old.routes(),
                old.hiddenSince());
        rows.put(key, new Row.Raw(open.writeTo(new Output(16)).toBytes()));
      } else if (kind == NODE || kind == BUILD || kind == NEXT || kind == RETENTION) {
        rows.delete(key);
      }
    }
  }

  /** The forms of data that any node may have written. Only the directory's shard has any. */
  public static Schema allWrittenIn(Rows rows) {
    Row.Raw stored = rows.get(key(ALL_WRITTEN, 0), Row.Raw::read);
    if (stored != null) {
      return Schema.readAllWritten(stored.bytes());
    }
    Row.Raw old = rows.get(key(OLD_ALL_WRITTEN, 0), Row.Raw::read);
    return old == null ? Schema.empty() : OldSchema.read(old.bytes());
  }

  /** Those of every type that the cluster has run. Only the directory's shard has any. */
  public static Placements placementsIn(Rows rows) {
    return agreementIn(rows).placements().with(allWrittenIn(rows).byWholeKey());
  }

  /** Only the directory's shard has any but the initial one. */
  public static Agreement agreementIn(Rows rows) {
    Row.Raw stored = rows.get(key(AGREEMENT, 0), Row.Raw::read);
    return stored == null ? Agreement.INITIAL : Agreement.read(new Input(stored.bytes()));
  }

  private void place(Placements more) {
    Placements all = agreement.placements().with(more);
    if (!all.equals(agreement.placements())) {
      agree(agreement.revised(agreement.revision() + 1, all, agreement.routes()));
    }
  }

  BuildReport.Reply receive(int node, BuildReport report) {
    revisionByNode.put(node, report.revision());
    Manifest manifest = manifests.get(report.digest());
    if (manifest == null && report.manifest().length > 0) {
      manifest = parse(report);
    }
    if (manifest != null) {
      record(node, report.digest(), manifest);
    }
    Agreement committed = context.env.clusterMap().agreement();
    return new BuildReport.Reply(
        manifest == null, report.revision() < committed.revision() ? committed : null);
  }

  /** Takes a node's own retention, or 0 if it gave none. */
  void noteRetention(int node, long millis) {
    if (millis != 0 && !Long.valueOf(millis).equals(retentionByNode.put(node, millis))) {
      changed = true;
      put(RETENTION, node, new Output(10).varint(millis).toBytes());
    }
  }

  private LongSummaryStatistics retentions(Set<Integer> nodes) {
    noteRetention(context.env.node(), context.settings.retention().toMillis());
    LongSummaryStatistics all =
        nodes.stream()
            .filter(retentionByNode::containsKey)
            .mapToLong(retentionByNode::get)
            .summaryStatistics();
    if (all.getMin() < all.getMax()) {
      LOG.warn(
          "The nodes' retentions differ, from {} s to {} s. Keys and sagas are kept for the longest.",
          all.getMin() / 1000,
          all.getMax() / 1000);
    }
    return all;
  }

  private static Manifest parse(BuildReport report) {
    try {
      if (Bytes.hash(report.manifest(), 0, report.manifest().length) == report.digest()) {
        return Json.read(report.manifest(), Manifest.class);
      }
      throw new MalformedException("a manifest does not match its digest");
    } catch (BadJsonException bad) {
      throw new MalformedException("a manifest can't be read: " + bad.getMessage());
    }
  }

  private void record(int node, long digest, Manifest manifest) {
    Long before = digestByNode.put(node, digest);
    if (before != null && before == digest) {
      return;
    }
    changed = true;
    put(NODE, node, new Output(8).i64(digest).toBytes());
    if (manifests.put(digest, manifest) == null) {
      put(BUILD, digest, manifest.toJson());
      place(Placements.of(manifest.parts()));
      Schema schema = manifest.schema();
      boolean forced = next != null && next.forced() && identityOf(next) == identityOf(digest);
      setAllWritten(
          forced ? allWritten.withCollectionsReplacedBy(schema) : allWritten.union(schema));
    }
    if (before != null && !digestByNode.containsValue(before)) {
      manifests.remove(before);
      identities.remove(before);
      context.rows.delete(key(BUILD, before));
    }
    if (next != null) {
      expect(next.build(), next.firm(), next.forced());
    }
  }

  /** Brings the agreement up to date. {@code nodes} are those that may yet lead a shard. */
  void update(Set<Integer> nodes) {
    if (next != null && allRun(nodes, identityOf(next))) {
      Schema deployed = next.build().schema();
      if (next.forced() && !allWritten.unreadableBy(deployed).isEmpty()) {
        // The operator is not asked about the same data again.
        setAllWritten(allWritten.overruledBy(deployed));
      } else if (next.firm() && !allWritten.commandsUnreadableBy(deployed).isEmpty()) {
        setAllWritten(
            allWritten.withResultsOf(deployed)); // The sagas that held the old ones have ended.
      }
      withdraw();
    } else if (next != null && next.lapsesAt() <= context.passed()) {
      withdraw();
    }
    if (!changed && nodes.equals(counted)) {
      return;
    }
    changed = false;
    counted = nodes;
    List<Manifest> builds = buildsOf(nodes);
    int format = agreement.format();
    if (digestByNode.keySet().containsAll(nodes)) {
      format = Math.max(format, builds.stream().mapToInt(Manifest::format).min().orElse(format));
    }
    builds.removeIf(build -> build.format() < Format.oldestWritten()); // They can never lead again.
    if (next != null) {
      builds.add(next.build());
    }
    Set<String> everywhere = new HashSet<>(context.env.catalog().manifest().parts());
    builds.forEach(build -> everywhere.retainAll(build.parts()));
    if (next != null || digestsOf(nodes).stream().map(this::identityOf).distinct().count() > 1) {
      everywhere.add(Parts.DEPLOY);
    }
    Set<String> staying = next != null && next.firm() ? stayingIn(next.build(), nodes) : null;
    LongSummaryStatistics retentions = retentions(nodes);
    long retention = retentions.getMax();
    KeptKeys keys = agreement.keys();
    if (keys.until() == KeptKeys.UNKNOWN) {
      keys = keys.endedAt(context.time.latest()); // Later, no wrong clock may move that time.
    }
    keys = keys.under(retentions.getMin(), context.now());
    Set<Integer> outdated = outdated(nodes);
    Placements placed = agreement.placements();
    PlanRoutes routes = agreement.routes();
    Agreement now =
        new Agreement(
            agreement.revision(),
            format,
            everywhere,
            staying,
            retention,
            keys,
            outdated,
            placed,
            routes,
            format < Format.V7 ? 0 : hiddenSince(nodes));
    if (!now.equals(agreement)) {
      agree(now.revised(now.revision() + 1, placed, routes));
    }
  }

  private long hiddenSince(Set<Integer> nodes) {
    List<Set<String>> hidden =
        buildsOf(nodes).stream()
            .map(build -> allWritten.fieldsKeptUnseenBy(build.schema()))
            .toList();
    if (hidden.stream().allMatch(Set::isEmpty)) {
      return 0;
    } else if (hidden.stream().noneMatch(Set::isEmpty)) {
      LOG.warn(
          "Erasure is held back, since no handler can see or erase {}. Deploy a build that has those fields, an Unknown or a migration, and then repeat the erasures made since skald_erased_before_seconds.",
          hidden.getFirst());
    }
    if (agreement.hiddenSince() != 0) {
      return agreement.hiddenSince();
    }
    // Earlier formats did not record when a field was removed, so it may have been at any time.
    return agreement.format() < Format.V7 ? 1 : Math.max(1, context.passed());
  }

  private Set<Integer> outdated(Set<Integer> nodes) {
    Set<Long> running = new HashSet<>(digestsOf(nodes));
    Set<Long> behind = new HashSet<>();
    for (long reader : running) {
      for (long writer : running) {
        if (reader != writer && !schemaOf(writer).unreadableBy(schemaOf(reader)).isEmpty()) {
          behind.add(reader);
        }
      }
    }
    return nodes.stream().filter(node -> behind.contains(digestByNode.get(node))).collect(toSet());
  }

  private Schema schemaOf(long digest) {
    return requireNonNull(manifests.get(digest)).schema();
  }

  /**
   * The parts of {@code build} that may be used until every node runs it. Only sagas store work for
   * a command, so one whose result changes is left out, which holds back none of its clients.
   */
  private Set<String> stayingIn(Manifest build, Set<Integer> nodes) {
    Set<String> parts = new HashSet<>(build.parts());
    List<Schema> running = buildsOf(nodes).stream().map(Manifest::schema).toList();
    allWritten.metBy(running).commandsUnreadableBy(build.schema()).forEach(parts::remove);
    return parts;
  }

  private void agree(Agreement later) {
    if (later.format() > agreement.format()) {
      LOG.info("Every node knows format {}, so the cluster now writes it.", later.format());
    }
    agreement = later;
    put(AGREEMENT, 0, later.writeTo(new Output(1024)).toBytes());
    context.afterCommit(() -> context.env.clusterMap().learn(later));
  }

  private boolean allRun(Set<Integer> nodes, long identity) {
    return nodes.stream()
        .map(digestByNode::get)
        .allMatch(digest -> digest != null && identityOf(digest) == identity);
  }

  private long identityOf(long digest) {
    return identities.computeIfAbsent(digest, key -> requireNonNull(manifests.get(key)).identity());
  }

  private long identityOf(Next announced) {
    return identities.computeIfAbsent(announced.digest(), key -> announced.build().identity());
  }

  private List<Manifest> buildsOf(Collection<Integer> nodes) {
    List<Manifest> builds = new ArrayList<>();
    for (long digest : new HashSet<>(digestsOf(nodes))) {
      builds.add(requireNonNull(manifests.get(digest)));
    }
    return builds;
  }

  private List<Long> digestsOf(Collection<Integer> nodes) {
    return nodes.stream().filter(digestByNode::containsKey).map(digestByNode::get).toList();
  }

  /** Takes a {@link PlanRoutes.Target}. {@code nodes} are as for {@link #update}. */
  void route(String saga, byte[] body, Set<Integer> nodes) throws Failure {
    int version = read(TARGET, body).plan();
    List<Manifest> builds = buildsOf(nodes);
    if (next != null) {
      builds.add(next.build());
    }
    SagaModel latest = context.env.catalog().saga(saga);
    SagaModel plan = context.env.catalog().saga(saga, version);
    String name = "plan " + version + " of " + saga;
    if (latest == null) {
      throw new Failure(ResultCode.NOT_FOUND, "there is no saga type \"" + saga + "\"");
    } else if (plan == null
        || !builds.stream().allMatch(build -> Parts.hasPlan(build.parts(), saga, version))) {
      throw new Failure(
          ResultCode.CONFLICT, "a build that is running or being deployed lacks " + name);
    } else if (latest.saga().exposed() && !plan.saga().exposed()) {
      throw new Failure(ResultCode.CONFLICT, name + " is internal, so clients could not start it");
    }
    setRoutes(agreement.routes().with(saga, version));
  }

  void clearRoute(String saga) throws Failure {
    if (context.env.catalog().saga(saga) == null
        && !agreement.routes().versions().containsKey(saga)) {
      throw new Failure(ResultCode.NOT_FOUND, "there is no saga type \"" + saga + "\"");
    }
    setRoutes(agreement.routes().without(saga));
  }

  private void setRoutes(PlanRoutes routes) {
    if (!routes.equals(agreement.routes())) {
      agree(agreement.revised(agreement.revision() + 1, agreement.placements(), routes));
    }
  }

  private static <T> T read(ClientJson<T> form, byte[] body) throws Failure {
    try {
      return form.read(body);
    } catch (BadJsonException bad) {
      throw new Failure(ResultCode.INVALID, String.valueOf(bad.getMessage()));
    }
  }

  /** Takes an {@link Announcement}. */
  void announce(byte[] body) throws Failure {
    Announcement word = read(ANNOUNCEMENT, body);
    if (word.build().format() < agreement.format()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "Its release of Skald can't read format " + agreement.format() + ", which is in use.");
    }
    List<String> moved = agreement.placements().changedBy(Placements.of(word.build().parts()));
    if (!moved.isEmpty()) { // Force can't help, since its nodes would not start.
      throw new Failure(ResultCode.CONFLICT, String.join(" ", moved));
    }
    List<String> unroutable = agreement.routes().lackedBy(word.build());
    if (!unroutable.isEmpty()) { // Its nodes could start no such saga.
      throw new Failure(ResultCode.CONFLICT, String.join(" ", unroutable));
    }
    Set<String> obstacles =
        obstaclesTo(word.build(), buildsOf(counted), allWritten, context.states.asRead());
    if (!obstacles.isEmpty() && !word.force()) {
      throw new Failure(ResultCode.CONFLICT, String.join(" ", obstacles));
    }
    expect(word.build(), word.firm(), word.force());
  }

  /**
   * Why {@code next} could not read what is stored, or would read it otherwise, a sentence each.
   */
  private static Set<String> obstaclesTo(
      Manifest next, List<Manifest> builds, Schema allWritten, Schema asRead) {
    Set<String> obstacles = new LinkedHashSet<>(allWritten.unreadableBy(next.schema()));
    for (Manifest running : builds) {
      obstacles.addAll(running.defaultsChangedIn(next, allWritten, asRead));
      obstacles.addAll(allWritten.fieldsHiddenBy(running.schema(), next.schema()));
    }
    return obstacles;
  }

  /** The same for the builds that a backup's cluster ran. One of those may always go on. */
  public static Set<String> obstaclesTo(Manifest next, Rows backup) {
    List<Manifest> running =
        backup.keys(Table.BUILDS.key().u8(BUILD), Integer.MAX_VALUE).stream()
            .map(key -> Json.read(backup.require(key, Row.Raw::read).bytes(), Manifest.class))
            .toList();
    boolean ran = running.stream().anyMatch(build -> build.digest() == next.digest());
    return obstaclesTo(next, ran ? List.of() : running, allWrittenIn(backup), Schema.empty());
  }

  private void expect(Manifest build, boolean firm, boolean forced) {
    next = new Next(build, build.digest(), firm, context.now() + ANNOUNCED_MILLIS, forced);
    changed = true;
    put(NEXT, 0, Json.write(next));
  }

  void withdraw() {
    next = null;
    changed = true;
    context.rows.delete(key(NEXT, 0));
  }

  /** {@code live} are the nodes that must have heard of the agreement, or null if not yet known. */
  BuildsView view(@Nullable Set<Integer> live) {
    revisionByNode.put(context.env.node(), context.env.clusterMap().agreement().revision());
    Set<String> leaving = new TreeSet<>();
    if (next != null) {
      buildsOf(counted).forEach(build -> leaving.addAll(build.parts()));
      leaving.addAll(next.build().parts()); // One may come back with a result that it never had.
      leaving.removeAll(stayingIn(next.build(), counted));
    }
    List<BuildsView.Node> nodes = new ArrayList<>();
    digestByNode.forEach(
        (node, digest) -> {
          if (counted.contains(node)) {
            int format = requireNonNull(manifests.get(digest)).format();
            nodes.add(
                new BuildsView.Node(node, HexFormat.of().toHexDigits(identityOf(digest)), format));
          }
        });
    boolean heard =
        live != null
            && live.stream()
                .allMatch(n -> revisionByNode.getOrDefault(n, 0L) >= agreement.revision());
    String announced = next == null ? null : HexFormat.of().toHexDigits(identityOf(next));
    return new BuildsView(
        agreement.format(),
        heard,
        nodes,
        announced,
        List.copyOf(leaving),
        agreement.routes().versions());
  }

  private void setAllWritten(Schema later) {
    allWritten = later;
    changed = true;
    put(ALL_WRITTEN, 0, Json.write(later));
    context.rows.delete(key(OLD_ALL_WRITTEN, 0));
  }

  private void put(int kind, long id, byte[] value) {
    context.rows.put(key(kind, id), new Row.Raw(value));
  }

  private static Key key(int kind, long id) {
    return Key.of(Table.BUILDS.key().u8(kind).i64(id));
  }
}
