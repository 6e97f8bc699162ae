package dev.skald.node.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.core.archive.Chains;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.Topology;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Sha256;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where a cluster's backups are kept. Each backup is one JSON file in {@code backups}, which is
 * written last and names files in {@code files}. Those are named by their contents, so backups
 * share them.
 */
public abstract class BackupStore implements AutoCloseable {
  protected static final String LISTS = "backups/";
  protected static final String FILES = "files/";
  protected static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{64}(-[0-9]{1,18})?");

  private static final DateTimeFormatter NAMES =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** How much is read of a file that may be no list at all, such as an archive. */
  private static final int MOST_LIST_BYTES = 32 << 20;

  /**
   * All that is needed to make the cluster again, but for its secrets.
   *
   * @param founding see {@link AncestryCheck}. Lists before format 5 lack it, and so must their
   *     checksums.
   * @param build the hash of the code that every node ran, if they ran the same. Only a bucket's
   *     lists have it, from format 6.
   * @param addresses the nodes' URLs, from format 7: see {@link OldCluster}
   */
  public record Contents(
      int format,
      Origin origin,
      List<Shard> shards,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String founding,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String build,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<URI> addresses) {
    public Contents(int format, Origin origin, List<Shard> shards) {
      this(format, origin, shards, null);
    }

    public Contents(int format, Origin origin, List<Shard> shards, @Nullable String founding) {
      this(format, origin, shards, founding, null);
    }

    public Contents(
        int format,
        Origin origin,
        List<Shard> shards,
        @Nullable String founding,
        @Nullable String build) {
      this(format, origin, shards, founding, build, null);
    }

    /** Notes where the nodes are, if the format allows. */
    public Contents servedAt(Collection<URI> nodes) {
      return format < Format.V7
          ? this
          : new Contents(format, origin, shards, founding, build, List.copyOf(nodes));
    }

    Contents with(Origin other) {
      return new Contents(format, other, shards, founding, build, addresses);
    }

    public List<ShardCut> cuts() {
      return shards.stream().map(Shard::cut).toList();
    }

    long cut() {
      return shards.stream().mapToLong(shard -> shard.cut().number()).max().orElse(0);
    }

    public long time() {
      return shards.stream().mapToLong(shard -> shard.cut().time()).max().orElse(0);
    }

    /** When it was due, by the shards' clocks. {@link #time} lags that by a heartbeat or more. */
    long moment() {
      return Chains.cutOf(cuts()).orElse(time());
    }

    /** The built-in example's is in every release. */
    private boolean hasCode() {
      return origin.mainClass() == null || !origin.classpath().isEmpty();
    }

    Set<String> files() {
      Set<String> files = new HashSet<>(origin.code().values());
      shards.forEach(shard -> files.addAll(shard.files()));
      return files;
    }
  }

  /** {@code files} are the names in {@code files} of the cut's parts. */
  public record Shard(ShardCut cut, List<String> files) {}

  /**
   * The cluster that was backed up.
   *
   * @param shards how many it was founded with
   * @param mainClass may be null for the built-in example
   * @param classpath the application's entries, in order, or none if the backup lacks them
   * @param code the name in {@code files} of each file of those entries, by its relative path
   * @param sealed the rest of {@code app}, in a folder's lists
   */
  public record Origin(
      String cluster,
      int nodes,
      int shards,
      Map<String, String> settings,
      Map<String, String> app,
      @Nullable String mainClass,
      List<String> classpath,
      Map<String, String> code,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Sealed sealed) {
    /**
     * Among the {@code settings} of a cluster with five copies. It is no key of a configuration.
     */
    public static final String REPLICAS = "replicas";

    public Origin(
        String cluster,
        int nodes,
        int shards,
        Map<String, String> settings,
        Map<String, String> app,
        @Nullable String mainClass,
        List<String> classpath,
        Map<String, String> code) {
      this(cluster, nodes, shards, settings, app, mainClass, classpath, code, null);
    }

    /** Notes how many copies of each shard the cluster kept, for a restored one to keep too. */
    public Origin keeping(int copies) {
      Map<String, String> own = new TreeMap<>(settings);
      own.put(REPLICAS, Integer.toString(Topology.MOST_COPIES));
      return copies > Topology.FEWEST_COPIES ? with(own, app, sealed) : this;
    }

    /** A hash of what a node's configuration gives a restored cluster. It is never 0. */
    static long hashOf(Map<String, String> settings, Map<String, String> app) {
      Map<String, String> own = new TreeMap<>(settings);
      own.remove(REPLICAS);
      return Json.fingerprint(Json.write(List.of(own, new TreeMap<>(app)))) >>> 2 | 1;
    }

    long hashOfSettings() {
      return hashOf(settings, app);
    }

    public Origin with(Map<String, String> own, Map<String, String> plain, @Nullable Sealed rest) {
      return new Origin(cluster, nodes, shards, own, plain, mainClass, classpath, code, rest);
    }
  }

