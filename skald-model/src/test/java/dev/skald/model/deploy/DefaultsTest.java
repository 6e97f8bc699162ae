package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.model.catalog.Catalog;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A stored value gets the same for a field that it lacks under every build that is accepted. */
class DefaultsTest {
  record Plain(long balance) {}

  record Bonus(long balance, long bonus) {}

  record Pinned(long balance, @Added("100") long bonus) {}

  record Raised(long balance, @Added("200") long bonus) {}

  private static Manifest of(Object build) {
    App app = App.named("bank");
    return new Catalog(
            switch (build) {
              case App whole -> whole;
              case ObjectType<?> type -> app.object(type);
              default -> app.object("wallet", build);
            })
        .manifest();
  }

  /** Why the last build may not follow the others. */
  private static String refusal(Object... builds) {
    Schema history = Schema.empty();
    for (int i = 0; i < builds.length - 1; i++) {
      history = history.union(of(builds[i]).schema());
    }
    Manifest next = of(builds[builds.length - 1]);
    List<String> reasons = new ArrayList<>(history.unreadableBy(next.schema()));
    reasons.addAll(of(builds[builds.length - 2]).defaultsChangedIn(next, history));
    return String.join(" ", reasons);
  }

  @Test
  void anInitialValueMayChangeOnlyIfNoStoredStateTakesIt() {
    Plain first = new Plain(0);
    Bonus offer = new Bonus(0, 100);

    assertThat(refusal(first, offer, new Bonus(0, 0))).contains("at /bonus", "@Added");
    assertThat(refusal(first, new Bonus(0, 0), offer)).contains("at /bonus");
    assertThat(refusal(first, offer, new Bonus(5, 100))).isEmpty();
    assertThat(refusal(offer, new Bonus(0, 0))).isEmpty();
    assertThat(refusal(first, offer, first)).isEmpty();
  }

  @Test
  void addedKeepsItWhileTheInitialStateChanges() {
    Plain first = new Plain(0);
    Bonus offer = new Bonus(0, 100);

    assertThat(refusal(first, offer, new Pinned(0, 0))).isEmpty();
    assertThat(refusal(first, offer, new Pinned(0, 0), offer)).as("a rollback").isEmpty();
    assertThat(refusal(first, offer, new Raised(0, 100))).contains("at /bonus");
    assertThat(refusal(first, new Pinned(0, 0), new Bonus(0, 0))).contains("drops an @Added");
  }

  @Test
  void aMigrationsOldStateKeepsItToo() {
    ObjectType<Plain> type = ObjectType.of("wallet", new Plain(0));
    Bonus offer = new Bonus(0, 100);

    assertThat(refusal(new Plain(0), offer, type.withMigration(offer, old -> new Plain(1))))
        .isEmpty();
    assertThat(
            refusal(new Plain(0), offer, type.withMigration(new Bonus(0, 0), old -> new Plain(1))))
        .contains("at /bonus");
  }

  private static <I> App taking(Class<I> input) {
    return App.named("bank")
        .saga(
            Saga.of(
                "buy", input, plan -> plan.awaitSignal("paid", Long.class, Duration.ofDays(1))));
  }

  @Test
  void soDoesStoredWork() {
    record Cents(long cents) {}
    App first = taking(Plain.class);
    App added = taking(Pinned.class);
    App migrated = taking(Cents.class);

    assertThat(refusal(first, added, taking(Raised.class))).contains("at /bonus");
    assertThat(refusal(first, added, taking(Bonus.class))).contains("drops an @Added");
    assertThat(refusal(first, added, migrated.migration(Cents.class, Bonus.class, old -> null)))
        .contains("drops an @Added");
    assertThat(refusal(first, added, migrated.migration(Cents.class, Pinned.class, old -> null)))
        .isEmpty();
  }

  @Test
  void soDoesARecordInAList() {
    record First(List<Plain> lines) {}
    record Second(List<Pinned> lines) {}
    record Third(List<Raised> lines) {}

    assertThat(refusal(new First(List.of()), new Second(List.of()), new Third(List.of())))
        .contains("at /lines/*/bonus");
  }

  @Test
  void aDefaultMayWidenAndItsRecordMayGainAField() {
    record Wide(long balance, Optional<BigDecimal> bonus) {}
    record Terms(long balance, Plain terms) {}
    record MoreTerms(long balance, Bonus terms) {}
    Plain first = new Plain(0);
    Terms terms = new Terms(0, new Plain(7));

    assertThat(refusal(first, new Bonus(0, 100), new Wide(0, Optional.of(new BigDecimal("100.0")))))
        .isEmpty();
    assertThat(refusal(first, terms, new MoreTerms(0, new Bonus(7, 1)))).isEmpty();
    assertThat(refusal(first, terms, new MoreTerms(0, new Bonus(8, 1)))).contains("at /terms");
  }

