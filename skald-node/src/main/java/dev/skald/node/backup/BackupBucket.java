package dev.skald.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backups in an object store. That has no lock, and a paused node may go on with its backup at any
 * time, so the numbers of the cluster's cuts keep backups from deleting each other's files:
 *
 * <ul>
 *   <li>A file's name ends with the number of the cut that uploaded it.
 *   <li>A backup shares only the files of the last backup that was listed before its own cut, and
 *       those of later cuts.
 *   <li>A backup deletes only files of earlier cuts, and only if it was listed before the next cut.
 *   <li>A list is marked as pending, and is no backup, until it is known to precede the next cut.
 * </ul>
 */
public final class BackupBucket extends BackupStore {
  /** Holds the cluster's id. That it can be decrypted shows that the key is right. */
  private static final String OWNER = "cluster";

  /** Holds the marks. Only its writer removes one, since no other knows that no list will come. */
  private static final String PENDING = "pending/";

  /** Overrules a mark, which an upload that timed out may bring back at any time. */
  private static final String WHOLE = "whole/";

  /** Stands for a list that can't be decrypted. It is no backup, but may name any file. */
  private static final byte[] UNDECRYPTABLE = "{}".getBytes(UTF_8);

  private static final int READ_BYTES = 256 << 10;

  /** Which files a backup may share: {@code files}, and any whose cut is after {@code cut}. */
  record Shareable(long cut, Set<String> files) {}

  /** Throws unless a backup's cut is still the cluster's latest. */
  interface Fence {
    void check() throws IOException;
  }

  private final ObjectStore objects;
  private final String url;

  BackupBucket(ObjectStore objects, String url) {
    this.objects = objects;
    this.url = url;
  }

  /** Fails now if the bucket is missing, or the credentials or the key are wrong. */
  public static BackupBucket forReading(BucketAccess access) throws IOException {
    return connect(access, null);
  }

  /** The same, and also if the prefix is another cluster's. */
  static BackupBucket forWriting(BucketAccess access, String cluster) throws IOException {
    return connect(access, cluster);
  }

  private static BackupBucket connect(BucketAccess access, @Nullable String writer)
      throws IOException {
    BackupBucket bucket = new BackupBucket(ObjectStore.open(access), access.address().url());
    try {
      if (writer == null) {
        var unused = bucket.owner();
      } else {
        bucket.claim(writer);
      }
      return bucket;
    } catch (IOException | RuntimeException failure) {
      bucket.close();
      throw failure;
    }
  }

  private Optional<String> owner() throws IOException {
    if (!objects.list(OWNER).contains(OWNER)) {
      return Optional.empty();
    }
    try (InputStream in = objects.get(OWNER, OWNER)) {
      return Optional.of(new String(in.readAllBytes(), UTF_8));
    } catch (ObjectStore.UndecryptableException e) {
      throw new ConfigException(
          "The key is not the one with which the backups in " + url + " were encrypted", e);
    }
  }

  /** Makes an unused prefix that cluster's, or checks that it already is. */
  void claim(String cluster) throws IOException {
    Optional<String> owner = owner();
    if (owner.isEmpty() && list(LISTS).isEmpty() && list(FILES).isEmpty()) {
      objects.put(OWNER, OWNER, out -> out.write(cluster.getBytes(UTF_8)));
    } else if (owner.isEmpty()) {
      throw new ConfigException(
          describe(OWNER)
              + " is missing, so the files there may be anyone's; choose another prefix");
    } else if (!owner.get().equals(cluster)) {
      throw new ConfigException(
          url + " holds the backups of another cluster; choose another prefix");
    }
  }

  /** The list with the highest cut, even if pending. Names come from clocks, so they don't tell. */
  Optional<Contents> lastCut() throws IOException {
    Optional<Contents> last = Optional.empty();
    for (String name : lists()) {
      last =
          Stream.concat(last.stream(), readIfIntact(name).stream())
              .max(Comparator.comparingLong(Contents::cut));
    }
    return last;
  }

  /** -1 for a file that is not Skald's. */
  private static long cutOf(String file) {
    return FILE_NAME.matcher(file).matches() && file.contains("-")
        ? Long.parseLong(file.substring(file.indexOf('-') + 1))
        : -1;
  }

  /** The name of a file with that hash which may be shared. */
  Optional<String> find(String hash, Shareable shareable) throws IOException {
    return namesIn(FILES, hash).stream()
        .filter(name -> cutOf(name) > shareable.cut() || shareable.files().contains(name))
        .max(Comparator.comparingLong(BackupBucket::cutOf));
  }