  /** Settings of the application whose values are encrypted, together. */
  public record Sealed(List<String> names, String values) {}

  /**
   * The backups that are too old to keep, and the files that none of the others needs.
   *
   * @param before the cut of the oldest backup that counts as kept, or 0 if it has no archive
   */
  protected record Unneeded(List<String> backups, List<String> files, long before) {}

  /** The names in a folder, sorted. Empty if there is no such folder. */
  protected abstract List<String> list(String folder) throws IOException;

  protected abstract InputStream open(String path) throws IOException;

  /** The list appears whole or not at all, and only once the files are durable. */
  protected abstract void writeList(String path, String json) throws IOException;

  /** A list stays deleted once this returns. */
  protected abstract void delete(String path) throws IOException;

  /** Where that path is, for an operator. */
  public abstract String describe(String path);

  @Override
  public abstract void close() throws IOException;

  /** Whether something that {@link #list} gave can be read to its end. */
  protected boolean isFile(String path) {
    return true;
  }

  protected byte[] bytesOf(String path, int most) throws IOException {
    try (InputStream in = open(path)) {
      return in.readNBytes(most);
    }
  }

  /** The names under which a list, if there is one, is not yet a backup. */
  protected List<String> pending() throws IOException {
    return List.of();
  }

  /** The complete backups, by name. */
  public List<String> names() throws IOException {
    List<String> names = new ArrayList<>(lists());
    names.removeAll(pending()); // Read second, since a name is pending before its list appears.
    return names;
  }

  /** Pending ones too. macOS keeps the attributes of a copied file in ._NAME. */
  protected List<String> lists() throws IOException {
    return list(LISTS).stream()
        .filter(name -> name.endsWith(".json") && !name.startsWith("._"))
        .map(name -> name.substring(0, name.length() - ".json".length()))
        .toList();
  }

  /**
   * The latest backup. Skald's own names are in order of time, and one that an operator has renamed
   * is placed by the time in it.
   */
  public Optional<String> latest() throws IOException {
    List<String> own = ownNames();
    List<String> candidates = new ArrayList<>(names());
    candidates.removeAll(own);
    if (!own.isEmpty()) {
      candidates.addFirst(own.getLast());
    }
    String latest = null;
    long latestTime = Long.MIN_VALUE;
    for (String name : candidates) {
      long time = read(name).time();
      if (time > latestTime) {
        latest = name;
        latestTime = time;
      }
    }
    return Optional.ofNullable(latest);
  }

  /** The last backup by name whose list is not damaged. */
  public Optional<Contents> lastIntact() throws IOException {
    for (String name : ownNames().reversed()) {
      Optional<Contents> contents = readIfIntact(name);
      if (contents.isPresent()) {
        return contents;
      }
    }
    return Optional.empty();
  }

  /** Empty if the list is damaged. Throws if it can't be read at all. */
  protected Optional<Contents> readIfIntact(String name) throws IOException {
    byte[] json = bytesOfList(name);
    try {
      return Optional.of(parse(name, json));
    } catch (IOException damaged) {
      return Optional.empty();
    }
  }

