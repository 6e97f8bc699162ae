package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

class OwnItemsTest {
  @JsonDeserialize(using = CityReader.class)
  record City(String name) {}

  static final class CityReader extends ValueDeserializer<City> {
    @Override
    public City deserialize(JsonParser parser, DeserializationContext context) {
      return new City(context.readTree(parser).path("name").asString());
    }
  }

  static final class Tour extends ArrayList<City> {
    private static final long serialVersionUID = 1;
  }

  record Trip(Tour tour) {}

  private static void check(TypeReference<?> type, String around) {
    ClientJson<Object> codec = ClientJson.of(Json.mapper().constructType(type.getType()));
    byte[] json = around.formatted("{\"name\":\"Wien\"}").getBytes(UTF_8);

    assertThat(codec.write(codec.read(json))).isEqualTo(json);
    assertThatThrownBy(() -> codec.read(around.formatted("null").getBytes(UTF_8)))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining("null");
  }

  @Test
  void anyContainerMayHoldATypeWithItsOwnDeserializer() {
    check(new TypeReference<List<City>>() {}, "[%s]");
    check(new TypeReference<Set<City>>() {}, "[%s]");
    check(new TypeReference<City[]>() {}, "[%s]");
    check(new TypeReference<Tour>() {}, "[%s]");
    check(new TypeReference<Trip>() {}, "{\"tour\":[%s]}");
    check(new TypeReference<Map<String, City>>() {}, "{\"a\":%s}");
    check(new TypeReference<Map<String, List<City[]>>>() {}, "{\"a\":[[%s]]}");
    check(new TypeReference<Optional<List<City>>>() {}, "[%s]");
    check(new TypeReference<List<Optional<List<City>>>>() {}, "[null,[%s]]");
  }
}
