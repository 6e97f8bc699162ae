package dev.skald.s3;

import dev.skald.node.backup.ObjectStore;
import dev.skald.node.config.BucketAddress;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;

/** A prefix of a bucket. The client repeats requests that fail in passing. */
final class S3Store implements ObjectStore {
  /** S3 takes 10,000 parts of at least 5 MiB, so a file may have 80 GiB. */
  private static final int PART_BYTES = 8 << 20;

  /** Two of the cipher's blocks, since it reads past the first to see whether that is the last. */
  private static final int START_BYTES = 8 << 10;

  private static final Pattern FROM_START = Pattern.compile("bytes 0-[0-9]+/([0-9]{1,18})");
  private static final Pattern RANGE = Pattern.compile("bytes ([0-9]{1,18})-");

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
    List<String> paths = new ArrayList<>();
    list(start, list -> {}, paths::add);
    return paths;
  }

  @Override
  public void list(String start, String from, Visitor visitor) throws IOException {
    list(start, list -> list.startAfter(keyOf(from)), visitor);
  }

  private void list(String start, Consumer<ListObjectsV2Request.Builder> options, Visitor visitor)
      throws IOException {
    try {
      var pages =
          client.listObjectsV2Paginator(
              list -> options.accept(list.bucket(address.bucket()).prefix(keyOf(start))));
      for (var page : pages) {
        for (var object : page.contents()) {
          if (!visitor.goesOnAfter(object.key().substring(address.prefix().length()))) {
            return;
          }
        }
      }
    } catch (SdkException e) {
      throw failure("list", "", e);
    }
  }

  /** An answer that is left unread costs its connection, so it asks for little and reads it all. */
  @Override
  public InputStream getStart(String path, String label) throws IOException {
    try (var start =
        client.getObject(
            get ->
                get.bucket(address.bucket())
                    .key(keyOf(path))
                    .range("bytes=0-" + (START_BYTES - 1)))) {
      Matcher range = FROM_START.matcher(String.valueOf(start.response().contentRange()));
      if (range.matches()) {
        long size = Long.parseLong(range.group(1));
        InputStream first = new ByteArrayInputStream(start.readNBytes(START_BYTES + 1));
        var download = new Download(first, size, at -> rest(path, start.response().eTag(), at));
        return encryption.decrypt(download, size, label, urlOf(path));
      }
    } catch (SdkException | IOException noRange) {
      // A plain request needs no range, goes on if it breaks off, and says what is wrong.
    }
    return get(path, label);
  }

  @Override
  public InputStream get(String path, String label) throws IOException {
    try {
      var stored = client.getObject(get -> get.bucket(address.bucket()).key(keyOf(path)));
      Long length = stored.response().contentLength();
      long size = length != null ? length : listedSize(path);
      var download = new Download(stored, size, at -> rest(path, stored.response().eTag(), at));
      return encryption.decrypt(download, size, label, urlOf(path));
    } catch (SdkException e) {
      throw failure("read", path, e);
    }
  }

  /** Without a size, an answer that broke off could not be told from a damaged object. */
  private long listedSize(String path) throws IOException {
    return client
        .listObjectsV2Paginator(list -> list.bucket(address.bucket()).prefix(keyOf(path)))
        .contents()
        .stream()
        .filter(object -> object.key().equals(keyOf(path)) && object.size() != null)
        .findFirst()
        .orElseThrow(() -> new IOException("The store gives no size for " + urlOf(path)))
        .size();
  }

  private InputStream rest(String path, @Nullable String tag, long from) throws IOException {
    try {
      var rest =
          client.getObject(
              get ->
                  get.bucket(address.bucket())
                      .key(keyOf(path))
                      .ifMatch(tag)
                      .range("bytes=" + from + "-"));
      try {
        long start = startOf(rest.response(), from);
        if (start > from || !Objects.equals(tag, rest.response().eTag())) {
          throw new IOException("the store did not give the rest of it");
        }
        rest.skipNBytes(from - start);
        return rest;
      } catch (IOException e) {
        rest.abort();
        throw e;
      }
    } catch (SdkException e) {
      throw failure("read", path, e);
    }
  }

  /** Where an answer to a request for a range begins. HTTP lets a server ignore the range. */
  private static long startOf(GetObjectResponse answer, long asked) {
    if (answer.sdkHttpResponse().statusCode() != HttpURLConnection.HTTP_PARTIAL) {
      return 0;
    }
    Matcher range = RANGE.matcher(String.valueOf(answer.contentRange()));
    return range.lookingAt() ? Long.parseLong(range.group(1)) : asked;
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
      if (!isAlreadyGone(e)) {
        throw failure("delete", path, e);
      }
    }
  }

  /** Some stores answer 404 where S3 succeeds, as when a delete is retried. */
  private static boolean isAlreadyGone(SdkException failure) {
    return failure instanceof AwsServiceException refusal
        && refusal.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
        && !(refusal instanceof NoSuchBucketException);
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
