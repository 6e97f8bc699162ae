import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Posts notices to merchants' own addresses. Each may be tried three times. */
public class Notices {
  public record Merchants() {
    public record Notify(String url, int number) implements Action<Merchants, Integer> {
      public CompletionStage<Integer> run(Merchants merchants, Attempt attempt) {
        return attempt.http(Http.post(URI.create(url), this), answer -> {
          if (answer.status() != 200) throw answer.retryLater();
          return number;
        });
      }

      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(3);
      }
    }
  }

  public record Campaign(int sent, int givenUp) {
    @Exposed
    public record Launch(List<String> urls) implements Event<Campaign> {
      public Campaign apply(Campaign campaign, Turn<Campaign> turn) {
        for (int i = 0; i < urls.size(); i++) turn.call(new Merchants.Notify(urls.get(i), i), new Told());
        return campaign;
      }
    }

    public record Told() implements Callback<Campaign, Integer> {
      public Campaign apply(Campaign campaign, Outcome<Integer> outcome, Turn<Campaign> turn) {
        return new Campaign(campaign.sent + 1, campaign.givenUp);
      }

      public Campaign unknown(Campaign campaign, String reason, Turn<Campaign> turn) {
        return new Campaign(campaign.sent, campaign.givenUp + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("notices")
        .object("campaign", new Campaign(0, 0))
        .service(Service.of("merchants", Merchants.class, new Merchants()).withKeyLifetime(Duration.ofHours(3))));
  }
}
