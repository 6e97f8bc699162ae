package dev.skald.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import java.util.Optional;
import java.util.stream.Stream;

/** What nodes ask each other in a backup. Each is its name and then JSON, and is safe to repeat. */
enum BackupRequest {
  /** Takes a {@link Run}, for the directory's leader. Its result is a report for the operator. */
  BACKUP_RUN,
  /** From 0.6.0: the cut after which it needs a backup. Its result is the latest one's cut. */
  BACKUP_BASE,
  /** Takes an {@link ArchiveWatch.Report}. Its result is a time. 0.6.0 answers nothing. */
  BACKUP_REACH,
  /** Takes a {@link Cut}. Its result is a {@code ShardCut}. */
  BACKUP_DESCRIBE,
  /** Takes a {@link Cut} that the backup no longer needs. */
  BACKUP_RELEASE,
  /** Takes an {@link Upload.Order}. Its result is whether the upload has begun. */
  BACKUP_UPLOAD,
  /** Takes that order's id. Its result is an {@link Upload.Result}. */
  BACKUP_UPLOADED;

  record Run(String id, BackupOrder order) {}

  record Cut(int shard, long number) {}

  static Optional<BackupRequest> of(String text) {
    return Stream.of(values()).filter(kind -> text.startsWith(kind.name() + " ")).findFirst();
  }

  String text(Object subject) {
    return name() + " " + new String(Json.write(subject), UTF_8);
  }

  <T> T subjectIn(String text, Class<T> type) {
    return Json.read(text.substring(name().length() + 1).getBytes(UTF_8), type);
  }
}
