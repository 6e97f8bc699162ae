package dev.skald.node.storage.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.wire.Format;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The layout of a data folder, whose it is, and the lock that keeps a second process out. */
public final class DataFolder implements AutoCloseable {
  /** The file that says which cluster this folder was restored from. */
  public static final String OLD_CLUSTER = "restored-from.json";

  private static final String IDENTITY = "identity.properties";
  private static final String HISTORY = "history";
  private static final String LOG = "log";
  private static final String STORES = "stores";
  private static final String LOCK = "lock";

  /**
   * Closing any channel on a log's file frees the process's lock on it, so never open one twice.
   */
  private static final Set<Path> IN_USE = ConcurrentHashMap.newKeySet();

  private final Path root;
  private final Closeable lock;
  private final List<PinnedFile> pinned = new CopyOnWriteArrayList<>();

  private DataFolder(Path root, Closeable lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Locks a folder, and creates it if need be. */
  public static DataFolder lock(Path path) throws IOException {
    Folders.createPrivate(path);
    Path root = path.toRealPath();
    if (!IN_USE.add(root)) {
      throw inUse(root);
    }
    try {
      // Someone may have deleted the file of the process that is using the folder.
      if (FileDisk.isInUse(root.resolve(LOG))) {
        throw inUse(root);
      }
      Closeable lock = ProcessLock.tryLock(root.resolve(LOCK));
      if (lock == null) {
        throw inUse(root);
      }
      return new DataFolder(root, lock);
    } catch (IOException | RuntimeException e) {
      IN_USE.remove(root);
      throw e;
    }
  }

  /** Whether a process has the folder open. It changes nothing. */
  public static boolean isInUse(Path path) throws IOException {
    return Folders.exists(path)
        && (IN_USE.contains(path.toRealPath())
            || FileDisk.isInUse(path.resolve(LOG))
            || FileDisk.isLocked(path.resolve(LOCK))); // Earlier releases lock nothing else.
  }

  /** Whether the folder at {@code path} needs that format or a later one. It changes nothing. */
  public static boolean needsFormat(Path path, int format) throws IOException {
    Path file = path.resolve(IDENTITY);
    try {
      return Folders.exists(file) && formatIn(readIdentity(file)) >= format;
    } catch (IllegalArgumentException reportedByItsNode) {
      return false;
    }
  }

  public Path log() {
    return root.resolve(LOG);
  }

  public Path stores() {
    return root.resolve(STORES);
  }

  /** The shards that have a store in the folder at {@code path}. */
  public static List<Integer> shardsIn(Path path) throws IOException {
    return Folders.names(path.resolve(STORES)).stream()
        .filter(name -> name.matches("[0-9]{1,10}"))
        .map(Integer::parseUnsignedInt)
        .toList();
  }

  public List<Integer> shards() throws IOException {
    return shardsIn(root);
  }

  /** The node's copy of the cluster's map. */
  public Path map() {
    return root.resolve("map");
  }

  /** An empty file, which exists from a start without a log until the node has caught up. */
  public Path refilling() {
    return root.resolve("refilling");
  }

  /** Makes {@link #refilling} exist, durably. */
  public void markRefilling() throws IOException {
    Folders.sync(Files.write(refilling(), new byte[0]));
    Folders.sync(root);
  }

  /** Names the history of the data, unless that is the cluster's first. */
  public Path history() {
    return root.resolve(HISTORY);
  }

  /** Asks for the data to be {@link SetAside}, and then takes the place of {@link #history}. */
  public Path nextHistory() {
    return root.resolve(HISTORY + ".next");
  }

  /** All that the node knows of its shards. */
  List<Path> replicaData() {
    return List.of(log(), stores(), map(), history(), erasure(), runningWork());
  }

  /** The folders that {@link SetAside} has made. */
  public List<Path> setAside() throws IOException {
    return Folders.names(root).stream()
        .filter(name -> name.startsWith(SetAside.PREFIX))
        .map(root::resolve)
        .toList();
  }

  /** When the {@code Eraser} last made a pass. */
  public Path erasure() {
    return root.resolve("erasure");
  }

  /** The {@link StartsFile}. */
  public Path starts() {
    return root.resolve(StartsFile.NAME);
  }

  /** The {@link Reserve}. */
  public Path reserve() {
    return root.resolve("reserve");
  }

  /** The {@link RunningWorkFile}. */
  public Path runningWork() {
    return root.resolve("running-work");
  }

  /** Holds work in progress, and is emptied at each start. */
  public Path scratch() {
    return root.resolve("scratch");
  }

  /** What it takes to read the shards in the folder at {@code path}. */
  public static List<Path> essentialsIn(Path path) {
    return Stream.of(IDENTITY, HISTORY, LOG, STORES).map(path::resolve).toList();
  }

  boolean isEmpty() throws IOException {
    return !Folders.exists(root.resolve(IDENTITY)) && isEmpty(log()) && isEmpty(stores());
  }

  /** Refuses a folder in which a new node would read, replace or delete anything. */
  public void requireUnused() throws IOException {
    if (!isEmpty()) {
      throw refusal("already holds a node's data. Choose another");
    }
    for (Path own :
        List.of(
            map(),
            refilling(),
            history(),
            nextHistory(),
            erasure(),
            starts(),
            reserve(),
            runningWork())) {
      if (Folders.exists(own)) {
        throw inTheWay(own);
      }
    }
  }

  /** Undoes {@link #claim}, and deletes all that the node has stored. Other files stay. */
  public void release() throws IOException {
    for (Path own :
        List.of(
            stores(),
            log(),
            scratch(),
            map(),
            refilling(),
            erasure(),
            starts(),
            reserve(),
            runningWork(),
            root.resolve(OLD_CLUSTER),
            root.resolve(IDENTITY))) {
      Folders.delete(own);
    }
  }

  /** Makes an empty folder this node's, or checks that it already is. */
  public void claim(String clusterId, int node) throws IOException {
    if (isEmpty()) {
      if (!isEmpty(scratch())) {
        throw inTheWay(scratch());
      }
      writeIdentity(clusterId, node);
      Path parent = root.resolve("..");
      if (Files.isReadable(parent)) {
        Folders.sync(parent); // Whoever made the folder may not have.
      }
    } else if (checkIdentity(clusterId, node) < Format.oldestWritten()) {
      writeIdentity(clusterId, node); // Keeps older releases out, before anything new is written.
    }
    SetAside.ifDue(this);
    for (Path folder : List.of(log(), stores(), scratch())) {
      Folders.createPrivate(folder);
      Folders.sync(folder); // The last process may have died between a rename and its sync.
    }
    for (String name : Folders.names(scratch())) {
      Folders.delete(scratch().resolve(name));
    }
    Folders.sync(root);
  }

  /** Notes which folders these are, once they have been claimed, since files are used by path. */
  public void pin() throws IOException {
    for (Path path : List.of(root.resolve(IDENTITY), log(), stores())) {
      pinned.add(new PinnedFile(path));
    }
  }

  /** Whether the paths still lead to the folders that were pinned. */
  public boolean isInPlace() {
    return pinned.stream().allMatch(each -> each.look() == PinnedFile.Found.SAME);
  }

  /** Whether a file of the pinned folder exists. While the folder is away, that can't be told. */
  public boolean has(Path file) throws IOException {
    boolean wasInPlace = isInPlace();
    boolean exists = Folders.exists(file);
    if (!wasInPlace || !isInPlace()) {
      throw new IOException(root + " or a folder in it has been renamed, unmounted or emptied");
    }
    return exists;
  }

  /**
   * Throws if another folder has taken one of those paths, whose files the node would overwrite.
   */
  public void requireNotReplaced() {
    if (pinned.stream().anyMatch(each -> each.look() == PinnedFile.Found.ANOTHER)) {
      throw refusal("is no longer the one that this node opened, or its log or stores are not");
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      for (PinnedFile each : pinned) {
        each.close();
      }
    } finally {
      IN_USE.remove(root);
    }
  }

  private void writeIdentity(String clusterId, int node) throws IOException {
    Properties identity = new Properties();
    identity.setProperty("format", Integer.toString(Format.oldestWritten()));
    identity.setProperty("cluster", clusterId);
    identity.setProperty("node", Integer.toString(node));
    StringWriter text = new StringWriter();
    identity.store(text, "Says whose data this is. Do not edit.");
    Path draft = root.resolve(IDENTITY + ".new");
    Files.writeString(draft, text.toString());
    Folders.sync(draft);
    Folders.move(draft, root.resolve(IDENTITY));
  }

  /** Returns the version of the folder's format. */
  private int checkIdentity(String clusterId, int node) throws IOException {
    Path file = root.resolve(IDENTITY);
    if (!Folders.exists(file)) {
      throw refusal("has data but no " + IDENTITY + ". Restore the whole folder, or empty it");
    }
    Properties identity;
    int format;
    try {
      identity = readIdentity(file);
      format = formatIn(identity);
    } catch (IllegalArgumentException e) {
      throw refusal("has a damaged " + IDENTITY + ". Restore the whole folder, or empty it");
    }
    if (!Format.isReadable(format)) {
      throw refusal(
          "has format %d, and this release reads formats %d to %d. Run the release that wrote it"
              .formatted(format, Format.oldestRead(), Format.newest()));
    }
    String owner = identity.getProperty("cluster", "").strip();
    if (!owner.equals(clusterId)) {
      throw refusal(
          "belongs to another cluster (%s, not %s). Check the key \"data\""
              .formatted(owner, clusterId));
    }
    String ownerNode = identity.getProperty("node", "").strip();
    if (!ownerNode.equals(Integer.toString(node))) {
      throw refusal(
          "belongs to another node (number %s, not %d). Check the key \"data\""
              .formatted(ownerNode, node));
    }
    return format;
  }

  private static Properties readIdentity(Path file) throws IOException {
    Properties identity = new Properties();
    String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
    identity.load(new StringReader(text));
    return identity;
  }

  private static int formatIn(Properties identity) {
    return Integer.parseInt(identity.getProperty("format", "").strip());
  }

  private StorageException inTheWay(Path own) {
    return refusal(
        "holds \"%s\", a name that a node needs for itself. Move that away, or choose another folder"
            .formatted(own.getFileName()));
  }

  private StorageException refusal(String reason) {
    return new StorageException("The data folder " + root + " " + reason + ".");
  }

  private static StorageException inUse(Path root) {
    return new StorageException(
        "The data folder " + root + " is in use by another process or node. Stop that one first.");
  }

  private static boolean isEmpty(Path folder) throws IOException {
    return !Folders.exists(folder) || Folders.names(folder).isEmpty();
  }
}
