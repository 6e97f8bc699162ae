package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An object is made anew while the rows of its deleted predecessor are still being removed. */
class ReopenedSchedulesTest {
  public record Account(String fired) {
    static final Keyed<Integer> LINES = new Keyed<>("lines", Integer.class);

    @Exposed
    public record Fill(int from) implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        for (int line = from; line < from + 2000; line++) {
          turn.put(LINES, "line" + line, line);
        }
        return account;
      }
    }

    @Exposed
    public record Reopen() implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        turn.delete();
        turn.send(new Plan("bill"), turn.key());
        return account;
      }
    }

    @Exposed
    public record Plan(String name) implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        // It is due already, so that it stalls without waiting for the clocks.
        turn.schedule(
            name, turn.now().minusSeconds(1), name.equals("bill") ? new Bill() : new Dun());
        return account;
      }
    }

    public record Bill() implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(account.fired + "bill ");
      }
    }

    public record Dun() implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(account.fired + "dun ");
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("accounts").object("account", new Account("")),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void itsStalledScheduleStaysListedAndHoldsLaterOnes() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(new Request.Pause(0, Request.Pause.Verb.PAUSE, "account", "bill"));
    for (int from = 0; from < 60_000; from += 2000) {
      send("fill", new Account.Fill(from));
    }
    send("plan", new Account.Plan("bill"));
    cluster.time().runFor(30_000);

    send("reopen", new Account.Reopen());
    for (int look = 0; look < 400; look++) {
      cluster.time().runFor(5);
      assertThat(ask(new Request.ListStalled(0, "", 10)).findValuesAsString("what"))
          .containsExactly("schedule bill");
    }
    send("plan", new Account.Plan("dun"));
    cluster.time().runFor(1000);
    ask(new Request.Pause(0, Request.Pause.Verb.RESUME, "account", "bill"));
    cluster.time().runFor(30_000);

    assertThat(ask(Request.read("account", "a")).at("/state/fired").asString())
        .isEqualTo("bill dun ");
    assertThat(ask(new Request.ListStalled(0, "", 10)).findValuesAsString("what")).isEmpty();
  }

  private void send(String handler, Event<Account> event) {
    ask(Request.invoke("account", "a", handler, Json.write(event), ""));
  }

  private JsonNode ask(Request request) {
    Response response = cluster.ask(cluster.node(0), request);
    assertThat(response.status()).isEqualTo(200);
    return Json.tree(response.body());
  }
}
