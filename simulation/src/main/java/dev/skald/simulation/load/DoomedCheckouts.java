package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Checkouts, each with a wallet and an item of its own, of which a lost node takes some part. */
public final class DoomedCheckouts {
  private final Client client;
  private final List<String> ids;

  /** Fills the shop before it returns. */
  public DoomedCheckouts(Client client, int count) {
    this.client = client;
    ids = Stream.generate(() -> client.newName("doomed")).limit(count).toList();
    client.ask(
        ids.stream()
            .<Request>flatMap(
                id ->
                    Stream.of(
                        client.call("wallet", "w" + id, new Wallet.Deposit(9)),
                        client.call("stock", "s" + id, new Stock.Restock(9))))
            .toList());
  }

  /** Starts or repeats them all, and returns once each has ended. Gives their statuses. */
  public List<String> run() {
    List<Request> starts = ids.stream().map(DoomedCheckouts::start).toList();
    for (int waits = 0; waits < 100; waits++) {
      List<Response> answers = client.ask(starts);
      if (answers.stream().allMatch(answer -> answer.status() == 200)) {
        return answers.stream()
            .map(end -> Json.tree(end.body()).path("status").asString())
            .toList();
      }
    }
    throw Invariant.EVERYTHING_ENDS.broken("A checkout never ends");
  }

  private static Request start(String id) {
    List<Checkout.Line> lines = List.of(new Checkout.Line("s" + id, 1));
    Checkout cart = new Checkout("w" + id, lines, 1, 0, "ok", new Checkout.Address("GB"), null);
    return Request.start("checkout", id, Json.write(cart), 2000);
  }

  private static List<JsonNode> entriesOf(String id, List<JsonNode> stalled) {
    return stalled.stream().filter(row -> row.path("key").asString().equals(id)).toList();
  }

  /**
   * Repeats them, once an operator has let them. One that disagrees with its wallet must be listed.
   */
  public void audit(List<JsonNode> stalled) {
    ids.forEach(id -> entriesOf(id, stalled).forEach(client::dismiss));
    List<String> ends = run();
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      String end = ends.get(i);
      long spent = client.state("wallet", "w" + id, Wallet.class).spent();
      Invariant.SAGAS_ARE_ATOMIC.require(
          spent == (end.equals("completed") ? 1 : 0)
              || entriesOf(id, stalled).stream()
                  .anyMatch(row -> row.at("/body/with").toString().contains("wallet/w" + id)),
          () -> id + " is " + end + " with " + spent + " debits, and is not listed");
    }
  }
}
