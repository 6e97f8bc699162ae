package dev.skald.system;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Index;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Recurrence;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The application of {@link WriteGallery}'s data. Add to it, but change nothing that is stored. */
public final class Gallery {
  /** Every time limit is this far off, so that the data does not age. */
  private static final Duration CENTURY = Duration.ofDays(36_500);

  /** Borrows a picture, and pays for it. */
  static final Saga<Loan, String> LOAN =
      Saga.of(
          "loan",
          Loan.class,
          plan -> {
            plan.step("lend", (loan, done) -> new Picture.Lend().to(loan.picture()));
            return plan.step("pay", (loan, done) -> new Till.Charge(loan.picture()));
          });

  /** Borrows its two pictures, and waits to be told whether to open. */
  private static final Saga<String, Boolean> SHOW =
      Saga.of(
          "show",
          String.class,
          plan -> {
            plan.deadline(CENTURY);
            plan.children(
                "borrow",
                LOAN,
                (curator, done) -> pictures(done.id()).stream().map(Loan::new).toList(),
                Loan::picture);
            var open = plan.awaitSignal("open", Boolean.class, CENTURY);
            plan.require("wanted", (curator, done) -> done.get(open), "not wanted");
            return open;
          });

  private Gallery() {}

  public static void main(String[] args) {
    KeyPolicy keys = KeyPolicy.DEFAULT.withLifetime(CENTURY).withSharedHosts();
    Skald.run(
        args,
        config ->
            App.named("gallery")
                .object("picture", new Picture("", 0, 0))
                .saga(LOAN)
                .saga(SHOW)
                .index(Index.of(Picture.class, "lent").by("owner").whereAbove("loans", 0))
                .index(Index.of(SHOW, "waiting").by("awaiting"))
                .service(
                    Service.of("till", Till.class, new Till(URI.create(config.app("till"))))
                        .withKeys(keys)));
  }

  static List<String> pictures(String show) {
    return List.of(show + "-oil", show + "-ink");
  }

  record Loan(String picture) {}

  record Picture(String owner, int purchases, int loans) {
    @Exposed
    record Buy(String owner) implements Event<Picture> {
      @Override
      public Picture apply(Picture picture, Turn<Picture> turn) {
        turn.schedule("jubilee", Instant.parse("2125-01-01T00:00:00Z"), new Dust());
        turn.schedule("leap", Recurrence.cron("0 9 29 2 *", ZoneId.of("Europe/Oslo")), new Dust());
        return new Picture(owner, picture.purchases + 1, picture.loans);
      }
    }

    record Dust() implements Event<Picture> {
      @Override
      public Picture apply(Picture picture, Turn<Picture> turn) {
        return picture;
      }
    }

    record Lend() implements Step<Picture> {
      @Override
      public Picture apply(Picture picture, Turn<Picture> turn) {
        return new Picture(picture.owner, picture.purchases, picture.loans + 1);
      }

      @Override
      public Picture undo(Picture picture, Turn<Picture> turn) {
        return new Picture(picture.owner, picture.purchases, picture.loans - 1);
      }
    }
  }

  record Till(URI address) {
    record Charge(String picture) implements HttpAction<Till, String>, ExternalStep<Till, String> {
      @Override
      public Http.Request request(Till till, Attempt attempt) {
        return Http.post(till.address.resolve("/charge"), picture);
      }

      @Override
      public String read(Http.Response answer) {
        if (answer.status() != 200) {
          throw answer.retryLater();
        }
        return answer.json(String.class);
      }

      @Override
      public CompletionStage<?> undo(Till till, String receipt, Attempt attempt) {
        return attempt.http(Http.post(till.address.resolve("/refund"), receipt), this::read);
      }
    }
  }
}
