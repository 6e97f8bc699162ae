package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Index.Range;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.model.catalog.Catalog;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Ranges, totals, and the fields of sagas that support staff list them by. */
class OrderedIndexTest {
  private static final AtomicBoolean BROKEN = new AtomicBoolean();

  record Sale(
      long cents,
      BigDecimal price,
      double score,
      Instant at,
      OffsetDateTime local,
      Optional<LocalDate> due) {
    @Exposed
    record Put(Sale sale) implements Event<Sale> {
      @Override
      public Sale apply(Sale old, Turn<Sale> turn) {
        return sale;
      }
    }

    /** No client can send a number that is not finite, but a handler can store one. */
    @Exposed
    record Score(String text) implements Event<Sale> {
      @Override
      public Sale apply(Sale old, Turn<Sale> turn) {
        return new Sale(old.cents, old.price, Double.parseDouble(text), old.at, old.local, old.due);
      }
    }

    record Hold() implements Step<Sale> {
      @Override
      public Sale apply(Sale sale, Turn<Sale> turn) {
        return sale;
      }

      @Override
      public Sale undo(Sale sale, Turn<Sale> turn) {
        if (BROKEN.get()) {
          throw new IllegalStateException("broken");
        }
        return sale;
      }
    }
  }

  private static final App PLAIN = App.named("shop").object("sale", saleOf(new Random(0)));
  private static final Index<Sale> CENTS = by("cents").summing("cents");

  private static Index<Sale> by(String field) {
    return Index.of(Sale.class, field).orderBy(field);
  }

  /** Few digits and several sizes, so that some values are equal and some begin others. */
  private static Sale saleOf(Random random) {
    long[] cents = {Long.MIN_VALUE, -100, -11, -10, -1, 0, 1, 9, 10, 11, 100, Long.MAX_VALUE};
    Instant at = Instant.ofEpochSecond(3600L * random.nextInt(-3, 3), random.nextInt(2));
    return new Sale(
        cents[random.nextInt(cents.length)],
        BigDecimal.valueOf(random.nextInt(-12, 13), random.nextInt(-2, 3)),
        random.nextInt(-12, 13) * Math.pow(10, 100 * random.nextInt(-2, 3)),
        at,
        at.atOffset(ZoneOffset.ofHours(random.nextInt(-2, 3))),
        Optional.of(LocalDate.ofEpochDay(random.nextInt(-5, 5)))
            .filter(day -> random.nextBoolean()));
  }

  @Test
  void everyRangeIsThatPartOfTheSortedStates() throws Refusal {
    App app = PLAIN.index(CENTS);
    for (String field : List.of("price", "score", "at", "local", "due")) {
      app = app.index(by(field));
    }
    Sim sim = Sim.of(app);
    Random random = new Random(1);
    Map<String, Sale> sales = new TreeMap<>();
    for (int i = 0; i < 120; i++) {
      String key =
          List.of("a", "a!", "~", "é").get(random.nextInt(4)) + "0".repeat(random.nextInt(12));
      Sale sale = saleOf(random);
      sales.put(key, sale);
      sim.send(new Sale.Put(sale), key);
    }

    compare(sim, sales, CENTS, Sale::cents, Comparator.naturalOrder());
    compare(sim, sales, by("price"), Sale::price, Comparator.naturalOrder());
    compare(sim, sales, by("score"), Sale::score, Comparator.naturalOrder());
    compare(sim, sales, by("at"), Sale::at, Comparator.naturalOrder());
    compare(sim, sales, by("local"), Sale::local, OffsetDateTime.timeLineOrder());
    BigInteger sum =
        sales.values().stream()
            .map(sale -> BigInteger.valueOf(sale.cents()))
            .reduce(BigInteger.ZERO, BigInteger::add);
    assertThat(sim.totals(CENTS)).isEqualTo(new Index.Totals(sales.size(), sum));
    sales.values().removeIf(sale -> sale.due().isEmpty());
    compare(
        sim,
        sales,
        by("due"),
        sale -> sale.due().orElseThrow(),
        Comparator.<LocalDate>naturalOrder());
  }