  /**
   * Gives the name of a file that can be restored. One that is shared is read back, and if that
   * fails is uploaded again under its old name, which mends the earlier backups too.
   *
   * @param pace is given what is read back
   */
  String shareOrAdd(
      String hash,
      long cut,
      Shareable shareable,
      CutFiles.Sink pace,
      Consumer<String> warn,
      ObjectStore.Content content)
      throws IOException {
    Optional<String> shared = find(hash, shareable);
    if (shared.isEmpty()) {
      return add(hash, cut, content);
    }
    String path = FILES + shared.get();
    try (InputStream in = open(path)) {
      for (byte[] bytes = in.readNBytes(READ_BYTES);
          bytes.length > 0;
          bytes = in.readNBytes(READ_BYTES)) {
        pace.write(bytes);
      }
    } catch (IOException unreadable) {
      objects.put(path, labelOf(path), content);
      warn.accept(unreadable.getMessage() + ". It was uploaded again.");
    }
    return shared.get();
  }

  /** Uploads a file, and gives its name. */
  String add(String hash, long cut, ObjectStore.Content content) throws IOException {
    String name = hash + "-" + cut;
    objects.put(FILES + name, labelOf(FILES + name), content);
    return name;
  }

  /**
   * Lists a backup if all its files are there, and gives its name. Then deletes all but the backups
   * to {@code keep}, and the files and the archive that those don't need.
   */
  String complete(Instant time, Contents contents, Keeping keep, Fence fence, Consumer<String> warn)
      throws IOException {
    claim(contents.origin().cluster()); // Two clusters may have found the prefix unused at once.
    if (!new HashSet<>(list(FILES)).containsAll(contents.files())) {
      throw new IOException("A file that was uploaded is not in " + url);
    }
    String name = nextName(time);
    objects.put(PENDING + name, PENDING + name, out -> {});
    try {
      fence.check();
    } catch (IOException overtaken) {
      delete(PENDING + name);
      throw overtaken;
    }
    writeAs(name, contents);
    Optional<Unneeded> unneeded = Optional.empty();
    try {
      Set<String> others = new HashSet<>(pending());
      others.remove(name);
      // Before the fence, so it sees no later backup.
      unneeded = Optional.of(unneeded(keep, others, warn));
    } catch (IOException | ConfigException e) {
      warnOfPruning(e, warn);
    }
    try {
      fence.check();
    } catch (IOException overtaken) {
      delete(pathOfList(name)); // The later backup may not have seen it, and may delete its files.
      delete(PENDING + name);
      throw overtaken;
    }
    // However late these come, they can't bring back a list that was pruned.
    objects.put(WHOLE + name, WHOLE + name, out -> {});
    delete(PENDING + name);
    long cut = contents.cut();
    try {
      // A list that follows this one is of no later cut, so it must not displace it.
      if (unneeded.isPresent() && !unneeded.get().backups().contains(name)) {
        Unneeded superseded = supersededBy(contents, unneeded.get(), warn);
        remove(superseded, file -> cutOf(file) >= 0 && cutOf(file) < cut);
        for (String pruned : superseded.backups()) {
          delete(WHOLE + pruned);
        }
        archive().deleteUpTo(superseded.before());
      }
    } catch (IOException | ConfigException e) {
      warnOfPruning(e, warn);
    }
    return name;
  }

  public Archive archive() {
    return new Archive(objects);
  }

  private static void warnOfPruning(Exception cause, Consumer<String> warn) {
    warn.accept("The backup is whole, but older ones were not deleted: " + cause.getMessage());
  }

  @Override
  protected List<String> pending() throws IOException {
    List<String> marked = new ArrayList<>(list(PENDING));
    if (!marked.isEmpty()) {
      marked.removeAll(list(WHOLE));
    }
    return marked;
  }

  @Override
  protected List<String> list(String folder) throws IOException {
    return namesIn(folder, "");
  }

  private List<String> namesIn(String folder, String start) throws IOException {
    return objects.list(folder + start).stream()
        .map(path -> path.substring(folder.length()))
        .filter(name -> name.matches("[^/]+")) // Another cluster's prefix may lie inside this one.
        .sorted()
        .toList();
  }

  @Override
  protected InputStream open(String path) throws IOException {
    return objects.get(path, labelOf(path));
  }

  @Override
  protected byte[] bytesOf(String path, int most) throws IOException {
    try {
      return super.bytesOf(path, most);
    } catch (ObjectStore.UndecryptableException damaged) {
      return UNDECRYPTABLE.clone();
    }
  }

  @Override
  protected List<String> filesNamedIn(byte[] text) throws IOException {
    return Arrays.equals(text, UNDECRYPTABLE) ? list(FILES) : super.filesNamedIn(text);
  }

  @Override
  protected void writeList(String path, String json) throws IOException {
    objects.put(path, labelOf(path), out -> out.write(json.getBytes(UTF_8)));
  }

  /** Lists share a label, since operators may rename them. */
  private static String labelOf(String path) {
    return path.startsWith(LISTS) ? LISTS : path;
  }

  @Override
  protected void delete(String path) throws IOException {
    objects.delete(path);
  }

  @Override
  protected void deleteAll(List<String> paths) throws IOException {
    objects.deleteAll(paths);
  }

  @Override
  public String describe(String path) {
    return path.isEmpty() ? url : url + "/" + path;
  }

  @Override
  public void close() {
    objects.close();
  }
}
