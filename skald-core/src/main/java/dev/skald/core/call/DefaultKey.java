package dev.skald.core.call;

import dev.skald.api.Http;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import java.util.HexFormat;

/** Keys the requests of an action that has not asked for its key, since they will be repeated. */
final class DefaultKey {
  private static final String HEADER = "Idempotency-Key";

  private DefaultKey() {}

  /** The key ends in a hash of the request, because one attempt may make several. */
  static Http.Request add(Http.Request request, String callKey) {
    if (request.method().equals("GET")
        || request.method().equals("HEAD")
        || request.headers().keySet().stream().anyMatch(HEADER::equalsIgnoreCase)) {
      return request;
    }
    Output what = new Output(256).string(request.method()).string(request.uri().toString());
    what.raw(request.body() instanceof byte[] raw ? raw : Json.write(request.body()));
    long hash = Bytes.hash(what.array(), 0, what.size());
    return request.header(HEADER, callKey + "-" + HexFormat.of().toHexDigits(hash));
  }
}
