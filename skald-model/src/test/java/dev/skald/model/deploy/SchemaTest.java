package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Keyed;
import dev.skald.api.Named;
import dev.skald.api.ObjectType;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.api.Unknown;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.value.ValueTypes;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.type.TypeFactory;

/** Which builds may follow which, by the data that those have written. */
class SchemaTest {
  record Zip(String zip) {}

  record Wallet(long balance, List<Zip> addresses) {}

  private static final Wallet WALLET = new Wallet(0, List.of());

  private static Schema of(App app) {
    return new Catalog(app).manifest().schema();
  }

  private static Schema of(Object state) {
    if (state instanceof Schema schema) {
      return schema;
    }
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
  void aNestedRenameIsRefusedButAnAdditionIsNot() {
    record Postcode(String postcode) {}
    record Aliased(@JsonAlias("zip") String postcode) {}
    record SameName(@JsonProperty("zip") String postcode) {}
    record Street(String zip, Optional<String> street) {}

    assertThat(refusal(WALLET, Listing.of(Postcode.class))).contains("/addresses/*/zip");
    assertThat(refusal(WALLET, Listing.of(Aliased.class))).contains("/addresses/*/zip");
    assertThat(refusal(WALLET, Listing.of(SameName.class))).isEmpty();
    assertThat(refusal(WALLET, Listing.of(Street.class))).isEmpty();
  }

  /** A state like {@link Wallet}, with any type of item. */
  private record Listing<T>(long balance, List<T> addresses) {
    static Schema of(Class<?> item) {
      return stateOf(Json.mapper().getTypeFactory().constructParametricType(Listing.class, item));
    }
  }

  private record Holder<T>(T field) {
    static Schema of(TypeReference<?> field) {
      TypeFactory types = Json.mapper().getTypeFactory();
      return stateOf(types.constructParametricType(Holder.class, types.constructType(field)));
    }
  }

  private static Schema stateOf(JavaType type) {
    Schema schema = Schema.empty();
    ValueCodec codec = new ValueCodec(ValueTypes.PLAIN, type, Role.STATE, null, List.of());
    schema.add(Schema.stateOf("wallet"), Schema.Use.STATE, Codec.of(codec));
    return schema;
  }

  @Test
  void aRollbackPastAFieldIsRefusedOnlyWhereItWouldWait() {
    record Street(String zip, Optional<String> street) {}
    record Open(String zip, Unknown rest) {}
    record Longer(long balance, List<Zip> addresses, long points) {}

    assertThat(refusal(WALLET, Listing.of(Street.class), WALLET))
        .contains("/addresses/*/street", "would wait");
    assertThat(refusal(WALLET, Listing.of(Street.class), Listing.of(Open.class))).isEmpty();
    assertThat(refusal(WALLET, new Longer(0, List.of(), 0), WALLET)).isEmpty();
  }

  private static Schema inputOf(Class<?> container, Class<?> line) {
    JavaType type = Json.mapper().getTypeFactory().constructParametricType(container, line);
    Schema schema = Schema.empty();
    ValueCodec codec = new ValueCodec(ValueTypes.PLAIN, type, Role.MESSAGE, null, List.of());
    schema.add("the input", Schema.Use.MESSAGE, Codec.of(codec));
    return schema;
  }

  @Test
  void aMessageMayLoseAFieldOnlyWhereAnUnknownPassesOverIt() {
    record Street(String zip, Optional<String> street) {}
    record Open(String zip, Unknown rest) {}
    record Cart<T>(List<T> all, Set<List<T>> deep, Map<T, T> map, Set<T> set) {}
    Schema written = inputOf(Cart.class, Street.class);

    assertThat(refusal(written, inputOf(Cart.class, Zip.class)))
        .contains("/all/*/street", "would wait");
    record Counts<T>(Map<T, Long> map) {}
    assertThat(refusal(inputOf(Counts.class, Street.class), inputOf(Counts.class, Zip.class)))
        .contains("/map/(key)/street");
    assertThat(refusal(written, inputOf(Cart.class, Open.class))).isEmpty();
    assertThat(refusal(inputOf(Cart.class, Zip.class), written)).isEmpty();
    assertThat(refusal(inputOf(Set.class, Street.class), inputOf(List.class, Zip.class)))
        .contains("/*/street");
  }

  @Test
  void butABuildMayGoBackPastAnOptionalField() {
    record Street(String zip, Optional<String> street) {}
    Schema former = inputOf(Set.class, Zip.class);
    Schema next = inputOf(Set.class, Street.class);

    assertThat(Schema.empty().union(former).union(next).unreadableBy(former)).isEmpty();
    assertThat(next.unreadableBy(former)).as("its nodes are outdated meanwhile").hasSize(1);

    record Floor(String zip, int floor) {}
    assertThat(
            Schema.empty()
                .union(former)
                .union(inputOf(Set.class, Floor.class))
                .unreadableBy(former))
        .singleElement()
        .asString()
        .contains("/*/floor");
  }

  @Test
  void butNotPastAListOrAFieldWhoseNullIsNotItsAbsence() {
    record Tagged(String zip, List<String> tags) {}
    record Waivable(String zip, @Added("5") Optional<Long> fee) {}
    Schema former = inputOf(Set.class, Zip.class);

    for (Class<?> next : List.of(Tagged.class, Waivable.class)) {
      assertThat(Schema.empty().union(former).union(inputOf(Set.class, next)).unreadableBy(former))
          .hasSize(1);
    }
  }

  @Test
  void suchAFieldMayStayButNotBeAdded() {
    record Waivable(String zip, @Added("5") Optional<Long> fee) {}
    record Noted(String zip, @Added("5") Optional<Long> fee, Optional<String> note) {}
    Schema former = inputOf(Set.class, Zip.class);
    Schema next = inputOf(Set.class, Waivable.class);

    assertThat(former.unreadableBy(next))
        .singleElement()
        .asString()
        .contains("/fee", "Drop the @Added");
    assertThat(
            Schema.empty().union(former).union(next).unreadableBy(inputOf(Set.class, Noted.class)))
        .isEmpty();
  }

  @Test
  void aRenameIsRefusedEvenIfItTakesSeveralDeploys() {
    record Both(long balance, List<Zip> addresses, long cents) {}
    record Renamed(long cents, List<Zip> addresses) {}

    assertThat(refusal(WALLET, new Both(0, List.of(), 0), new Renamed(0, List.of())))
        .contains("at /balance without");
  }

  @Test
  void anItemsAddedFieldNeedsAValue() {
    record Floor(String zip, int floor) {}
    record Ground(String zip, @Added("0") int floor) {}

    assertThat(refusal(WALLET, Listing.of(Floor.class))).contains("/addresses/*/floor", "@Added");
    assertThat(refusal(WALLET, Listing.of(Ground.class))).isEmpty();
  }

  sealed interface Home {}

  record Flat(String zip) implements Home {}

  record Boat(String name) implements Home {}

  sealed interface NextHome {}

  @JsonTypeName("Flat")
  record NextFlat(String zip, int floor) implements NextHome {}

  @JsonTypeName("Boat")
  record NextBoat(String name, int floor) implements NextHome {}

  @Test
  void soDoesAnyWhereTheInitialStateHasNoSuchRecord() {
    record Floor(String zip, int floor) {}
    record Before(
        Zip set, Optional<Zip> some, Optional<Zip> none, Map<String, Zip> map, Home home) {}
    record After(
        Floor set,
        Optional<Floor> some,
        Optional<Floor> none,
        Map<String, Floor> map,
        NextHome home) {}
    Floor floor = new Floor("", 1);
    After after =
        new After(
            floor, Optional.of(floor), Optional.empty(), Map.of("a", floor), new NextFlat("", 1));

    assertThat(refusal(new Before(null, Optional.empty(), Optional.empty(), Map.of(), null), after))
        .contains("at /home/Boat/floor, /map/*/floor that");
    assertThat(refusal(Holder.of(new TypeReference<Zip>() {}), new Unset(null)))
        .contains("/field/floor");
  }

  record Unset(NextFlat field) {}

  @Test
  void neitherAnAnnotationNorRecursionHidesARename() {
    record Dated(@JsonFormat(pattern = "dd.MM.uuuu") LocalDate day, List<Dated> earlier) {}
    record Renamed(@JsonFormat(pattern = "dd.MM.uuuu") LocalDate date, List<Dated> earlier) {}
    record Deeper(LocalDate day, List<Renamed> earlier) {}

    assertThat(refusal(Listing.of(Dated.class), Listing.of(Deeper.class)))
        .contains("at /addresses/*/earlier/*/day without");
  }

  record Twice<T>(T left, T right) {}

  @Test
  void aTypeWithVeryManyPlacesIsSeenWholeInASmallManifest() {
    TypeFactory types = Json.mapper().getTypeFactory();
    JavaType longs = types.constructType(Long.class);
    JavaType texts = types.constructType(String.class);
    for (int depth = 0; depth < 12; depth++) {
      longs = types.constructParametricType(Twice.class, longs);
      texts = types.constructParametricType(Twice.class, texts);
    }

    assertThat(stateOf(longs).shapes()).hasSize(13);
    assertThat(refusal(stateOf(longs), stateOf(texts))).contains("/left".repeat(12));
  }

  static Stream<Arguments> retypings() {
    return Stream.of(
        arguments(new TypeReference<Integer>() {}, new TypeReference<Long>() {}),
        arguments(new TypeReference<Long>() {}, new TypeReference<BigDecimal>() {}),
        arguments(new TypeReference<BigDecimal>() {}, new TypeReference<Optional<BigDecimal>>() {}),
        arguments(new TypeReference<List<Zip>>() {}, new TypeReference<Optional<List<Zip>>>() {}),
        arguments(new TypeReference<List<Zip>>() {}, new TypeReference<List<Optional<Zip>>>() {}),
        arguments(new TypeReference<Object>() {}, new TypeReference<Optional<Object>>() {}),
        arguments(new TypeReference<ArrayDeque<Zip>>() {}, new TypeReference<List<Zip>>() {}),
        arguments(
            new TypeReference<TreeSet<BigDecimal>>() {}, new TypeReference<Set<BigDecimal>>() {}),
        arguments(
            new TypeReference<TreeMap<BigDecimal, Zip>>() {},
            new TypeReference<Map<BigDecimal, Zip>>() {}),
        arguments(new TypeReference<Float>() {}, new TypeReference<Double>() {}),
        arguments(new TypeReference<Two>() {}, new TypeReference<String>() {}),
        arguments(new TypeReference<UUID>() {}, new TypeReference<Optional<String>>() {}),
        arguments(new TypeReference<Set<Zip>>() {}, new TypeReference<Zip[]>() {}),
        arguments(new TypeReference<Map<One, Zip>>() {}, new TypeReference<Map<Two, Zip>>() {}),
        arguments(new TypeReference<Zip>() {}, new TypeReference<JsonNode>() {}));
  }

  @ParameterizedTest
  @MethodSource("retypings")
  void aTypeMayWidenButNotNarrow(TypeReference<?> narrow, TypeReference<?> wide) {
    assertThat(refusal(Holder.of(narrow), Holder.of(wide))).isEmpty();
    assertThat(refusal(Holder.of(wide), Holder.of(narrow))).contains("at /field");
  }

  @Test
  void norMayItLoseDigitsOrItsNull() {
    record Rounded(double balance, List<Zip> addresses) {}
    record Exact(BigDecimal balance, List<Zip> addresses) {}
    record Boxed(Long balance, List<Zip> addresses) {}
    record Absent(@Nullable Long balance, List<Zip> addresses) {}

    assertThat(refusal(WALLET, new Rounded(0, List.of()))).contains("at /balance");
    assertThat(refusal(new Rounded(0, List.of()), new Exact(BigDecimal.ONE, List.of())))
        .contains("at /balance");
    assertThat(refusal(new Boxed(0L, List.of()), WALLET)).contains("at /balance");
    assertThat(refusal(WALLET, new Absent(null, List.of()))).isEmpty();
    assertThat(refusal(new Absent(null, List.of()), WALLET)).contains("at /balance");
  }

  @Test
  void aMapsKeysMayNotStopBeingSingleValues() {
    Schema texts = Holder.of(new TypeReference<Map<String, Long>>() {});

    assertThat(refusal(texts, Holder.of(new TypeReference<Map<Optional<String>, Long>>() {})))
        .contains("at /field without");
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

  record RenamedBook() {
    static final Keyed<Zip> PLACES = new Keyed<>("places", Zip.class);
  }

  @Test
  void aCollectionMayComeOrGoButNotBeRenamed() {
    record Bare() {}

    assertThat(refusal(new Book(), new RenamedBook())).contains("wallet.addresses", "rename");
    assertThat(refusal(new Bare(), new Book(), new Bare())).isEmpty();
  }

  @Test
  void soMayAnObjectType() {
    Schema wallets = of(WALLET);
    Schema accounts = of(App.named("shop").object("account", WALLET));
    Schema both = of(App.named("shop").object("wallet", WALLET).object("zip", new Zip("")));

    assertThat(refusal(wallets, accounts)).contains("the state of wallet", "rename");
    assertThat(refusal(wallets, both, wallets)).isEmpty();
    assertThat(
            Schema.empty()
                .union(wallets)
                .withCollectionsReplacedBy(accounts)
                .unreadableBy(
                    of(App.named("shop").object("account", WALLET).object("zip", new Zip("")))))
        .as("once it was forced")
        .isEmpty();
  }

  @Test
  void theLastBuildAloneShowsARenameButBarsNoRollback() {
    record Street(String zip, Optional<String> street) {}

    assertThat(of(new Book()).unreadableByNext(of(new RenamedBook()))).hasSize(1);
    assertThat(inputOf(Set.class, Street.class).unreadableByNext(inputOf(Set.class, Zip.class)))
        .isEmpty();
  }

  @Test
  void aStatesOwnFieldGoesOnlyInARollbackOrWhereItCanBeErased() {
    record Customer(String zip, String phone) {}
    record Open(String zip, Unknown rest) {}
    Schema running = of(new Customer("", ""));
    Schema history = Schema.empty().union(running);
    Schema without = of(new Zip(""));
    ObjectType<Zip> migrated =
        ObjectType.of("wallet", new Zip(""))
            .withMigration(new Customer("", ""), old -> new Zip(old.zip));

    assertThat(history.fieldsHiddenBy(running, without))
        .singleElement()
        .asString()
        .contains("/phone");
    assertThat(history.fieldsHiddenBy(running, of(new Open("", Unknown.NONE)))).isEmpty();
    assertThat(history.fieldsHiddenBy(running, of(migrated))).isEmpty();
    assertThat(history.union(without).fieldsHiddenBy(running, without)).isEmpty();
  }

  record Kit(String name, List<Kit> parts) {}

  record OldKit(String label, List<OldKit> parts) {
    Kit converted() {
      return new Kit(label, parts.stream().map(OldKit::converted).toList());
    }
  }

  private static <I> App taking(Class<I> input) {
    return App.named("shop")
        .saga(
            Saga.of("buy", input, plan -> plan.awaitSignal("paid", Pay.class, Duration.ofDays(1))));
  }

  @Test
  void aRecordThatHoldsItsOwnKindMayBeMigrated() {
    App migrated = taking(Kit.class).migration(Kit.class, OldKit.class, OldKit::converted);

    assertThat(refusal(of(taking(OldKit.class)), of(migrated))).isEmpty();
  }

  @Test
  void oneThatWasReplacedByForceBarsNoLaterOne() {
    @SuppressWarnings("unused") // The catalog finds them.
    record Larger() {
      static final Keyed<Zip> PLACES = RenamedBook.PLACES;
      static final Keyed<Zip> DEPOTS = new Keyed<>("depots", Zip.class);
    }
    Schema first = of(new Book());
    Schema forced = of(new RenamedBook());
    Schema history = Schema.empty().union(first).withCollectionsReplacedBy(forced);

    assertThat(history.unreadableBy(of(new Larger()))).isEmpty();
    assertThat(history.unreadableBy(first)).as("a rollback").isEmpty();
    assertThat(history.union(first).unreadableBy(of(new Larger()))).hasSize(1);
  }

  @Test
  @SuppressWarnings("NullableOptional") // An application may declare one.
  void aFieldThatMayBeAbsentMustStaySo() {
    record Marked(@Nullable String zip) {}
    record Wrapped(Optional<String> zip) {}
    record Both(@Nullable Optional<String> zip) {}

    assertThat(refusal(new Marked(null), new Zip(""))).contains("at /zip");
    assertThat(refusal(new Marked(null), new Both(null), new Wrapped(Optional.empty()))).isEmpty();
  }

  @Test
  void aForcedDeployForgetsOnlyWhatItCouldNotRead() {
    record Before(Two status) {}
    record After(One status) {}
    App narrow = App.named("shop").object("a", new After(One.OPEN));
    Schema first = of(App.named("shop").object("a", new Before(Two.OPEN)).object("b", WALLET));
    Schema history = Schema.empty().union(first).overruledBy(of(narrow));

    assertThat(history.unreadableBy(of(narrow))).isEmpty();
    assertThat(history.unreadableBy(of(narrow.object("b", new Zip("")))))
        .singleElement()
        .asString()
        .contains("the state of b");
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
  void aChangedResultOfACommandIsRememberedUntilNoSagaCanHoldIt() {
    Schema next = of(new NextBalance());
    Schema history = Schema.empty().union(of(new Balance())).union(next);

    assertThat(history.unreadableBy(next)).isEmpty();
    assertThat(history.commandsUnreadableBy(next)).containsExactly("handler wallet.weigh");
    assertThat(history.withResultsOf(next).commandsUnreadableBy(next)).isEmpty();
    assertThat(history.withResultsOf(next).commandsUnreadableBy(of(new Balance()))).hasSize(1);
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
    record Longer(long cents, Two status, Optional<String> note) {}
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
  void aConstantMayNotGoEvenInARollback() {
    record Before(One status) {}
    record After(Two status) {}

    assertThat(refusal(new After(Two.OPEN), new Before(One.OPEN))).contains("/status/PAID");
    assertThat(refusal(new Before(One.OPEN), new After(Two.OPEN), new Before(One.OPEN)))
        .contains("/status/PAID");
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

    assertThat(refusal(WALLET, wrong)).contains("migration 1 of the state of wallet", "/addresses");
    assertThat(refusal(WALLET, right)).isEmpty();
    assertThat(refusal(WALLET, right, wrong)).contains("/addresses");
    assertThat(refusal(right, wrong)).as("the old form was never stored").isEmpty();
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
