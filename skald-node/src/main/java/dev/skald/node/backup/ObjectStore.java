package dev.skald.node.backup;

import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.ServiceLoader;

/**
 * The encrypted objects under one prefix of a bucket. The module {@code skald-s3} implements this,
 * so that only applications which use it need its libraries. Paths are relative to the prefix. Any
 * thread may use it, but only one may put.
 */
public interface ObjectStore extends AutoCloseable {
  /** So many requests may be under way together. The archive's objects are many and small. */
  int AT_ONCE = 32;

  /** A plan has several groups of those. */
  int MOST_AT_ONCE = (ArchiveSurvey.PERIODS_AT_ONCE + 1) * AT_ONCE;

  /** Takes the paths of a listing. */
  interface Visitor {
    boolean goesOnAfter(String path) throws IOException;
  }

  /** What {@link ServiceLoader} finds. */
  interface Provider {
    ObjectStore open(BucketAccess access) throws IOException;

    BackupCipher cipher(String key);
  }

  /** The bytes of a new object. */
  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /** An object has arrived, but is damaged or was encrypted with another key. */
  final class UndecryptableException extends IOException {
    public UndecryptableException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  static ObjectStore open(BucketAccess access) throws IOException {
    return provider().open(access);
  }

  static Provider provider() {
    return ServiceLoader.load(Provider.class, Provider.class.getClassLoader())
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "Object storage needs dev.skald:skald-s3; add it to the application's dependencies"));
  }

  /** The paths that start with {@code start}. */
  List<String> list(String start) throws IOException;

  /** Shows those of them that are after {@code from}, in order. A store need not hold them all. */
  default void list(String start, String from, Visitor visitor) throws IOException {
    for (String path : list(start)) {
      if (path.compareTo(from) > 0 && !visitor.goesOnAfter(path)) {
        return;
      }
    }
  }

  /**
   * Gives only bytes that were put, and fails if it can't give them all.
   *
   * @param label must be the one with which it was put, so that no object can stand in for another
   */
  InputStream get(String path, String label) throws IOException;

  /** The same, for a reader that will stop within a few kilobytes. */
  default InputStream getStart(String path, String label) throws IOException {
    return get(path, label);
  }

  /** The object appears whole or not at all. */
  void put(String path, String label, Content content) throws IOException;

  void delete(String path) throws IOException;

  /** In any order, and many at once. */
  default void deleteAll(List<String> paths) throws IOException {
    try (Requests<String> requests = new Requests<>(deleted -> {})) {
      for (String path : paths) {
        requests.add(
            path,
            each -> {
              delete(each);
              return each;
            });
      }
      requests.finish();
    }
  }

  @Override
  void close();
}
