package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * A value is given in its form for clients or not at all, whatever has become of its object's code.
 */
class QuarantinedReadsTest {
  private static final AtomicInteger HANGS = new AtomicInteger();

  record Card(String name, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin) {
    static final Keyed<Card> EARLIER = new Keyed<>("earlier", Card.class);

    @Override
    public String name() {
      if (name.equals("hangs")) {
        HANGS.incrementAndGet();
        Hang.thisTurn();
      }
      return name;
    }

    @Exposed
    record Issue(String name) implements Event<Card> {
      @Override
      public Card apply(Card card, Turn<Card> turn) {
        if (name.isEmpty()) {
          Hang.thisTurn();
        }
        turn.put(EARLIER, "k", new Card(name, "1234"));
        return new Card(name, "1234");
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("bank").object("card", new Card("", "")),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  private String ask(Request request) {
    cluster.time().runFor(5000);
    return new String(cluster.ask(cluster.node(0), request).body(), UTF_8);
  }

  private void issue(String name) {
    ask(Request.invoke("card", "a", "issue", Json.write(new Card.Issue(name)), ""));
  }

  private String entries() {
    return ask(new Request.Find(0, new Search.Collections("card", "a"), "", 10));
  }

  @Test
  void aHandlerThatHasHungChangesNoRead() {
    issue("ada");
    issue("");

    assertThat(ask(new Request.ListStalled(0, "", 10))).contains("handler");
    assertThat(ask(Request.read("card", "a"))).contains("ada").doesNotContain("pin");
    assertThat(entries()).contains("ada").doesNotContain("pin");
  }

  @Test
  void aReadThatHangsIsNotRunAgainAndGivesAnError() {
    issue("hangs");
    ask(Request.read("card", "a"));

    assertThat(ask(Request.read("card", "a"))).contains("did not return").doesNotContain("pin");
    assertThat(entries()).contains("error").doesNotContain("pin");
    assertThat(HANGS).hasValue(1);
  }
}
