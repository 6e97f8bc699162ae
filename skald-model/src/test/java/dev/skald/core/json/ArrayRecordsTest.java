package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the run on Spring Boot's Jackson needs {@link ArrayRecords} to pass. */
class ArrayRecordsTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  @JsonSubTypes(@JsonSubTypes.Type(value = Line.class, name = "line"))
  interface Figure {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Point(int x, int y) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Line(Point from, List<Point> via) implements Figure {}

  static final class Size {
    public final int width;

    @JsonCreator
    Size(@JsonProperty("width") int width) {
      this.width = width;
    }
  }

  record Route(List<Point> it) {}

  record Drawing(Figure it) {}

  record Box(@JsonFormat(shape = JsonFormat.Shape.ARRAY) Size it) {}

  private static <T> String rewrite(Class<T> type, String stored) {
    Codec<T> codec = Codec.withoutDefaults(type);
    UnknownFields.Place place = new UnknownFields().at("");
    T read = codec.fromStore(stored.replace('\'', '"').getBytes(UTF_8), place);
    return new String(codec.toStore(read, place), UTF_8).replace('"', '\'');
  }

  private static void check(Class<?> type, String around) {
    assertThat(rewrite(type, around.formatted(""))).isEqualTo(around.formatted(""));
    for (String added : List.of(",7", ",null", ",[7]")) {
      assertThatThrownBy(() -> rewrite(type, around.formatted(added)))
          .isInstanceOf(UnreadableException.class);
    }
  }

  @Test
  void aValueWithAnAddedItemWaitsForTheNewerBuild() {
    check(Route.class, "{'it':[[1,2%s],[3,4]]} ");
    check(Drawing.class, "{'it':['line',[[1,2],[[3,4],[5,6],[7,8]]%s]]} ");
    check(Box.class, "{'it':[1%s]} ");
  }
}
