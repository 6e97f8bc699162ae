package dev.skald.tidewell.provider;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One client's connection, or one HTTP/2 stream: routes its requests, and answers them in the order
 * that they came.
 */
final class Connection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final ClientJson<Payment.Charge> CHARGE = ClientJson.of(Payment.Charge.class);
  private static final ClientJson<Payment.Refund> REFUND = ClientJson.of(Payment.Refund.class);
  private static final ClientJson<Behaviour> BEHAVIOUR = ClientJson.of(Behaviour.class);
  private static final int LINES_PER_CHUNK = 512;

  /** A request's place in the queue of answers. */
  private static final class Slot {
    private boolean keepAlive;
    private boolean wantsLedger;
    private @Nullable Answer answer;
  }

  private final PaymentHandler handler;
  private final boolean isStream;
  private final ArrayDeque<Slot> slots = new ArrayDeque<>();
  private boolean streaming;

  Connection(PaymentHandler handler, boolean isStream) {
    this.isStream = isStream;
    this.handler = handler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    Slot slot = new Slot();
    slots.add(slot);
    Consumer<Answer> reply =
        answer -> {
          slot.answer = answer;
          drain(context);
        };
    if (request.decoderResult().isFailure()) {
      reply.accept(Answer.problem(400, "The request is not valid HTTP"));
      return;
    }
    slot.keepAlive = HttpUtil.isKeepAlive(request);
    byte[] body = ByteBufUtil.getBytes(request.content());
    String key = request.headers().get("Idempotency-Key");
    switch (request.method().name() + " " + request.uri()) {
      case "POST /v1/charges" -> handler.call(key, CHARGE, body, context.executor(), reply);
      case "POST /v1/refunds" -> handler.call(key, REFUND, body, context.executor(), reply);
      case "GET /health" -> reply.accept(Answer.ok(Map.of()));
      case "GET /admin/settings" -> reply.accept(Answer.ok(handler.behaviour()));
      case "PUT /admin/settings" -> reply.accept(changeSettings(body));
      case "GET /admin/summary" -> reply.accept(Answer.ok(handler.summary()));
      case "GET /admin/ledger" -> {
        slot.wantsLedger = true;
        drain(context);
      }
      default -> reply.accept(Answer.problem(404, "There is no such route"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (context.channel().isActive() && !(cause instanceof IOException)) {
      LOG.warn("Closing a connection", cause);
    }
    context.close();
  }

  private Answer changeSettings(byte[] body) {
    try {
      if (!(Json.tree(body) instanceof ObjectNode changes)) {
        return Answer.problem(400, "The body must be an object");
      }
      ObjectNode settings = Json.mapper().valueToTree(Behaviour.PERFECT);
      Behaviour next = BEHAVIOUR.read(Json.write(settings.setAll(changes)));
      handler.set(next);
      return Answer.ok(next);
    } catch (BadJsonException e) {
      return Answer.problem(400, String.valueOf(e.getMessage()));
    }
  }

  private void drain(ChannelHandlerContext context) {
    while (!streaming && !slots.isEmpty()) {
      Slot slot = slots.getFirst();
      if (slot.wantsLedger) {
        startLedger(context, slot);
      } else if (slot.answer == null) {
        return;
      } else if (slot.answer.equals(Answer.DROP)) {
        slots.clear();
        context.close();
      } else {
        finish(slot, context.writeAndFlush(response(slot.answer)));
      }
    }
  }

  private void finish(Slot slot, ChannelFuture written) {
    slots.remove(slot);
    if (!slot.keepAlive) {
      written.addListener(ChannelFutureListener.CLOSE);
    }
  }

  private HttpResponse response(Answer answer) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status()),
            Unpooled.wrappedBuffer(answer.body()));
    response
        .headers()
        .setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length)
        .set(
            HttpHeaderNames.CONTENT_TYPE,
            answer.status() == 200 ? "application/json" : "application/problem+json");
    if (!isStream && handler.behaviour().http2()) {
      response.headers().set(HttpHeaderNames.UPGRADE, "h2c");
    }
    if (answer.status() == 429) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, PaymentHandler.RETRY_AFTER_SECONDS);
    }
    return response;
  }

  private void startLedger(ChannelHandlerContext context, Slot slot) {
    streaming = true;
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson");
    HttpUtil.setTransferEncodingChunked(head, true);
    context.write(head);
    context.executor().execute(() -> streamLedger(context, slot, 0));
  }

  /** Writes a chunk only when the last has left, so a slow reader costs no memory. */
  private void streamLedger(ChannelHandlerContext context, Slot slot, int from) {
    List<Ledger.Line> lines = handler.ledger().lines(from, LINES_PER_CHUNK);
    if (lines.isEmpty()) {
      finish(slot, context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
      streaming = false;
      drain(context);
      return;
    }
    ByteBuf chunk = context.alloc().buffer();
    lines.forEach(line -> chunk.writeBytes(Json.write(line)).writeByte('\n'));
    context
        .writeAndFlush(new DefaultHttpContent(chunk))
        .addListener(
            written -> {
              if (written.isSuccess()) {
                context.executor().execute(() -> streamLedger(context, slot, from + lines.size()));
              }
            });
  }
}