  @Test
  void soItIsWithTheExtremesOfEachType() throws Refusal {
    List<String> prices =
        List.of(
            "-1e900",
            "1e-900",
            "1e900",
            "0",
            "0.00",
            "1",
            "1." + "0".repeat(60) + "1",
            "1." + "0".repeat(900) + "2",
            "-" + "9".repeat(900),
            "-" + "9".repeat(899) + "8");
    List<Double> scores = List.of(-Double.MAX_VALUE, 0.0, Double.MIN_VALUE, Double.MAX_VALUE);
    List<Instant> times = List.of(Instant.MIN, Instant.EPOCH.minusNanos(1), Instant.MAX);
    List<OffsetDateTime> locals =
        List.of(OffsetDateTime.MIN, LocalDateTime.MAX.atOffset(ZoneOffset.UTC), OffsetDateTime.MAX);
    List<LocalDate> days = List.of(LocalDate.MIN, LocalDate.of(0, 1, 1), LocalDate.MAX);
    App app = PLAIN;
    for (String field : List.of("price", "score", "at", "local", "due")) {
      app = app.index(by(field));
    }
    Sim sim = Sim.of(app);
    Random random = new Random(1);
    Map<String, Sale> sales = new TreeMap<>();
    for (int i = 0; i < 60; i++) {
      Sale sale =
          new Sale(
              0,
              new BigDecimal(anyOf(prices, random)),
              anyOf(scores, random),
              anyOf(times, random),
              anyOf(locals, random),
              Optional.of(anyOf(days, random)));
      String key = i + "k".repeat(200);
      sales.put(key, sale);
      sim.send(new Sale.Put(sale), key);
    }

    compare(sim, sales, by("at"), Sale::at, Comparator.naturalOrder());
    compare(sim, sales, by("local"), Sale::local, OffsetDateTime.timeLineOrder());
    compare(
        sim,
        sales,
        by("due"),
        sale -> sale.due().orElseThrow(),
        Comparator.<LocalDate>naturalOrder());
    compare(sim, sales, by("price"), Sale::price, Comparator.naturalOrder());
    compare(sim, sales, by("score"), Sale::score, Comparator.naturalOrder());

    for (String key : List.copyOf(sales.keySet()).subList(0, 20)) {
      Sale.Score score = new Sale.Score(anyOf(List.of("-Infinity", "Infinity", "NaN"), random));
      sim.send(score, key);
      Sale old = sales.get(key);
      sales.put(
          key, new Sale(0, old.price, Double.parseDouble(score.text), old.at, old.local, old.due));
    }
    compare(sim, sales, by("score"), Sale::score, Comparator.naturalOrder());
  }

  private static <T> T anyOf(List<T> values, Random random) {
    return values.get(random.nextInt(values.size()));
  }

  @Test
  void aPlainDateIsItsStartInUtcAndACompactOneIsRefused() throws Refusal {
    Sim sim = Sim.of(PLAIN.index(by("at")));
    Sale sale = saleOf(new Random(1));
    Instant at = Instant.parse("2030-01-01T00:00:00Z");
    sim.send(new Sale.Put(new Sale(0, sale.price(), 0, at, sale.local(), sale.due())), "a");

    for (String same : List.of("2030-01-01", "2030-01-01 09:00+0900", "" + at.toEpochMilli())) {
      assertThat(sim.find(by("at"), Range.ALL.from(same))).containsExactly("a");
      assertThat(sim.find(by("at"), Range.ALL.to(same))).isEmpty();
    }
    for (String unclear : List.of("2030", "20300101", "" + at.getEpochSecond())) {
      assertThatThrownBy(() -> sim.find(by("at"), Range.ALL.from(unclear)))
          .hasMessageContaining("from must be a time");
    }
  }

