package dev.skald.node.http;

import dev.skald.api.Http;
import dev.skald.model.json.OutsideJson;
import dev.skald.model.json.WorkerJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.util.Optional;

/** A service's response, all of which has arrived. */
public record WholeResponse(int status, Headers headers, byte[] body, boolean keepAlive)
    implements Http.Response {

  public static WholeResponse of(FullHttpResponse decoded) {
    return new WholeResponse(
        decoded.status().code(),
        Headers.of(decoded.headers()),
        ByteBufUtil.getBytes(decoded.content()),
        HttpUtil.isKeepAlive(decoded));
  }

  @Override
  public Optional<String> header(String name) {
    return Optional.ofNullable(headers.first(AsciiString.of(name)));
  }

  @Override
  public <T> T json(Class<T> type) {
    return OutsideJson.read(body, headers.first(HttpHeaderNames.CONTENT_TYPE), type);
  }

  @Override
  public <T> T workersResult(Class<T> type) {
    return WorkerJson.read(body, type);
  }
}
