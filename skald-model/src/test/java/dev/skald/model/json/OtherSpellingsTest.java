package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An exact value in an everyday spelling is that value, from a client or from a service. */
class OtherSpellingsTest {
  record Line(long cents) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
  @JsonSubTypes(@JsonSubTypes.Type(value = Paid.class, name = "paid"))
  sealed interface Tagged {}

  /** Fields that come before the tag are read from a buffer. */
  record Paid(long cents) implements Tagged {}

  record All(
      @Nullable Tagged tagged,
      @Nullable Line line,
      Optional<Integer> count,
      @Nullable Byte small,
      @Nullable BigInteger big,
      @Nullable List<OptionalInt> maybeInts,
      @Nullable List<OptionalLong> maybeLongs,
      long @Nullable [] longs,
      int @Nullable [] ints,
      @Nullable Instant at,
      @Nullable OffsetDateTime offset,
      @Nullable ZonedDateTime zoned,
      @Nullable LocalDateTime local,
      @Nullable Date date,
      @Nullable Map<Instant, Long> byTime,
      @Nullable Duration lasts,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") @Nullable LocalDateTime stated) {}

  private static final ClientJson<All> JSON = ClientJson.of(All.class);

  private static byte[] json(String field, String value) {
    return ("{'" + field + "':" + value + "}").replace('\'', '"').getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          line       | {'cents':1250.0}               | {'cents':1250}
          line       | {'cents':1.25e3}               | {'cents':1250}
          line       | {'cents':-9007199254740991.00} | {'cents':-9007199254740991}
          count      | -0.0                           | 0
          small      | 127.0                          | 127
          big        | 5.0                            | 5
          maybeInts  | [5.0]                          | [5]
          maybeLongs | [5.0]                          | [5]
          longs      | [9007199254740993,2.0]         | [9007199254740993,2]
          ints       | [1,2.0]                        | [1,2]
          at         | '2030-01-30 09:00:00Z'         | '2030-01-30T09:00:00Z'
          at         | '2030-01-30 10:00:00.5+01:00'  | '2030-01-30T09:00:00.5Z'
          at         | '2030-01-30 10:00:00.5+01'     | '2030-01-30T09:00:00.5Z'
          at         | '2030-01-30T04:00:00-05'       | '2030-01-30T09:00:00Z'
          date       | '2030-01-30 09:00:00+00'       | '2030-01-30T09:00:00Z'
          zoned      | '2030-01-30 09:00:00+09'       | '2030-01-30T09:00:00+09:00'
          offset     | '2030-01-30 09:00:00+09'       | '2030-01-30T09:00:00+09:00'
          tagged     | {'cents':1250.0,'is':'paid'}   | {'is':'paid','cents':1250}
          offset     | '2030-01-30 09:00:00+09:00'    | '2030-01-30T09:00:00+09:00'
          zoned      | '2030-01-30 09:00:00Z'         | '2030-01-30T09:00:00Z'
          local      | '2030-01-30 09:00'             | '2030-01-30T09:00:00'
          date       | '2030-01-30 09:00:00Z'         | '2030-01-30T09:00:00Z'
          byTime     | {'2030-01-30 09:00:00Z':1.0}   | {'2030-01-30T09:00:00Z':1}
          lasts      | '1h30m'                        | 'PT90M'
          lasts      | '1.5s'                         | 'PT1.5S'
          stated     | '2030-01-30 09:00'             | '2030-01-30 09:00'
          """)
  void itIsReadAsItsUsualSpellingIs(String field, String other, String usual) {
    All expected = JSON.read(json(field, usual));

    assertThat(JSON.write(JSON.read(json(field, other)))).isEqualTo(JSON.write(expected));
    assertThat(JSON.write(OutsideJson.read(json(field, other), All.class)))
        .isEqualTo(JSON.write(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          line      | {'cents':1250.5}
          line      | {'cents':1250.000000000000000001}
          line      | {'cents':9007199254740992.0}
          line      | {'cents':1e999999999}
          line      | {'cents':1e-999999999}
          line      | {'cents':1e99999999999}
          line      | {'cents':1e400}
          line      | {'cents':9007199254740993.0}
          big       | 1e999999999
          longs     | [1e999999999]
          tagged    | {'cents':1250.000000000000000001,'is':'paid'}
          tagged    | {'cents':1e999999999,'is':'paid'}
          at        | '2030-01-30 09:00:00+19'
          local     | '2030-01-30 09:00:00+01'
          count     | 2147483648.0
          small     | 300.0
          maybeInts | [0.5]
          ints      | [1,2.5]
          ints      | [2147483648.0]
          ints      | [1,[2.0]]
          at        | '2030-01-30 09:00:00'
          at        | '2030-02-30 09:00:00Z'
          lasts     | '6M'
          lasts     | '0.5ms'
          lasts     | '1h30'
          """)
  void whatIsInexactOrUnclearIsRefused(String field, String value) {
    assertThatThrownBy(() -> JSON.read(json(field, value)))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining("Field \"" + field);
    assertThatThrownBy(() -> OutsideJson.read(json(field, value), All.class))
        .isInstanceOf(BadJsonException.class);
  }

  @Test
  void aClientsChecksStillApply() {
    assertThatThrownBy(() -> JSON.read(json("small", "200.0"))).hasMessageContaining("range");
    String twice = "{'2030-01-30 09:00:00Z':1,'2030-01-30T09:00:00Z':2}";
    assertThatThrownBy(() -> JSON.read(json("byTime", twice))).hasMessageContaining("twice");
  }

  @Test
  void sizesAndSpansAreExact() {
    assertThat(Notations.bytes("2Gi")).hasValue(2L << 30);
    assertThat(Notations.bytes("1.5 GiB")).hasValue(1536L << 20);
    assertThat(Notations.bytes("0.1GB")).hasValue(100_000_000);
    assertThat(Notations.millis("1d 1h30m5s7ms")).hasValue(91_805_007);
    assertThat(List.of("", "2", "2G", "0.1GiB", "-1GiB", "1,5GiB", "2GiB x"))
        .allSatisfy(text -> assertThat(Notations.bytes(text)).isEmpty());
    assertThat(List.of("30m1h", "1h1h", "1M2d", "1.h"))
        .allSatisfy(text -> assertThat(Notations.millis(text)).isEmpty());
  }
}
