package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.Unknown;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Nothing in a client's JSON is guessed at. */
class ClientValuesTest {
  record Booking(
      @JsonFormat(pattern = "yyyyMMdd") LocalDate day,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT, pattern = "MILLIS") @Nullable Duration stay,
      String guest,
      int nights) {}

  record All(
      Optional<Instant> at,
      Optional<Duration> lasts,
      Optional<LocalDate> day,
      Optional<LocalDateTime> local,
      Optional<LocalTime> time,
      Optional<OffsetDateTime> offset,
      Optional<Period> period,
      Optional<YearMonth> expiry,
      Optional<Year> year,
      Optional<Month> month,
      Optional<DayOfWeek> weekday,
      Optional<ZoneId> zone,
      Optional<Date> date,
      Optional<Long> count,
      Optional<long[]> counts,
      Optional<Byte> small,
      Optional<Short> medium,
      Optional<byte[]> bytes,
      Optional<Character> letter,
      Optional<UUID> id,
      Optional<Boolean> flag,
      Optional<BigDecimal> amount,
      Optional<List<Double>> list,
      Optional<double[]> array,
      Optional<List<String>> texts,
      Optional<String[]> words,
      Optional<Map<String, Object>> bag,
      Optional<Map<Integer, String>> byNumber,
      Optional<Map<BigDecimal, String>> byPrice,
      Optional<Map<UUID, Long>> byId,
      Optional<Map<Instant, Long>> byTime,
      Optional<List<OptionalDouble>> rates,
      Optional<TimeZone> oldZone,
      Optional<JsonNode> tree,
      Optional<Booking> booking) {}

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
          at       | 1799229600000            | ISO 8601 form, such as "2030-01-31T09:00:00Z"
          at       | '1799229600000'          | ISO 8601
          at       | 1799229600.5             | ISO 8601
          at       | ''                       | ISO 8601
          at       | '2030-01-01T09:00:00'    | ISO 8601
          lasts    | 5000                     | ISO 8601 form, such as "PT5S"
          lasts    | '5000'                   | ISO 8601
          day      | 20300101                 | ISO 8601
          day      | [2030,1,1]               | ISO 8601
          day      | '2030-01-01T23:00:00Z'   | ISO 8601
          day      | '2030-02-30'             | ISO 8601
          local    | '2030-01-01T23:00:00Z'   | ISO 8601
          time     | '2030-01-01T23:00:00'    | ISO 8601
          offset   | 1799229600               | ISO 8601
          period   | 3                        | ISO 8601
          weekday  | 1                        | must be one of
          date     | 1799229600               | ISO 8601
          date     | '2030-02-30T09:00:00Z'   | ISO 8601
          date     | '2030-01-01T25:00:00Z'   | ISO 8601
          date     | '2030-01-01T09:00:00.0001Z' | ISO 8601
          oldZone  | 'Europe/Atlantis'        | not valid
          rates    | ['NaN']                  | ``
          rates    | [1e999]                  | out of range
          byId     | {'aaaaaaaa-0000-0000-0000-000000000000':1,'AAAAAAAA-0000-0000-0000-000000000000':2} | same key twice
          byTime   | {'2030-01-01T09:00:00Z':1,'2030-01-01T09:00:00.000Z':2} | same key twice
          byPrice  | {'1.0':'a','1.00':'b'}   | same key twice
          small    | 200                      | out of range
          medium   | 40000                    | out of range
          bytes    | [200]                    | Base64
          letter   | 65                       | must be a string
          letter   | '\\ud800'                | not valid Unicode
          id       | ''                       | ``
          flag     | 1                        | true or false
          amount   | 1e-30000000              | out of range
          amount   | 1e30000000               | out of range
          amount   | 1e99999999999            | ``
          amount   | '1.5'                    | must be a number
          list     | [1,'NaN']                | [1]" is out of range
          list     | [1e999]                  | [0]" is out of range
          array    | ['Infinity']             | out of range
          texts    | ['\\udc00']              | [0]" is not valid Unicode
          words    | ['\\udc00']              | [0]" is not valid Unicode
          bag      | {'a':[{'b':'\\ud800'}]}  | not valid Unicode
          bag      | {'a':1e-30000000}        | out of range
          byNumber | {'1':'a','01':'b'}       | key that is not valid
          byPrice  | {'1e-30000000':'a'}      | key that is not valid
          tree     | {'a':[1e-30000000]}      | out of range
          booking  | {'day':'20300101','nights':1}              | .guest" is required
          booking  | {'day':'20300101','guest':'a'}             | .nights" is required
          booking  | {'day':'20300101','guest':null,'nights':1} | .guest" must not be null
          """)
  void aDoubtfulValueIsRefusedByName(String field, String value, String message) {
    assertThatThrownBy(() -> JSON.read(json(field, value)))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContainingAll("Field \"" + field, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          at       | '2030-01-01T09:00:00.123Z'
          lasts    | 'PT5S'
          day      | '2030-01-01'
          local    | '2030-01-01T09:00:00'
          time     | '09:00:00'
          offset   | '2030-01-01T09:00:00+09:00'
          period   | 'P1M'
          expiry   | '2030-01'
          weekday  | 'FRIDAY'
          zone     | 'Asia/Tokyo'
          small    | -128
          bytes    | 'AQI='
          letter   | ' '
          amount   | 19.90
          bag      | {'a':[1,0.10,'😀',null,true]}
          byNumber | {'-1':'a'}
          tree     | {'a':[0.10,null]}
          booking  | {'day':'20300101','stay':5000,'guest':'a','nights':1}
          """)
  void aClearValueIsKept(String field, String value) {
    byte[] shown = JSON.write(JSON.read(json(field, value)));

    assertThat(Json.tree(shown).get(field).toString()).isEqualTo(value.replace('\'', '"'));
  }

  @Test
  void whatTheJavaClientWritesIsAccepted() {
    record Dates(Year year, Month month, Date date) {}
    Dates dates = new Dates(Year.of(2030), Month.MARCH, Date.from(Instant.ofEpochMilli(5)));

    assertThat(ClientJson.of(Dates.class).read(Json.writeRequest(dates))).isEqualTo(dates);
  }

  record Longs(long one, Long boxed, OptionalLong maybe, List<Long> list, long[] array) {}

  private static byte[] longs(String value) {
    return "{'one':#,'boxed':#,'maybe':#,'list':[#],'array':[#]}"
        .replace("#", value)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "9007199254740993", "-9223372036854775808"})
  void aLongMayBeAStringOfDigits(String digits) {
    ClientJson<Longs> json = ClientJson.of(Longs.class);

    assertThat(json.write(json.read(longs("'" + digits + "'")))).isEqualTo(longs(digits));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          count  | ''                    | must be a whole number
          count  | ' 5'                  | must be a whole number
          count  | '+5'                  | must be a whole number
          count  | '05'                  | must be a whole number
          count  | '5.0'                 | must be a whole number
          count  | '1e3'                 | must be a whole number
          count  | 'true'                | must be a whole number
          count  | 'null'                | must be a whole number
          count  | '٥'                   | must be a whole number
          count  | '9223372036854775808' | is out of range
          counts | [null]                | must not be null
          medium | '5'                   | must be a whole number
          """)
  void andNoOtherString(String field, String value, String message) {
    aDoubtfulValueIsRefusedByName(field, value, message);
  }

  @Test
  void whatIsWrittenAsAStringIsReadAsOne() {
    record Quoted(
        @JsonFormat(shape = JsonFormat.Shape.STRING) int count,
        @JsonFormat(shape = JsonFormat.Shape.STRING) boolean open,
        @JsonFormat(shape = JsonFormat.Shape.STRING) List<Double> rates,
        @JsonSerialize(using = ToStringSerializer.class) BigDecimal price) {}
    Quoted sent = new Quoted(5, true, List.of(1e-9), new BigDecimal("19.90"));

    assertThat(Json.writeRequest(sent)).asString(UTF_8).contains("\"5\"", "\"19.90\"");
    assertThat(ClientJson.of(Quoted.class).read(Json.writeRequest(sent))).isEqualTo(sent);
  }

  @Test
  void aRecordsUnknownFieldsAreNeitherShownNorTaken() {
    record Line(String sku, Unknown rest) {}
    ClientJson<Line> json = ClientJson.of(Line.class);
    Line plain = new Line("a", Unknown.NONE);
    byte[] shown = json.write(new Line("a", new Unknown("\"secret\":1")));

    assertThat(shown).isEqualTo(json("sku", "'a'"));
    assertThat(json.read(shown)).isEqualTo(plain);
    assertThat(json.read(json("sku", "'a','rest':{'fields':'x'}"))).isEqualTo(plain);
    assertThat(AnswerJson.<Line>value(Json.tree(shown), Line.class)).isEqualTo(plain);
  }
}
