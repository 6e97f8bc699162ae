package dev.skald.node.http;

import static dev.skald.node.http.Http1Samples.CUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
  private static final String[] FIRST_LINES = {
    "GET / HTTP/1.1",
    "GET /v1/objects/a/b%2F?limit=1 HTTP/1.1",
    "PUT /v1/sagas/a/b HTTP/1.1",
    "POST http://a.example/v1/batch HTTP/1.1",
    "HEAD /health HTTP/1.1",
    "DELETE /a HTTP/1.1",
    "GET / HTTP/1.0",
    "GET  HTTP/1.1",
  };

  @Test
  void agreesWithNettyOnWhatEachRequestMeansAndWhereItEnds() {
    AtomicInteger bypassed = new AtomicInteger();
    Cases.check(
        Integer.getInteger("cases", 4000),
        cases ->
            bypassed.addAndGet(RequestFuzz.compare(Http1Samples.messages(cases, FIRST_LINES))));
    assertThat(bypassed).hasValueGreaterThan(1000);
  }

  /** As sent by curl, a browser, the JDK, Python's urllib and Node's fetch. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "User-Agent: curl/8.5.0|Accept: */*|Content-Length: 2",
        "Connection: keep-alive|Content-Length: 2|sec-ch-ua: \"Chromium\";v=\"131\", \"Not_A"
            + " Brand\";v=\"24\"|sec-ch-ua-mobile: ?0|Accept-Language: en-US,en;q=0.9",
        "Connection: Upgrade, HTTP2-Settings|Content-Length: 2|HTTP2-Settings: AAEAAEAA|Upgrade: h2c",
        "Accept-Encoding: identity|Content-Length: 2|Connection: close",
        "connection: keep-alive|accept-language: *|sec-fetch-mode: cors|content-length: 2",
      })
  void commonClientsBypassNettyEvenAfterARequestThatDidNot(String headers) {
    String head = "POST /a HTTP/1.1\r\nHost: a:1\r\n" + headers.replace("|", "\r\n") + "\r\n\r\n";
    String input = String.join(CUT, head + "{}", "OPTIONS * HTTP/1.1\r\n\r\n", head, "{", "}");
    assertThat(RequestFuzz.compare(input.getBytes(ISO_8859_1))).isEqualTo(2);
  }
}
