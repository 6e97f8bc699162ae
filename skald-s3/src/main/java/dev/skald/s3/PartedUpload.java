package dev.skald.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Uploads an object of unknown length through one buffer: in one request if it fits, and otherwise
 * in parts. The object appears only at {@link #finish}, and closing the stream does nothing.
 */
final class PartedUpload extends OutputStream {
  private final S3Client client;
  private final String bucket;
  private final String key;
  private final byte[] buffer;
  private final List<CompletedPart> parts = new ArrayList<>();
  private int filled;

  /** Set while the store holds parts of an unfinished object. */
  private @Nullable String id;

  PartedUpload(S3Client client, String bucket, String key, byte[] buffer) {
    this.client = client;
    this.bucket = bucket;
    this.key = key;
    this.buffer = buffer;
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (filled == buffer.length) {
        sendPart();
      }
      int count = Math.min(length - done, buffer.length - filled);
      System.arraycopy(bytes, offset + done, buffer, filled, count);
      filled += count;
      done += count;
    }
  }

  void finish() throws IOException {
    if (id == null) {
      String md5 = Md5Utils.md5AsBase64(buffered());
      client.putObject(put -> put.bucket(bucket).key(key).contentMD5(md5), body());
      return;
    }
    sendPart();
    client.completeMultipartUpload(
        end -> end.bucket(bucket).key(key).uploadId(id).multipartUpload(all -> all.parts(parts)));
    id = null;
  }

  /** Has the store drop the parts of an object that was not finished. */
  void abandon() {
    if (id == null) {
      return;
    }
    boolean interrupted = Thread.interrupted(); // The client would refuse to send.
    try {
      client.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id));
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void sendPart() throws IOException {
    if (id == null) {
      id = client.createMultipartUpload(begin -> begin.bucket(bucket).key(key)).uploadId();
    }
    int number = parts.size() + 1;
    String md5 = Md5Utils.md5AsBase64(buffered());
    String tag =
        client
            .uploadPart(
                part ->
                    part.bucket(bucket).key(key).uploadId(id).partNumber(number).contentMD5(md5),
                body())
            .eTag();
    parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
    filled = 0;
  }

  private RequestBody body() {
    return RequestBody.fromContentProvider(this::buffered, filled, "application/octet-stream");
  }

  private InputStream buffered() {
    return new ByteArrayInputStream(buffer, 0, filled);
  }
}
