package dev.skald.cli.backup;

import dev.skald.node.config.BucketAddress;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.LocalPath;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** What {@code backup --to} or {@code restore --from} names. */
sealed interface BackupPlace {
  record Folder(Path path) implements BackupPlace {}

  record Bucket(String url) implements BackupPlace {}

  final class Converter implements ITypeConverter<BackupPlace> {
    @Override
    public BackupPlace convert(String text) {
      try {
        return text.startsWith(BucketAddress.SCHEME)
            ? new Bucket(text)
            : new Folder(LocalPath.parse(text));
      } catch (ConfigException e) {
        throw new TypeConversionException(
            e.getMessage() + ". For a bucket, write s3://BUCKET/PREFIX");
      }
    }
  }
}
