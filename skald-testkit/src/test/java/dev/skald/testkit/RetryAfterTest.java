package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "120 | 120",
        "99999999999999999999 | 2147483647",
        "Wed, 06 Jan 2027 10:01:30 GMT | 90",
        "Wednesday, 06-Jan-27 10:01:30 GMT | 90",
        "Wed Jan  6 10:01:30 2027 | 90",
        "Wed, 06 Jan 2027 09:00:00 GMT | 0",
        "-5 | 0",
        "soon | 0"
      })
  void everyFormIsReadAndADateCountsFromTheAnswersOwn(String header, long seconds) {
    FakeResponse answer =
        FakeResponse.status(429)
            .withHeader("Date", "Wed, 06 Jan 2027 10:00:00 GMT")
            .withHeader("Retry-After", header);
    assertThat(answer.retryLater().delay().toSeconds()).isEqualTo(seconds);
  }
}
