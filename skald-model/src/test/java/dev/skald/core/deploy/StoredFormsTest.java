package dev.skald.core.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Reply;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Shape;
import dev.skald.core.model.Catalog;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a build's catalog makes of the values that another build stores. */
class StoredFormsTest {
  record Euros(long amount) {}

  record Fee(long amount) {}

  record Quoting() {
    record Quote() implements Command<Quoting, Fee> {
      @Override
      public Reply<Quoting, Fee> apply(Quoting state, Turn<Quoting> turn) {
        return new Reply<>(state, new Fee(25));
      }
    }
  }

  record Undoing() {
    record Quote() implements StepWithResult<Undoing, Fee> {
      @Override
      public Reply<Undoing, Fee> apply(Undoing state, Turn<Undoing> turn) {
        return new Reply<>(state, new Fee(25));
      }

      @Override
      public Undoing undo(Undoing state, Fee fee, Turn<Undoing> turn) {
        return state;
      }
    }
  }

  private static Codec<Object> feeCodec(Record state) {
    App app =
        App.named("shop")
            .object("seller", state)
            .migration(Fee.class, Euros.class, old -> new Fee(100 * old.amount));
    return new Catalog(app).objectOf(state.getClass()).handlers().iterator().next().resultCodec();
  }

  @Test
  void aResultIsNotMigratedAgainWhenItsHandlerChangesKind() {
    Codec<Object> command = feeCodec(new Quoting());
    Codec<Object> step = feeCodec(new Undoing());

    assertThat(step.fromStore(command.toStore(new Fee(25)))).isEqualTo(new Fee(25));
    assertThat(command.fromStore(step.toStore(new Fee(25)))).isEqualTo(new Fee(25));
  }

  enum Country {
    DE,
    FR,
    IT,
    NL,
    NO,
    SE
  }

  @Test
  void anEnumThatDoesNotFitLeavesItsLinesToOtherFields() {
    record Address(Country country, String zip) {}

    assertThat(Shape.of(Json.mapper().constructType(Address.class), 5))
        .containsExactlyInAnyOrder("RECORD ", "ANY /country", "TEXT /zip");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Perks(@JsonFormat(pattern = "yyyy-MM-dd") LocalDate since, Optional<Perks> former) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record MorePerks(
      @JsonFormat(pattern = "yyyy-MM-dd") LocalDate since,
      Optional<MorePerks> former,
      @Nullable String coupon) {}

  @Test
  void aFieldIsMissedEvenInARecordThatHasNoShape() {
    record Older(List<Perks> perks) {}
    record Newer(List<MorePerks> perks) {}
    Catalog older = new Catalog(App.named("shop").object("customer", new Older(List.of())));
    Catalog newer = new Catalog(App.named("shop").object("customer", new Newer(List.of())));
    Schema history =
        Schema.empty().union(older.manifest().schema()).union(newer.manifest().schema());

    assertThat(history.statesWithEveryField(older.manifest().schema())).isEmpty();
    assertThat(history.statesWithEveryField(newer.manifest().schema()))
        .containsExactly(newer.objectOf(Newer.class).everyField())
        .doesNotContain(older.objectOf(Older.class).everyField());
    Schema forced = older.manifest().schema();
    assertThat(history.restartedFrom(forced).statesWithEveryField(forced)).isEmpty();
  }

  @Test
  void anOlderFormatIsNoWayBackOnceEveryNodeHasRunTheNewer() {
    Manifest next = new Catalog(App.named("shop").object("seller", new Quoting())).manifest();
    Manifest old = new Manifest(next.format() - 1, next.parts(), next.schema());

    assertThat(old.readsAllOf(next, false)).isTrue();
    assertThat(old.readsAllOf(next, true)).isFalse();
    assertThat(next.readsAllOf(next, true)).isTrue();
  }
}
