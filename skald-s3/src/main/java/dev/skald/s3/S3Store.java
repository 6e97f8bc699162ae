package dev.skald.s3;

import dev.skald.node.backup.ObjectStore;
import dev.skald.node.config.BucketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** A prefix of a bucket, for one thread. The client repeats requests that fail in passing. */
final class S3Store implements ObjectStore {
  /** S3 takes 10,000 parts of at least 5 MiB, so a file may have 80 GiB. */
  private static final int PART_BYTES = 8 << 20;

  private final S3Client client;
  private final BucketAddress address;
  private final Encryption encryption;
  private final byte[] buffer = new byte[PART_BYTES];

  S3Store(S3Client client, BucketAddress address, Encryption encryption) {
    this.client = client;
    this.address = address;
    this.encryption = encryption;
  }

  @Override
  public List<String> list(String start) throws IOException {
    try {
      return client
          .listObjectsV2Paginator(list -> list.bucket(address.bucket()).prefix(keyOf(start)))
          .contents()
          .stream()
          .map(object -> object.key().substring(address.prefix().length()))
          .toList();
    } catch (SdkException e) {
      throw failure("list", "", e);
    }
  }

  @Override
  public InputStream get(String path, String label) throws IOException {
    try {
      var stored = client.getObject(get -> get.bucket(address.bucket()).key(keyOf(path)));
      long size = stored.response().contentLength();
      var download = new Download(stored, size, at -> rest(path, stored.response().eTag(), at));
      return encryption.decrypt(download, size, label, urlOf(path));
    } catch (SdkException e) {
      throw failure("read", path, e);
    }
  }

  private InputStream rest(String path, String tag, long from) throws IOException {
    try {
      return client.getObject(
          get ->
              get.bucket(address.bucket())
                  .key(keyOf(path))
                  .ifMatch(tag)
                  .range("bytes=" + from + "-"));
    } catch (SdkException e) {
      throw failure("read", path, e);
    }
  }

  @Override
  public void put(String path, String label, Content content) throws IOException {
    PartedUpload upload = new PartedUpload(client, address.bucket(), keyOf(path), buffer);
    try (Closeable unlessFinished = upload::abandon) {
      OutputStream plain = encryption.encrypt(upload, label);
      content.writeTo(plain);
      plain.close();
      upload.finish();
    } catch (SdkException e) {
      throw failure("write", path, e);
    }
  }

  @Override
  public void delete(String path) throws IOException {
    try {
      client.deleteObject(delete -> delete.bucket(address.bucket()).key(keyOf(path)));
    } catch (SdkException e) {
      throw failure("delete", path, e);
    }
  }

  private String keyOf(String path) {
    return address.prefix() + path;
  }

  private String urlOf(String path) {
    return address.url() + "/" + path;
  }

  private IOException failure(String verb, String path, SdkException cause) {
    return new IOException(
        "Can't %s %s at %s: %s".formatted(verb, urlOf(path), address.endpoint(), reason(cause)),
        cause);
  }

  private static String reason(SdkException failure) {
    if (!(failure instanceof AwsServiceException refusal)) {
      return String.valueOf(failure.getMessage());
    }
    String code = String.valueOf(refusal.awsErrorDetails().errorCode());
    return switch (code) {
      case "NoSuchBucket" -> "there is no such bucket; create it first";
      case "NoSuchKey" -> "it is missing";
      case "InvalidAccessKeyId", "SignatureDoesNotMatch", "AccessDenied", "ExpiredToken" ->
          "the store refuses these credentials (" + code + ")";
      default -> String.valueOf(refusal.getMessage());
    };
  }

  @Override
  public void close() {
    client.close();
  }
}
