package dev.skald.core.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Keyed;
import dev.skald.api.Named;
import dev.skald.api.ObjectType;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.model.Catalog;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which builds may follow which, by the data that those have written. */
class SchemaTest {
  record Zip(String zip) {}

  record Wallet(long balance, List<Zip> addresses) {}

  private static final Wallet WALLET = new Wallet(0, List.of());

  private static Schema of(App app) {
    return new Catalog(app).manifest().schema();
  }

  private static Schema of(Object state) {
    return of(
        state instanceof ObjectType<?> type
            ? App.named("shop").object(type)
            : App.named("shop").object("wallet", state));
  }

  /** Why the last build may not follow the others. */
  private static String refusal(Object... builds) {
    Schema history = Schema.empty();
    for (int i = 0; i < builds.length - 1; i++) {
      history = history.union(of(builds[i]));
    }
    return String.join(" ", history.unreadableBy(of(builds[builds.length - 1])));
  }

  @Test
  void aNestedRenameIsRefusedButAnAdditionAndItsRollbackAreNot() {
    record Postcode(String postcode) {}
    record Aliased(@JsonAlias("zip") String postcode) {}
    record Street(String zip, Optional<String> street) {}
    record Renamed(long balance, List<Postcode> addresses) {}
    record WithAlias(long balance, List<Aliased> addresses) {}
    record Added(long balance, List<Street> addresses) {}
    Added added = new Added(0, List.of());

    assertThat(refusal(WALLET, new Renamed(0, List.of()))).contains("/addresses/*/zip");
    assertThat(refusal(WALLET, new WithAlias(0, List.of()))).isEmpty();
    assertThat(refusal(WALLET, added)).isEmpty();
    assertThat(refusal(WALLET, added, WALLET)).isEmpty();
  }

  record Book() {
    static final Keyed<Zip> ADDRESSES = new Keyed<>("addresses", Zip.class);
  }

  record NextBook() {
    record Address(String postcode) {}

    static final Keyed<Address> ADDRESSES = new Keyed<>("addresses", Address.class);
  }

  @Test
  void aRenameInACollectionsValueIsRefused() {
    assertThat(refusal(new Book(), new NextBook())).contains("zip");
  }

  record NextTill() {
    record Deposit(long amount) implements Event<NextTill> {
      @Override
      public NextTill apply(NextTill till, Turn<NextTill> turn) {
        return till;
      }
    }
  }

  @Test
  void aRenameInAMessageNeedsAMigrationThatReadsTheOldForm() {
    Schema history = Schema.empty().union(of(new Till()));
    App next = App.named("shop").object("wallet", new NextTill());
    App right =
        next.migration(NextTill.Deposit.class, Pay.class, old -> new NextTill.Deposit(old.cents));
    App wrong = next.migration(NextTill.Deposit.class, Zip.class, old -> new NextTill.Deposit(0));

    assertThat(history.unreadableBy(of(next)))
        .containsExactly(
            "It changes the message of handler wallet.deposit at /cents without a migration.");
    assertThat(history.unreadableBy(of(right))).isEmpty();
    assertThat(history.unreadableBy(of(wrong))).hasSize(1);
    assertThat(refusal(new Till(), new Drawer())).isEmpty();
  }

  @Test
  void aBuildOnTheLastReleaseMayFollowThoughItTellsNoShapes() {
    Schema fromFormat2 = Schema.empty();
    fromFormat2.states().put("wallet", of(WALLET).states().get("wallet"));

    assertThat(fromFormat2.union(of(WALLET)).unreadableBy(fromFormat2)).isEmpty();
  }

  record Scales() {
    record Weigh() implements Command<Scales, Pay> {
      @Override
      public Reply<Scales, Pay> apply(Scales scales, Turn<Scales> turn) {
        return new Reply<>(scales, new Pay(1));
      }
    }
  }

  /** All that release 0.2.0 recorded of a build with that state. */
  private static Schema inFormat2(Object state) {
    Schema history = Schema.empty();
    history.states().put("wallet", of(state).states().get("wallet"));
    return history;
  }

  @Test
  @ExpectedToFail("Release 0.2.0 recorded only the names of a state's own fields")
  void aNestedRenameIsRefusedInTheFirstBuildAfterTheLastRelease() {
    record Postcode(String postcode) {}
    record Renamed(long balance, List<Postcode> addresses) {}

    assertThat(inFormat2(WALLET).unreadableBy(of(new Renamed(0, List.of())))).isNotEmpty();
  }

  @Test
  @ExpectedToFail("Release 0.2.0 recorded only the names of a state's own fields")
  void aStateLacksANestedFieldThatOnlyABuildOnTheLastReleaseHad() {
    record Street(String zip, Optional<String> street) {}
    record Added(long balance, List<Street> addresses) {}
    Schema history = inFormat2(new Added(0, List.of())).union(of(WALLET));

    assertThat(history.statesWithEveryField(of(WALLET))).isEmpty();
  }

  record Balance() {
    record Grams(long grams) {}

    record Weigh() implements Command<Balance, Grams> {
      @Override
      public Reply<Balance, Grams> apply(Balance balance, Turn<Balance> turn) {
        return turn.reply(balance, new Grams(1000));
      }
    }
  }

  record NextBalance() {
    record Kilos(long kilos) {}