  public Contents read(String name) throws IOException {
    return parse(name, bytesOfList(name));
  }

  private byte[] bytesOfList(String name) throws IOException {
    return bytesOf(pathOfList(name), Integer.MAX_VALUE);
  }

  protected static String pathOfList(String name) {
    return LISTS + name + ".json";
  }

  private Contents parse(String name, byte[] json) throws IOException {
    String file = describe(pathOfList(name));
    try {
      JsonNode tree = Json.tree(json);
      int format = tree.path("format").asInt(0);
      if (format < 1 || !tree.has("checksum")) {
        throw new BadJsonException("it is not the list of a backup");
      }
      if (!Format.isReadable(format)) {
        throw new ConfigException(
            file + " has format " + format + ", which this release can't read");
      }
      Signed signed = Json.read(json, Signed.class);
      Contents contents = verified(signed.contents(), signed.checksum());
      FullOrigin full = signed.full();
      return full == null ? contents : verified(contents.with(full.origin()), full.checksum());
    } catch (BadJsonException damaged) {
      throw new IOException(file + " is damaged: " + damaged.getMessage(), damaged);
    }
  }

  private record Signed(
      int format,
      String checksum,
      @Nullable Contents contents,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FullOrigin full) {}

  /** Replaces the origin in a list of format 4 that 0.5.0 wrote. It is only read. */
  private record FullOrigin(Origin origin, String checksum) {}

  private static Contents verified(@Nullable Contents contents, String checksum) {
    if (contents == null || !checksum(contents).equals(checksum)) {
      throw new BadJsonException("it fails its checksum");
    }
    return contents;
  }

  private static Signed signed(Contents contents) {
    return new Signed(contents.format(), checksum(contents), contents, null);
  }

  private static String checksum(Contents contents) {
    return Long.toHexString(Json.fingerprint(Json.write(contents)));
  }

  /** Completes a backup whose files are all there, and gives its name. */
  public String write(Instant time, Contents contents) throws IOException {
    String name = nextName(time);
    writeAs(name, contents);
    return name;
  }

  protected void writeAs(String name, Contents contents) throws IOException {
    Signed signed = signed(contents);
    writeList(
        pathOfList(name),
        Json.mapper().writerWithDefaultPrettyPrinter().writeValueAsString(signed) + "\n");
  }

  /** Names give the order in which backups are restored and pruned, so they never go back. */
  protected String nextName(Instant time) throws IOException {
    String name = NAMES.format(time);
    List<String> earlier =
        Stream.concat(lists().stream(), pending().stream())
            .filter(BackupStore::isOwn)
            .sorted()
            .toList();
    return earlier.isEmpty() || name.compareTo(earlier.getLast()) > 0
        ? name
        : NAMES.format(NAMES.parse(earlier.getLast(), Instant::from).plusMillis(1));
  }

  /** Leaves out any backup that an operator has renamed. */
  protected List<String> ownNames() throws IOException {
    return names().stream().filter(BackupStore::isOwn).toList();
  }

  private static boolean isOwn(String name) {
    return name.matches("[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z");
  }

  /** One of the files that a backup names. */
  public InputStream openFile(String name) throws IOException {
    return open(pathOfFile(name));
  }

