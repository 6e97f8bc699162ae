package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ServiceJsonTest {
  private static final ZonedDateTime PARIS =
      ZonedDateTime.parse("2030-01-31T09:00+01:00[Europe/Paris]");

  private static String body(Object value) {
    return new String(Json.writeForService(value), UTF_8).replace('"', '\'');
  }

  @Test
  void timesFollowRfc3339() {
    record Times(ZonedDateTime zoned, OffsetDateTime offset, OffsetTime time) {}
    OffsetDateTime offset = PARIS.toOffsetDateTime();

    assertThat(body(new Times(PARIS, offset, offset.toOffsetTime())))
        .isEqualTo(
            "{'zoned':'2030-01-31T09:00:00+01:00','offset':'2030-01-31T09:00:00+01:00','time':'09:00:00+01:00'}");
    assertThat(body(Map.of(PARIS, PARIS)))
        .isEqualTo("{'2030-01-31T09:00:00+01:00':'2030-01-31T09:00:00+01:00'}");
  }

  @Test
  void unlessTheyStateAnotherForm() {
    record Times(@JsonFormat(pattern = "HH.mm") OffsetTime time) {}

    assertThat(body(new Times(PARIS.toOffsetDateTime().toOffsetTime())))
        .isEqualTo("{'time':'09.00'}");
  }

  @Test
  void clientsStillSeeTheZone() {
    assertThat(Json.writeAnswer(PARIS)).asString(UTF_8).contains("[Europe/Paris]");
  }

  @Test
  void aSetWithNoOrderOfItsOwnIsSorted() {
    record Tags(Set<String> unordered, Collection<String> hidden, Set<String> ordered) {}
    // These two have one hash code, so a HashSet has them in the order in which they were added.
    List<String> items = List.of("BB", "Aa");
    Set<String> unordered = new HashSet<>(items);

    assertThat(body(new Tags(unordered, unordered, new LinkedHashSet<>(items))))
        .isEqualTo("{'unordered':['Aa','BB'],'hidden':['Aa','BB'],'ordered':['BB','Aa']}");
    assertThat(body(unordered)).isEqualTo("['Aa','BB']");
    assertThat(body(Map.of("tags", unordered))).isEqualTo("{'tags':['Aa','BB']}");
  }
}
