package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.Added;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/** States that release 0.2.0 stored without their nulls must still take writes. */
class OmittedNullsTest {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Profile(int visits, @Nullable JsonNode extra) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Seat(int row, @Nullable String reservedForCustomer, @Nullable String reasonForBlocking) {}

  record Hall(List<Seat> seats) {}

  @Test
  void aNullThatReadsDifferentlyWhenWrittenOutIsStored() {
    Codec<Profile> codec = Codec.withoutDefaults(Profile.class);
    Profile stored = codec.fromStore("{\"visits\":1}".getBytes(UTF_8));

    assertThatCode(() -> codec.toStore(new Profile(2, stored.extra()))).doesNotThrowAnyException();
  }

  @Test
  void aSparseStateThatWasWithinTheLimitStaysWithinIt() {
    Hall hall = new Hall(Collections.nCopies(30_000, new Seat(1, null, null)));

    assertThat(Codec.withoutDefaults(Hall.class).toStore(hall).length).isLessThan(Json.MAX_BYTES);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Tags {
    private @Nullable List<String> tags;

    public @Nullable List<String> getTags() {
      return tags;
    }

    public void setTags(List<String> tags) {
      this.tags = List.copyOf(tags);
    }
  }

  @Test
  void aSetterIsNotGivenANullThatItsClassOmits() {
    Codec<Tags> codec = Codec.withDefaults(new Tags());

    assertThat(codec.fromStore(codec.toStore(new Tags())).getTags()).isNull();
  }

  @Test
  void nullsThatCannotBeWrittenOutAreOmittedWhereverTheyAre() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Odd(JsonNode tree, String text, Object number) {}

    for (Odd odd : List.of(new Odd(null, null, 5L), new Odd(NullNode.instance, null, null))) {
      for (Codec<Object> codec :
          List.of(
              Codec.<Object>withDefaults(new Odd(null, null, null)),
              Codec.ofCommandResult(Mappers.STORE.constructType(Odd.class)))) {
        assertThat(codec.fromStore(codec.toStore(odd))).isEqualTo(odd);
      }
    }
  }

  @Test
  void soIsAnythingThatWouldPassTheLimit() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Place(long priceOverrideInCents, String reservedForCustomer, Optional<String> note) {}
    record Plan(Map<Integer, Place> places) {}
    Place free = new Place(0, null, Optional.empty());
    Plan plan =
        new Plan(IntStream.range(0, 20_000).boxed().collect(Collectors.toMap(i -> i, i -> free)));
    Codec<Plan> codec = Codec.withDefaults(new Plan(Map.of()));

    byte[] stored = Codec.withEveryField(codec.toStore(plan));

    assertThat(stored.length).isLessThan(Json.MAX_BYTES);
    assertThat(codec.fromStore(stored)).isEqualTo(plan);
  }

  @Test
  void aCommandsResultHasTheLimitOfAStep() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Line(long discountInCents) {}
    record Quote(List<Line> lines) {}
    Codec<Object> codec = Codec.ofCommandResult(Mappers.STORE.constructType(Quote.class));
    Quote quote = new Quote(Collections.nCopies(5000, new Line(0)));

    assertThat(codec.toStore(quote).length).isLessThan(Json.MAX_STEP_RESULT);
    assertThat(codec.fromStore(codec.toStore(quote))).isEqualTo(quote);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Venue(List<Seat> seats, @Nullable String coupon) {}

  private static final Venue SPENT = new Venue(List.of(new Seat(1, null, null)), null);

  @Test
  void aNullOutlastsAChangeOfTheInitialState() {
    byte[] stored = Codec.withDefaults(SPENT).toStore(SPENT);

    assertThat(new String(stored, UTF_8)).isEqualTo("{\"seats\":[{\"row\":1}],\"coupon\":null} ");
    assertThat(
            Codec.withDefaults(new Venue(List.of(new Seat(1, "a", "b")), "NEW")).fromStore(stored))
        .isEqualTo(SPENT);
  }

  @Test
  void fieldsAreAddedBesideOmittedOnesAndOutlastARollback() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Priced(
        int row,
        @Nullable String reservedForCustomer,
        @Nullable String reasonForBlocking,
        @Added("\"EUR\"") String currency,
        List<String> tags) {}
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Newer(List<Priced> seats, @Nullable String coupon, @Nullable String tier) {}
    Codec<Venue> older = Codec.withDefaults(SPENT);
    Codec<Newer> newer = Codec.withDefaults(new Newer(List.of(), null, "basic"));
    Newer changed = new Newer(List.of(new Priced(1, null, null, null, null)), null, null);
    UnknownFields.Place place = new UnknownFields().at("state");

    assertThat(newer.fromStore(older.toStore(SPENT)))
        .isEqualTo(new Newer(List.of(new Priced(1, null, null, "EUR", List.of())), null, "basic"));
    assertThat(
            newer.fromStore(older.toStore(older.fromStore(newer.toStore(changed), place), place)))
        .isEqualTo(changed);
  }

  @Test
  void anOlderBuildDoesNotReviveWhatASparseStateOmitted() {
    record Older(int visits) {}
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Newer(int visits, @Nullable JsonNode extra, @Nullable String coupon) {}
    Codec<Older> older = Codec.withDefaults(new Older(0));
    Codec<Newer> newer = Codec.withDefaults(new Newer(0, null, "WELCOME"));
    Newer spent = new Newer(1, null, null);
    UnknownFields.Place place = new UnknownFields().at("state");

    assertThat(newer.fromStore(older.toStore(older.fromStore(newer.toStore(spent), place), place)))
        .isEqualTo(spent);
  }
}