  protected String pathOfFile(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new ConfigException(
          "A backup in " + describe("") + " names a file that can't be one of its own");
    }
    return FILES + name;
  }

  /** The hash with which a file's name begins. */
  public static String hashIn(String name) {
    return name.split("-", 2)[0];
  }

  public static String hashOf(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return hashOf(in);
    }
  }

  protected static String hashOf(InputStream bytes) throws IOException {
    DigestInputStream in = new DigestInputStream(bytes, Sha256.newDigest());
    in.transferTo(OutputStream.nullOutputStream());
    return HexFormat.of().formatHex(in.getMessageDigest().digest());
  }

  /**
   * Chooses all but the backups to {@code keep}, and the latest with code. A list that is damaged
   * or {@code uncounted} is not one of those, and keeps whichever files it may name. Throws if a
   * list can't be read at all.
   */
  protected Unneeded unneeded(Keeping keep, Set<String> uncounted, Consumer<String> warn)
      throws IOException {
    List<String> old = new ArrayList<>();
    Set<String> needed = new HashSet<>();
    Keeping.Tally kept = keep.new Tally();
    long oldestCut = 0;
    boolean hasCode = false;
    for (String name : lists().reversed()) {
      if (isOwn(name) && kept.isFull()) {
        Optional<Contents> spared =
            hasCode || uncounted.contains(name) || !isFile(pathOfList(name))
                ? Optional.empty()
                : readIfIntact(name).filter(Contents::hasCode);
        if (spared.isPresent()) {
          warn.accept("Backup " + name + " is kept too, since no later one holds the code.");
          needed.addAll(spared.get().files());
          hasCode = true;
        } else {
          old.add(name);
        }
        continue;
      }
      byte[] json = bytesOfList(name);
      try {
        Contents contents = parse(name, json);
        needed.addAll(contents.files());
        if (isOwn(name) && !uncounted.contains(name)) {
          kept.add(contents.moment());
          oldestCut = Chains.cutOf(contents.cuts()).orElse(0);
          hasCode |= contents.hasCode();
        }
      } catch (IOException damaged) {
        warn.accept(damaged.getMessage() + ". It can't be restored; delete it or move it away.");
        needed.addAll(filesNamedIn(json));
      }
    }
    needed.addAll(filesOfListsPutAside());

    return new Unneeded(
        old, list(FILES).stream().filter(name -> !needed.contains(name)).toList(), oldestCut);
  }

  /**
   * Spares each backup, with its files, that is not shown to be of the same founding as the {@code
   * latest}. It may be the only copy of an earlier founding's data.
   */
  protected Unneeded supersededBy(Contents latest, Unneeded unneeded, Consumer<String> warn)
      throws IOException {
    try (Foundings foundings = new Foundings(this)) {
      Optional<String> own = unneeded.backups().isEmpty() ? Optional.empty() : foundings.of(latest);
      if (own.isEmpty()) {
        return unneeded;
      }
      List<String> backups = new ArrayList<>();
      Set<String> files = new LinkedHashSet<>(unneeded.files());
      for (String name : unneeded.backups()) {
        Optional<Contents> old = isFile(pathOfList(name)) ? readIfIntact(name) : Optional.empty();
        Optional<String> doubt = old.flatMap(list -> foundings.doubtThat(list, own.get()));
        if (doubt.isEmpty()) {
          backups.add(name);
        } else {
          files.removeAll(old.orElseThrow().files());
          warn.accept(
              "Backup %s is kept too, since %s. Once you no longer need it, delete %s."
                  .formatted(name, doubt.get(), describe(pathOfList(name))));
        }
      }
      return new Unneeded(backups, List.copyOf(files), unneeded.before());
    }
  }

  /** Deletes those backups, and then those of the files that are {@code deletable}. */
  protected void remove(Unneeded unneeded, Predicate<String> deletable) throws IOException {
    for (String name : unneeded.backups()) {
      delete(pathOfList(name));
    }
    deleteAll(unneeded.files().stream().filter(deletable).map(name -> FILES + name).toList());
  }

  protected void deleteAll(List<String> paths) throws IOException {
    for (String path : paths) {
      delete(path);
    }
  }

  /** An operator may rename a list to anything. The draft that a crash has left is no such list. */
  private Set<String> filesOfListsPutAside() throws IOException {
    Set<String> named = new HashSet<>();
    for (String name : list(LISTS)) {
      if (!name.matches(".*\\.json|new[0-9]+\\.tmp") && isFile(LISTS + name)) {
        named.addAll(filesNamedIn(bytesOf(LISTS + name, MOST_LIST_BYTES)));
      }
    }
    return named;
  }

  protected List<String> filesNamedIn(byte[] text) throws IOException {
    return FILE_NAME
        .matcher(new String(text, ISO_8859_1))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
