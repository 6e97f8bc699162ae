package dev.skald.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ResponseDecoderTest {
  private static final String[] FIRST_LINES = {
    "HTTP/1.1 200 OK",
    "HTTP/1.1 200 ",
    "HTTP/1.1 200",
    "HTTP/1.1 205 Reset Content",
    "HTTP/1.1 402 Payment Required",
    "HTTP/1.1 999  odd ",
    "HTTP/1.1 2000 OK",
    "HTTP/1.1 101 Switching Protocols",
    "HTTP/1.1 103 Early Hints",
    "HTTP/1.1 204 No Content",
    "HTTP/1.1 304 Not Modified",
    "HTTP/1.0 200 OK",
  };

  @Test
  void agreesWithNettyOnWhatEachResponseMeansAndWhereItEnds() {
    AtomicInteger bypassed = new AtomicInteger();
    Cases.check(
        Integer.getInteger("cases", 4000),
        cases ->
            bypassed.addAndGet(ResponseFuzz.compare(Http1Samples.messages(cases, FIRST_LINES))));
    assertThat(bypassed).hasValueGreaterThan(500);
  }
}
