package dev.skald.client;

import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A request's body, which counts how often it has been sent. The JDK can repeat a request by
 * itself, and then reports only what became of the last copy.
 */
final class CountedBody implements HttpRequest.BodyPublisher {
  /** The JDK never asks for an empty body, and a node reads that as this. */
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final HttpRequest.BodyPublisher bytes;
  private final AtomicInteger copies = new AtomicInteger();

  CountedBody(HttpCall call) {
    boolean emptyWrite = call.body().length == 0 && call.writes();
    bytes = HttpRequest.BodyPublishers.ofByteArray(emptyWrite ? EMPTY_OBJECT : call.body());
  }

  /** How many copies of a write may have reached a node. */
  int copies() {
    return copies.get();
  }

  @Override
  public long contentLength() {
    return bytes.contentLength();
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    copies.incrementAndGet();
    bytes.subscribe(subscriber);
  }
}
