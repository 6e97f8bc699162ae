package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.OwnItemsTest.City;
import java.time.DayOfWeek;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import tools.jackson.core.type.TypeReference;

class OptionalItemsTest {
  record Readings(List<Optional<Long>> values, Map<String, Optional<String>> notes) {}

  record Rows(List<Optional<List<Long>>> rows) {}

  record Others(
      String[] names,
      Double[] sizes,
      char[] letters,
      EnumSet<DayOfWeek> days,
      EnumMap<DayOfWeek, Long> hours,
      SortedMap<String, List<String>> tags,
      List<byte[]> blobs,
      List<Object> any) {}

  private static <T> T read(TypeReference<T> type, String json) {
    ClientJson<T> codec = ClientJson.of(Json.mapper().constructType(type.getType()));
    return codec.read(json.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void aNullItemIsAnEmptyOptional() {
    Readings readings = read(new TypeReference<>() {}, "{'values':[1,null],'notes':{'a':null}}");

    assertThat(readings.values()).containsExactly(Optional.of(1L), Optional.empty());
    assertThat(readings.notes()).isEqualTo(Map.of("a", Optional.empty()));
    assertThat(read(new TypeReference<Optional<Long>[]>() {}, "[null]"))
        .containsExactly(Optional.empty());
    assertThat(read(new TypeReference<List<Optional<City>>>() {}, "[null,{'name':'Wien'}]"))
        .containsExactly(Optional.empty(), Optional.of(new City("Wien")));
  }

  @Test
  void otherContainersKeepTheirItems() {
    String json =
        "{'names':['a'],'sizes':[1.5],'letters':'ab','days':['MONDAY'],'hours':{'MONDAY':8},"
            + "'tags':{'a':['b']},'blobs':['AQ=='],'any':[{'a':[null]}]}";
    Others others = read(new TypeReference<>() {}, json);
    ClientJson<Others> codec = ClientJson.of(Json.mapper().constructType(Others.class));

    assertThat(new String(codec.write(others), UTF_8)).isEqualTo(json.replace('\'', '"'));
  }

  @Test
  void aListInsideAnOptionalItemStillRefusesNulls() {
    assertThatThrownBy(() -> read(new TypeReference<Rows>() {}, "{'rows':[[1,null]]}"))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining("must not be null");
  }
}