  @Test
  void aSetMayBecomeAListOfItsMembersWhoseOrderThenCounts() {
    record AsSet(long balance, @Added("[\"sms\",\"email\"]") Set<String> channels) {}
    record AsList(long balance, @Added("[\"sms\",\"email\"]") List<String> channels) {}
    record Initial(long balance, List<String> channels) {}
    record InitialSet(long balance, Set<String> channels) {}
    Plain first = new Plain(0);
    InitialSet set = new InitialSet(0, Set.of("sms", "email"));
    Initial list = new Initial(0, List.of("sms", "email"));

    assertThat(refusal(first, new AsSet(0, Set.of()), new AsList(0, List.of()))).isEmpty();
    assertThat(refusal(first, set, list)).isEmpty();
    assertThat(refusal(first, set, new Initial(0, List.of("sms", "post"))))
        .contains("at /channels");
    assertThat(refusal(first, list, new Initial(0, List.of("email", "sms"))))
        .contains("at /channels");
  }

  @Test
  void aListKeepsItsOrderWhileASetInItWidens() {
    record Sets(long balance, List<Set<String>> rounds) {}
    record Lists(long balance, List<List<String>> rounds) {}
    Plain first = new Plain(0);
    Sets sets = new Sets(0, List.of(Set.of("a", "b"), Set.of("c")));

    assertThat(refusal(first, sets, new Lists(0, List.of(List.of("b", "a"), List.of("c")))))
        .isEmpty();
    assertThat(refusal(first, sets, new Lists(0, List.of(List.of("c"), List.of("b", "a")))))
        .contains("at /rounds");
  }

  @Test
  void nodesWhoseInitialStatesDifferRunOneBuild() {
    record Tags(Set<String> tags) {}

    assertThat(of(new Plain(1)).identity()).isEqualTo(of(new Plain(2)).identity());
    assertThat(of(new Tags(new LinkedHashSet<>(List.of("a", "b")))))
        .isEqualTo(of(new Tags(new LinkedHashSet<>(List.of("b", "a")))));
  }

  @Test
  void aZeroMayNotBecomeNone() {
    record Maybe(long balance, Optional<Long> bonus) {}
    record Boxed(long balance, @Nullable Long bonus) {}
    Plain first = new Plain(0);
    Bonus zero = new Bonus(0, 0);
    Maybe none = new Maybe(0, Optional.empty());
    Maybe some = new Maybe(0, Optional.of(0L));

    assertThat(refusal(first, zero, none)).contains("at /bonus");
    assertThat(refusal(first, zero, new Boxed(0, null))).contains("at /bonus");
    assertThat(refusal(first, none, some)).contains("at /bonus");
    assertThat(refusal(first, zero, some)).isEmpty();
    assertThat(refusal(zero, none)).isEmpty();
  }

  @Test
  void norMayOneThatTheFieldsTypeImplies() {
    record Maybe(long balance, Optional<Long> bonus) {}
    record Decimal(long balance, BigDecimal bonus) {}
    record KeptDecimal(long balance, @Added("0") BigDecimal bonus) {}
    record Boxed(long balance, Long bonus) {}
    record Tags(long balance, List<String> tags) {}
    record MaybeTags(long balance, Optional<List<String>> tags) {}
    record First(List<Plain> lines) {}
    record Second(List<Tags> lines) {}
    record Third(List<MaybeTags> lines) {}
    App first = taking(Plain.class);
    App zero = taking(Bonus.class);

    assertThat(refusal(first, zero, taking(Maybe.class))).contains("at /bonus");
    assertThat(refusal(first, zero, taking(Decimal.class))).contains("at /bonus");
    assertThat(refusal(first, zero, taking(KeptDecimal.class))).isEmpty();
    assertThat(refusal(first, taking(Boxed.class), taking(Maybe.class))).isEmpty();
    assertThat(refusal(zero, taking(Maybe.class))).isEmpty();
    assertThat(refusal(new First(List.of()), new Second(List.of()), new Third(List.of())))
        .contains("at /lines/*/tags");
  }

  @Test
  void norOneInsideADefault() {
    record Maybe(long balance, Optional<Long> bonus) {}
    record Terms(long balance, @Added("{}") Bonus terms) {}
    record MaybeTerms(long balance, @Added("{}") Maybe terms) {}

    assertThat(refusal(taking(Plain.class), taking(Terms.class), taking(MaybeTerms.class)))
        .contains("at /terms");
  }
}
