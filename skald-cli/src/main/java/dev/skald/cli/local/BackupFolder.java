package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.json.BadJsonException;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Format;
import dev.skald.node.config.ConfigException;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A folder of backups. Each backup is one JSON file in {@code backups}, which is written last and
 * names files in {@code files}. Those are named by their contents, so backups share them.
 */
final class BackupFolder implements AutoCloseable {
  private static final DateTimeFormatter NAMES =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{64}");

  /** How much is read of a file that may be no list at all, such as an archive. */
  private static final int MOST_LIST_BYTES = 32 << 20;

  /** All that is needed to make the cluster again, but for its secrets. */
  record Contents(int format, Origin origin, List<Shard> shards) {}

  /** {@code files} are the names in {@code files} of the cut's parts. */
  record Shard(ShardCut cut, List<String> files) {}

  /**
   * The cluster that was backed up.
   *
   * @param shards how many it was founded with
   * @param mainClass null for the built-in example
   * @param classpath the application's entries, in order
   * @param code the name in {@code files} of each file of those entries, by its relative path
   */
  record Origin(
      String cluster,
      int nodes,
      int shards,
      Map<String, String> settings,
      Map<String, String> app,
      @Nullable String mainClass,
      List<String> classpath,
      Map<String, String> code) {}

  private final Path root;
  private final @Nullable FileChannel lock;

  private BackupFolder(Path root, @Nullable FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Makes the folder if need be. Only one backup at a time may write to it. */
  static BackupFolder forWriting(Path root) throws IOException {
    Folders.createPrivate(root);
    FileChannel lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException held) {
      lock.close();
      throw new IOException("Another backup is being written to " + root, held);
    }
    Folders.createPrivate(root.resolve("files"));
    Folders.createPrivate(root.resolve("backups"));
    Folders.sync(root);
    return new BackupFolder(root, lock);
  }

  /** Writes nothing, so the folder may be read-only. */
  static BackupFolder forReading(Path root) {
    return new BackupFolder(root, null);
  }

  /** The complete backups, by name. macOS keeps the attributes of a copied file in ._NAME. */
  List<String> names() throws IOException {
    if (!Files.isDirectory(root.resolve("backups"))) {
      return List.of();
    }
    return list("backups").stream()
        .filter(name -> name.endsWith(".json") && !name.startsWith("._"))
        .map(name -> name.substring(0, name.length() - ".json".length()))
        .toList();
  }

  /**
   * The latest backup. Skald's own names are in order of time, and one that an operator has renamed
   * is placed by the time in it.
   */
  Optional<String> latest() throws IOException {
    List<String> own = ownNames();
    List<String> candidates = new ArrayList<>(names());
    candidates.removeAll(own);
    if (!own.isEmpty()) {
      candidates.addFirst(own.getLast());
    }
    String latest = null;
    long latestTime = Long.MIN_VALUE;
    for (String name : candidates) {
      long time =
          read(name).shards().stream().mapToLong(shard -> shard.cut().time()).max().orElse(0);
      if (time > latestTime) {
        latest = name;
        latestTime = time;
      }
    }
    return Optional.ofNullable(latest);
  }

  /** The cluster that these are backups of. One that is damaged must not stop the next. */
  Optional<String> cluster() throws IOException {
    for (String name : names().reversed()) {
      try {
        return Optional.of(read(name).origin().cluster());
      } catch (IOException damaged) {
        // An earlier one may tell.
      }
    }
    return Optional.empty();
  }

  Contents read(String name) throws IOException {
    return parse(listOf(name), Files.readAllBytes(listOf(name)));
  }

  private Path listOf(String name) {
    return root.resolve("backups").resolve(name + ".json");
  }