    record Weigh() implements Command<NextBalance, Kilos> {
      @Override
      public Reply<NextBalance, Kilos> apply(NextBalance balance, Turn<NextBalance> turn) {
        return turn.reply(balance, new Kilos(1));
      }
    }
  }

  @Test
  @ExpectedToFail("Release 0.2.0 recorded nothing of commands' results")
  void aRenameInACommandsResultIsNoticedInTheFirstBuildAfterTheLastRelease() {
    Schema running = inFormat2(new Balance());

    assertThat(running.commandsUnreadableBy(of(new NextBalance()), running)).isNotEmpty();
  }

  record Pay(long cents) {}

  private static <I> Schema withInput(Class<I> input, int version) {
    return of(
        App.named("shop")
            .saga(
                Saga.of(
                    "buy",
                    version,
                    input,
                    plan -> plan.awaitSignal("paid", Pay.class, Duration.ofMinutes(1)))));
  }

  @Test
  void anInputMayGainAFieldButNotChangeATypeOrLoseAConstantWithinOnePlan() {
    record Order(long cents, Two status) {}
    record Longer(long cents, Two status, String note) {}
    record Retyped(String cents, One status) {}
    Schema history = Schema.empty().union(withInput(Order.class, 1));

    assertThat(history.unreadableBy(withInput(Longer.class, 1))).isEmpty();
    assertThat(history.union(withInput(Longer.class, 1)).unreadableBy(withInput(Order.class, 1)))
        .isEmpty();
    assertThat(history.unreadableBy(withInput(Retyped.class, 1)))
        .singleElement()
        .asString()
        .contains("the input of plan 1 of buy", "/cents, /status/PAID");
    assertThat(history.unreadableBy(withInput(Retyped.class, 2))).isEmpty();
  }

  @Test
  void aFieldsTypeMayOnlyWiden() {
    record Decimal(BigDecimal balance, List<Zip> addresses) {}
    record Single(long balance, Zip addresses) {}
    Decimal decimal = new Decimal(BigDecimal.ZERO, List.of());

    assertThat(refusal(WALLET, decimal)).isEmpty();
    assertThat(refusal(WALLET, decimal, WALLET)).contains("at /balance without");
    assertThat(refusal(WALLET, new Single(0, new Zip("")))).contains("at /addresses without");
  }

  enum Two {
    OPEN,
    PAID
  }

  enum One {
    OPEN
  }

  @Test
  void aConstantMayGoOnlyInARollback() {
    record Before(One status) {}
    record After(Two status) {}

    assertThat(refusal(new After(Two.OPEN), new Before(One.OPEN))).contains("/status/PAID");
    assertThat(refusal(new Before(One.OPEN), new After(Two.OPEN), new Before(One.OPEN))).isEmpty();
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tree {}

  record Branch(List<Tree> children) implements Tree {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface OtherTree {}

  record Fork(List<OtherTree> children) implements OtherTree {}

  @Test
  void aRenamedTagIsRefusedInATypeThatContainsItself() {
    record Before(Optional<Tree> root) {}
    record After(Optional<OtherTree> root) {}
    Before before = new Before(Optional.empty());

    assertThat(refusal(before, before)).isEmpty();
    assertThat(refusal(before, new After(Optional.empty()))).contains("/root/Branch");
  }

  @Test
  void aMigrationsOldTypeMustHaveAllThatIsStored() {
    record Partial(long balance) {}
    ObjectType<Zip> type = ObjectType.of("wallet", new Zip(""));
    ObjectType<Zip> wrong = type.withMigration(new Partial(0), old -> new Zip(""));
    ObjectType<Zip> right = type.withMigration(WALLET, old -> new Zip(""));
    Schema fromFormat2 = Schema.empty();
    fromFormat2.states().put("wallet", of(WALLET).states().get("wallet"));

    assertThat(refusal(WALLET, wrong)).contains("migration 1 of wallet", "/addresses");
    assertThat(refusal(WALLET, right)).isEmpty();
    assertThat(refusal(WALLET, right, wrong)).contains("/addresses");
    assertThat(refusal(right, wrong)).as("the old form was never stored").isEmpty();
    assertThat(fromFormat2.unreadableBy(of(wrong))).hasSize(1);
    assertThat(fromFormat2.unreadableBy(of(right))).isEmpty();
  }

  record Till() {
    record Deposit(long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return till;
      }
    }
  }

  record Drawer() {
    @Named("deposit")
    record PayIn(long cents) implements Event<Drawer> {
      @Override
      public Drawer apply(Drawer drawer, Turn<Drawer> turn) {
        return drawer;
      }
    }
  }

  @Named("zip")
  record Code(String zip) {}

  @Test
  void aMigratedRecordMayBeRenamedIfItKeepsItsStoredName() {
    Schema before =
        of(
            App.named("shop")
                .object("till", new Till())
                .migration(Till.Deposit.class, Long.class, Till.Deposit::new)
                .migration(Zip.class, String.class, Zip::new));
    App renamed = App.named("shop").object("till", new Drawer());
    Schema after =
        of(
            renamed
                .migration(Drawer.PayIn.class, Long.class, Drawer.PayIn::new)
                .migration(Code.class, String.class, Code::new));
    Schema history = Schema.empty().union(before);

    assertThat(history.unreadableBy(after)).isEmpty();
    assertThat(history.union(after).unreadableBy(before)).isEmpty();
    assertThat(history.unreadableBy(of(renamed))).hasSize(2);
  }
}