  private static <T> void compare(
      Sim sim,
      Map<String, Sale> sales,
      Index<Sale> index,
      Function<Sale, T> field,
      Comparator<T> order) {
    Function<String, T> valueOf = key -> field.apply(sales.get(key));
    List<String> sorted = new ArrayList<>(sales.keySet());
    sorted.sort(Comparator.comparing(valueOf, order));
    assertThat(sim.find(index)).as(index.name()).isEqualTo(sorted);
    assertThat(sim.find(index, Range.ALL.reversed())).isEqualTo(sorted.reversed());
    for (int i = 0; i < sorted.size(); i += 5) {
      T from = valueOf.apply(sorted.get(i));
      T to = valueOf.apply(sorted.get((i + 17) % sorted.size()));
      List<String> part =
          sorted.stream()
              .filter(key -> order.compare(valueOf.apply(key), from) >= 0)
              .filter(key -> order.compare(valueOf.apply(key), to) < 0)
              .toList();
      Range range = Range.ALL.from(from).to(to);
      assertThat(sim.find(index, range)).as("%s", range).isEqualTo(part);
      assertThat(sim.find(index, range.reversed())).as("%s", range).isEqualTo(part.reversed());
    }
  }

  @Test
  void aChangedAmountReplacesTheOldOne() throws Refusal {
    Index<Sale> all = Index.of(Sale.class, "all").summing("cents");
    Sim sim = Sim.of(PLAIN.index(all));
    Random random = new Random(2);
    for (int i = 0; i < 5; i++) {
      Sale sale = saleOf(random);
      sim.send(new Sale.Put(sale), "a");
      assertThat(sim.totals(all)).isEqualTo(new Index.Totals(1, BigInteger.valueOf(sale.cents())));
      assertThat(sim.find(all)).containsExactly("a");
    }
  }

  @Test
  void sagasAreListedByStepAndWhileTheyAreStalled() {
    Saga<String, Boolean> buy =
        Saga.of(
            "buy",
            String.class,
            plan -> {
              plan.step("hold", (key, done) -> new Sale.Hold().to(key));
              plan.alongside().awaitSignal("review", Boolean.class, Duration.ofDays(1));
              return plan.awaitSignal("ship", Boolean.class, Duration.ofDays(1));
            });
    Index<Void> byStep = Index.of(buy, "byStep").by("step").orderBy("startedAt").counting();
    Index<Void> stuck = Index.of(buy, "stuck").by("input").where("stalled", true);
    Sim sim = Sim.of(PLAIN.saga(buy).index(byStep).index(stuck));
    SagaRun<Boolean> first = sim.start(buy, "z", "ada");
    sim.advance(Duration.ofSeconds(1));
    SagaRun<Boolean> second = sim.start(buy, "a", "bob");
    assertThat(sim.find(byStep, Range.ALL.reversed(), "review")).containsExactly("a", "z");

    second.signal("review", true);
    assertThat(sim.find(byStep, "ship")).containsExactly("a");
    assertThat(sim.totals(byStep, "review").count()).isEqualTo(1);
    assertThat(sim.find(stuck, "ada")).isEmpty();

    BROKEN.set(true);
    try {
      first.cancel();
      sim.advance(Duration.ofSeconds(5));
      assertThat(sim.find(stuck, "ada")).containsExactly("z");
      assertThat(sim.find(stuck, "bob")).isEmpty();
    } finally {
      BROKEN.set(false);
    }
    sim.advance(Duration.ofMinutes(10));
    assertThat(sim.find(stuck, "ada")).isEmpty();
  }

  @Test
  void mistakesAreNamed() {
    Index<Sale> plain = Index.of(Sale.class, "plain");
    Sim sim = Sim.of(PLAIN.index(plain).index(by("at")).index(CENTS));
    assertThatThrownBy(() -> sim.find(plain, Range.ALL.reversed())).hasMessageContaining("orderBy");
    assertThatThrownBy(() -> sim.totals(plain)).hasMessageContaining("counting");
    assertThatThrownBy(() -> sim.find(by("at"), Range.ALL.to("2030-01-30T09:00")))
        .hasMessageContaining("to must be a time");
    assertThatThrownBy(() -> sim.find(CENTS, Range.ALL.from("ten")))
        .hasMessageContaining("from must be a number");
    assertThatThrownBy(() -> new Catalog(PLAIN.index(plain.summing("price"))))
        .hasMessageContaining("price must be a whole number");
  }
}
