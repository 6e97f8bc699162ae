import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionStage;

/** Adds to Works what 0.6.0's rules changed. */
public class Mall {
  static final Duration PERIOD = Duration.ofMillis(250);

  public record Meter(long lastDue, long ticks, long skips, long rung) {
    @Exposed
    public record Open() implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("tick", Recurrence.every(PERIOD), new Tick());
        return meter;
      }
    }

    public record Tick() implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        long due = turn.dueAt().toEpochMilli();
        boolean next = meter.ticks == 0 || due == meter.lastDue + PERIOD.toMillis();
        return new Meter(due, meter.ticks + 1, meter.skips + (next ? 0 : 1), meter.rung);
      }
    }

    @Exposed
    public record Renew(long number) implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("lease", turn.now().plus(PERIOD), new Ring(number));
        return meter;
      }
    }

    public record Ring(long number) implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        return new Meter(meter.lastDue, meter.ticks, meter.skips, number);
      }
    }
  }

  public record Purse(long credits) {
    @Exposed
    public record Credit() implements Event<Purse> {
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.credits + 1);
      }
    }
  }

  /** Its sale's first step has it closed, which is put off until that sale has ended. */
  public record Tab(long held) {
    public record Hold() implements Step<Tab> {
      public Tab apply(Tab tab, Turn<Tab> turn) {
        turn.send(new Close(), turn.key());
        return new Tab(tab.held + 1);
      }

      public Tab undo(Tab tab, Turn<Tab> turn) {
        return new Tab(tab.held - 1);
      }
    }

    public record Close() implements Event<Tab> {
      public Tab apply(Tab tab, Turn<Tab> turn) {
        turn.send(new Purse.Credit(), turn.key() + "-closed-" + tab.held);
        turn.delete();
        return tab;
      }
    }
  }

  /** Each request has a new token. */
  public record Cards(URI api) {
    Http.Request post(String path, String ref) {
      return Http.post(api.resolve(path), Map.of("ref", ref)).header("Authorization", "Bearer " + UUID.randomUUID());
    }

    static String idOf(Http.Response answer) {
      if (answer.status() != 200) throw answer.retryLater();
      return answer.json(Works.Receipt.class).id();
    }

    public record Register(String sale) implements Action<Cards, String>, ExternalStep<Cards, String> {
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return attempt
            .harmless(attempt.http(cards.post("/register", sale), Cards::idOf))
            .thenCompose(id -> attempt.then(new Book(sale)));
      }

      public CompletionStage<?> undo(Cards cards, String receipt, Attempt attempt) {
        return attempt.http(cards.post("/refund", receipt), Cards::idOf);
      }
    }

    public record Book(String sale) implements Action<Cards, String> {
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return attempt
            .harmless(attempt.blocking(() -> sale))
            .thenCompose(booked -> attempt.then(new Charge(sale)));
      }
    }

    public record Charge(String sale) implements HttpAction<Cards, String> {
      public Http.Request request(Cards cards, Attempt attempt) {
        return cards.post("/charge", sale);
      }

      public String read(Http.Response answer) {
        return idOf(answer);
      }
    }
  }

  static final Saga<String, String> SALE = Saga.of("sale", String.class, plan -> {
    plan.deadline(Duration.ofMinutes(10));
    plan.step("hold", (id, done) -> new Tab.Hold().to(id));
    plan.step("card", (id, done) -> new Cards.Register(id));
    return plan.awaitSignal("paid", String.class, Duration.ofHours(1));
  });

  record Notice(String id, long created, long amount, String order) {}

  static Delivery paid(Notice event) {
    Delivery credit = Delivery.call(new Purse.Credit(), event.order(), event.id(), Instant.ofEpochSecond(event.created()));
    return Delivery.signal(SALE, event.order(), "paid", event.id()).orElse(credit);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> {
      URI provider = URI.create(config.app("provider"));
      return Works.app(provider)
          .object("meter", new Meter(0, 0, 0, 0))
          .object("purse", new Purse(0))
          .object("tab", new Tab(0))
          .service(Service.of("cards", Cards.class, new Cards(provider))
              .withKeyLifetime(Duration.ofHours(3)).withAccount("mall")
          )
          .saga(SALE)
          .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Mall::paid);
    });
  }
}
