package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ValueHashTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Payment {}

  record Cash() implements Payment {}

  record Card() implements Payment {}

  record All(
      @Nullable Long count,
      @Nullable String text,
      @Nullable BigDecimal price,
      @Nullable Double rate,
      @Nullable Instant at,
      @Nullable DayOfWeek day,
      byte @Nullable [] bytes,
      @Nullable List<List<String>> lists,
      @Nullable Set<Set<String>> sets,
      @Nullable Map<String, Long> sums,
      @Nullable Payment payment,
      @Nullable Object any,
      @Nullable JsonNode tree,
      Optional<All> inner) {}

  private static <T> long hash(Class<T> type, String fields) {
    Codec<T> codec = Codec.of(type);
    return codec.hash(codec.fromClient(("{" + fields + "}").replace('\'', '"').getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'count':1,'text':'a'         | 'text':'\\u0061', 'count':'1'
          'text':null,'inner':null     | ``
          'price':1.50                 | 'price':15e-1
          'at':'2030-01-01T09:00:00Z'  | 'at':'2030-01-01T10:00:00.000+01:00'
          'sets':[['a','b'],['c']]     | 'sets':[['c'],['b','a']]
          'sums':{'a':1,'b':2}         | 'sums':{'b':2,'a':1}
          'any':{'a':1,'b':[2.0]}      | 'any':{'b':[2],'a':1}
          'tree':{'a':null,'b':[true]} | 'tree':{'b':[true],'a':null}
          """)
  void oneValueHasOneHash(String fields, String respelt) {
    assertThat(hash(All.class, respelt)).isEqualTo(hash(All.class, fields));
  }

  @Test
  void otherValuesHaveOthers() {
    String many = "x".repeat(200);
    Stream<String> values =
        Stream.of(
            "",
            "'count':0",
            "'count':1",
            "'price':1",
            "'price':1.1",
            "'price':18446744073709551617",
            "'rate':0.1",
            "'text':''",
            "'text':'1'",
            "'day':'MONDAY'",
            "'day':'FRIDAY'",
            "'bytes':'AA=='",
            "'bytes':'AQ=='",
            "'lists':[]",
            "'lists':[[]]",
            "'lists':[['a','b']]",
            "'lists':[['b','a']]",
            "'lists':[['ab']]",
            "'lists':[['a'],['b']]",
            "'sets':[['a','b'],['c']]",
            "'sets':[['a','c'],['b']]",
            "'sets':[['" + many + "a']]",
            "'sets':[['" + many + "b']]",
            "'sums':{'a':1,'b':2}",
            "'sums':{'a':2,'b':1}",
            "'payment':{'@type':'Cash'}",
            "'payment':{'@type':'Card'}",
            "'any':1",
            "'any':'1'",
            "'any':{}",
            "'any':[]",
            "'tree':[1,2]",
            "'tree':[2,1]",
            "'tree':{'a':null}",
            "'tree':{}",
            "'inner':{}",
            "'inner':{'count':1}");

    assertThat(values.map(fields -> hash(All.class, fields))).doesNotHaveDuplicates();
  }

  @Test
  void aDateCountsToItsMillisecond() {
    record Dated(Date at) {}

    assertThat(hash(Dated.class, "'at':'2030-01-01T09:00:00.100Z'"))
        .isNotEqualTo(hash(Dated.class, "'at':'2030-01-01T09:00:00.900Z'"));
  }

  @Test
  void theShapeChangesWithWhateverWouldChangeAHash() {
    record First(int count, Set<String> tags) {}
    record Wider(Set<String> tags, Optional<Long> count) {}
    record Listed(int count, List<String> tags) {}
    record Renamed(int number, Set<String> tags) {}
    record Longer(int count, Set<String> tags, @Nullable String note) {}

    assertThat(Codec.of(Wider.class).hashShape()).isEqualTo(Codec.of(First.class).hashShape());
    assertThat(hash(Wider.class, "'count':0,'tags':[]"))
        .isEqualTo(hash(First.class, "'count':0,'tags':[]"))
        .isNotEqualTo(hash(Wider.class, "'tags':[]"));
    assertThat(
            Stream.of(First.class, Listed.class, Renamed.class, Longer.class)
                .map(type -> Codec.of(type).hashShape()))
        .doesNotHaveDuplicates();
  }

  @Test
  void theHashNeverChanges() {
    String fields =
        "'count':1,'text':'é','price':1.5,'rate':2.5,'at':'2030-01-01T09:00:00Z','day':'MONDAY',"
            + "'bytes':'AA==','lists':[['a']],'sets':[['b','a']],'sums':{'a':1},"
            + "'payment':{'@type':'Cash'},'any':[true],'tree':{'a':null},'inner':{}";

    assertThat(hash(All.class, fields)).isEqualTo(2749645440681822459L);
    assertThat(Codec.of(All.class).hashShape()).isEqualTo(1265204705);
  }
}