  private static Contents parse(Path file, byte[] json) throws IOException {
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
      if (signed.contents() == null || !checksum(signed.contents()).equals(signed.checksum())) {
        throw new BadJsonException("it fails its checksum");
      }
      return signed.contents();
    } catch (BadJsonException damaged) {
      throw new IOException(file + " is damaged: " + damaged.getMessage(), damaged);
    }
  }

  private record Signed(int format, String checksum, @Nullable Contents contents) {}

  private static String checksum(Contents contents) {
    return Long.toHexString(Json.fingerprint(Json.write(contents)));
  }

  /** Completes a backup whose files are all there, and gives its name. */
  String write(Instant time, Contents contents) throws IOException {
    Folders.sync(root.resolve("files"));
    String name = nextName(time);
    Signed signed = new Signed(contents.format(), checksum(contents), contents);
    Secrets.write(
        listOf(name),
        Json.mapper().writerWithDefaultPrettyPrinter().writeValueAsString(signed) + "\n");
    return name;
  }

  /** Names give the order in which backups are restored and pruned, so they never go back. */
  private String nextName(Instant time) throws IOException {
    String name = NAMES.format(time);
    List<String> earlier = ownNames();
    return earlier.isEmpty() || name.compareTo(earlier.getLast()) > 0
        ? name
        : NAMES.format(NAMES.parse(earlier.getLast(), Instant::from).plusMillis(1));
  }

  /** Leaves out any backup that an operator has renamed. */
  private List<String> ownNames() throws IOException {
    return names().stream().filter(name -> name.matches("[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z")).toList();
  }

  Path file(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new ConfigException(
          "A backup in " + root + " names a file that can't be one of its own");
    }
    return root.resolve("files").resolve(name);
  }

  /** Somewhere to write a file before it is {@linkplain #keep kept}. */
  Path draft() throws IOException {
    return Files.createTempFile(root.resolve("files"), "draft-", "");
  }

  /** Takes the place of any file of that name, which mends the backups that share it. */
  void keep(Path draft, String name) throws IOException {
    Folders.sync(draft);
    Folders.move(draft, file(name));
  }

  /** Adds a file of this machine, unless an intact copy is there, and gives its name. */
  String add(Path source) throws IOException {
    String name = nameOf(source);
    if (!Files.exists(file(name)) || !isIntact(name)) {
      Path draft = draft();
      try (OutputStream out = Files.newOutputStream(draft)) {
        Files.copy(source, out);
      }
      if (!nameOf(draft).equals(name)) {
        throw new IOException(source + " changed while it was copied");
      }
      keep(draft, name);
    }
    return name;
  }

  private boolean isIntact(String name) {
    try {
      return nameOf(file(name)).equals(name);
    } catch (IOException unreadable) {
      return false;
    }
  }

  static String nameOf(Path file) throws IOException {
    try (DigestInputStream in = new DigestInputStream(Files.newInputStream(file), sha256())) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    }
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }

  /**
   * Deletes all but the latest {@code keep} backups, and every file that none of the rest needs. A
   * damaged list does not count as one of those, and keeps whichever files it still names. If a
   * list can't be read at all, nothing is deleted.
   */
  void prune(int keep, Consumer<String> warn) throws IOException {
    Set<String> own = new HashSet<>(ownNames());
    List<String> old = new ArrayList<>();
    Set<String> needed = new HashSet<>();
    int kept = 0;
    for (String name : names().reversed()) {
      if (own.contains(name) && kept == keep) {
        old.add(name);
        continue;
      }
      byte[] json = Files.readAllBytes(listOf(name));
      try {
        Contents contents = parse(listOf(name), json);
        needed.addAll(contents.origin().code().values());
        contents.shards().forEach(shard -> needed.addAll(shard.files()));
        kept += own.contains(name) ? 1 : 0;
      } catch (IOException damaged) {
        warn.accept(damaged.getMessage() + ". It can't be restored; delete it or move it away.");
        needed.addAll(filesNamedIn(json));
      }
    }
    needed.addAll(filesOfListsPutAside());
    for (String name : old) {
      Files.delete(listOf(name));
    }
    Folders.sync(root.resolve("backups"));
    for (String name : list("files")) {
      if (!needed.contains(name) && name.matches(FILE_NAME + "|draft-[0-9]+")) {
        Files.delete(root.resolve("files").resolve(name));
      }
    }
  }

  /** An operator may rename a list to anything. The draft that a crash has left is no such list. */
  private Set<String> filesOfListsPutAside() throws IOException {
    Set<String> named = new HashSet<>();
    for (String name : list("backups")) {
      Path file = root.resolve("backups").resolve(name);
      if (!name.matches(".*\\.json|new[0-9]+\\.tmp") && Files.isRegularFile(file)) {
        try (InputStream in = Files.newInputStream(file)) {
          named.addAll(filesNamedIn(in.readNBytes(MOST_LIST_BYTES)));
        }
      }
    }
    return named;
  }

  private static List<String> filesNamedIn(byte[] text) {
    return FILE_NAME
        .matcher(new String(text, ISO_8859_1))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Deletes the files that no list names, which failed runs and deleted backups have left. */
  void sweep() throws IOException {
    prune(Integer.MAX_VALUE, damaged -> {});
  }

  private List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }
}
