package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Toll;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tolls, cancelled permits and scheduled fares, from clients that send the added field whenever a
 * node takes it.
 */
public final class TollLoad implements Load {
  private static final long FARE = 10;
  private static final byte[] WHOLE = Json.write(Map.of("cents", FARE));
  private static final byte[] WITH_FEE = Json.write(new WithFee(FARE - 1, 1));

  private record WithFee(long cents, long fee) {}

  private record Pass(String name, long cents) {}

  private record Takings(long taken) {}

  private final Client client;
  private final Dice dice;
  private final List<String> booths;
  private final Map<String, Long> passes = new HashMap<>();
  private final List<String> driven = new ArrayList<>();
  private final List<String> open = new ArrayList<>();
  private final List<String> permits = new ArrayList<>();
  private final Map<String, Boolean> completed = new LinkedHashMap<>();

  public TollLoad(Client client, Dice dice) {
    this.client = client;
    this.dice = dice;
    booths = dice.keys("booth", 4);
  }

  @Override
  public void act() {
    String name = client.newName("toll");
    if (dice.chance(0.5)) {
      startAndCancelPermit(name);
    }
    if (dice.chance(0.3)) {
      String booth = dice.pick(booths);
      passes.merge(booth, FARE, Long::sum);
      client.persist(
          Request.invoke(Toll.BOOTH, booth, "pass", Json.write(new Pass(name, FARE)), name));
      return;
    } else if (dice.chance(0.3)) {
      driven.add(name);
      open.add(name);
      client.persist(
          Request.invoke(
              Toll.BOOTH, driverOf(name), "drive", Json.write(new Pass(name, FARE)), name));
      return;
    }
    sendFare(
        fare -> Request.start(Toll.SAGA, name, fare, 0),
        () -> {
          open.add(name);
          client.later(dice.between(0, 1500), () -> payOrCancel(name));
        });
  }

  private void startAndCancelPermit(String id) {
    permits.add(id);
    client.persist(
        Request.start(Toll.PERMIT, id, WHOLE, 0),
        started ->
            client.later(
                dice.between(0, 3000),
                () -> client.persist(Request.cancel(Toll.PERMIT, id), anyAnswer -> {})));
  }

  private String statusOf(String saga, String id) {
    return Json.tree(client.ask(Request.inspect(saga, id)).body()).path("status").asString();
  }

  private void payOrCancel(String id) {
    if (dice.chance(0.3)) {
      client.persist(Request.cancel(Toll.SAGA, id), anyAnswer -> {});
    } else {
      sendFare(fare -> Request.signal(Toll.SAGA, id, Toll.SIGNAL, fare), () -> {});
    }
  }

  /**
   * The older build refuses the added field with 400, and the client then leaves it out. A 409
   * means that an earlier attempt was taken, or that the wait is over.
   */
  private void sendFare(Function<byte[], Request> sending, Runnable then) {
    client.persist(
        sending.apply(WITH_FEE),
        first -> {
          if (first.status() != 400) {
            then.run();
          } else {
            client.persist(sending.apply(WHOLE), second -> then.run());
          }
        });
  }

  @Override
  public void catchUp() {
    permits.removeIf(id -> List.of("completed", "compensated").contains(statusOf(Toll.PERMIT, id)));
    for (String id : List.copyOf(open)) {
      String status = statusOf(Toll.SAGA, id);
      if (status.equals("completed") || status.equals("compensated")) {
        open.remove(id);
        completed.put(id, status.equals("completed"));
      }
    }
  }

  @Override
  public void audit() {
    catchUp();
    Invariant.EVERYTHING_ENDS.requireEqual("The tolls that have not ended", open, List.of());
    Invariant.EVERYTHING_ENDS.requireEqual("The permits that have not ended", permits, List.of());
    completed.forEach((id, whole) -> requireTaken(id, whole ? 4 * FARE : 0));
    requireTaken(Toll.LANES, FARE * completed.values().stream().filter(whole -> whole).count());
    driven.forEach(
        id -> requireTaken(driverOf(id), completed.getOrDefault(id, false) ? 2 * FARE : 0));
    booths.forEach(booth -> requireTaken(Toll.officeOf(booth), passes.getOrDefault(booth, 0L)));
  }

  /** The booth that starts and signals that toll, and is called back with its result. */
  private static String driverOf(String toll) {
    return toll + "-driver";
  }

  private void requireTaken(String booth, long expected) {
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "What booth/" + booth + " has taken",
        client.state(Toll.BOOTH, booth, Takings.class).taken,
        expected);
  }
}
