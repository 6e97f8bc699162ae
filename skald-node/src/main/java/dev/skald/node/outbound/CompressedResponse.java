package dev.skald.node.outbound;

import static dev.skald.node.outbound.ResponseReader.MAX_RESPONSE;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;

import dev.skald.api.Http;
import dev.skald.model.json.OutsideJson;
import dev.skald.model.json.WorkerJson;
import dev.skald.node.http.WholeResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * An answer with a {@code Content-Encoding}. It is decoded only when its action reads the body, so
 * small answers that wait can't fill the heap, and one that is judged by its status can't fail.
 */
final class CompressedResponse implements Http.Response {
  /** Each may take as long to decode as the largest answer. */
  private static final int MOST_CODINGS = 3;

  private final WholeResponse sent;

  private CompressedResponse(WholeResponse sent) {
    this.sent = sent;
  }

  /** The answer as its action should see it. */
  static Http.Response ifDeclared(WholeResponse sent) {
    return sent.body().length == 0 || sent.headers().first(CONTENT_ENCODING) == null
        ? sent
        : new CompressedResponse(sent);
  }

  @Override
  public int status() {
    return sent.status();
  }

  /** It hides the two headers that describe only the encoded bytes. */
  @Override
  public Optional<String> header(String name) {
    return CONTENT_ENCODING.contentEqualsIgnoreCase(name)
            || CONTENT_LENGTH.contentEqualsIgnoreCase(name)
        ? Optional.empty()
        : sent.header(name);
  }

  @Override
  public byte[] body() {
    String declared = String.join(",", sent.headers().all(CONTENT_ENCODING));
    List<String> codings = List.of(declared.toLowerCase(Locale.ROOT).split(",", MOST_CODINGS));
    byte[] body = sent.body();
    try {
      for (String coding : codings.reversed()) {
        body = decode(body, coding.strip());
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(
          "The answer in %s can't be read: %s".formatted(declared, unreadable.getMessage()),
          unreadable);
    }
    return body;
  }

  @Override
  public <T> T json(Class<T> type) {
    return OutsideJson.read(body(), sent.headers().first(CONTENT_TYPE), type);
  }

  @Override
  public <T> T workersResult(Class<T> type) {
    return WorkerJson.read(body(), type);
  }

  /** Some servers name a charset here. As for browsers, what is no coding changes nothing. */
  private static byte[] decode(byte[] encoded, String coding) throws IOException {
    return switch (coding) {
      case "gzip", "x-gzip" -> gunzip(encoded);
      case "deflate" -> inflate(encoded);
      case "br", "zstd", "compress", "x-compress" ->
          throw new IOException("send the header Accept-Encoding: gzip");
      default -> encoded;
    };
  }

  /** A proxy may decompress an answer and leave its header. No text begins as gzip does. */
  private static byte[] gunzip(byte[] encoded) throws IOException {
    return encoded.length > 0 && encoded[0] != (byte) GZIPInputStream.GZIP_MAGIC
        ? encoded
        : readAll(new GZIPInputStream(new ByteArrayInputStream(encoded)));
  }

  /** Servers send this coding with or without zlib's header (RFC 9110, section 8.4.1.2). */
  private static byte[] inflate(byte[] encoded) throws IOException {
    boolean hasHeader = encoded.length > 0 && (encoded[0] & 0x0F) == 8;
    Inflater inflater = new Inflater(!hasHeader);
    try {
      byte[] decoded =
          readAll(new InflaterInputStream(new ByteArrayInputStream(encoded), inflater));
      if (!inflater.finished()) {
        throw new IOException("it needs a dictionary");
      }
      return decoded;
    } finally {
      inflater.end();
    }
  }

  private static byte[] readAll(InputStream decoder) throws IOException {
    try (decoder) {
      byte[] decoded = decoder.readNBytes(MAX_RESPONSE + 1);
      if (decoded.length > MAX_RESPONSE) {
        throw new IOException("it holds over " + MAX_RESPONSE + " bytes");
      }
      return decoded;
    }
  }
}
