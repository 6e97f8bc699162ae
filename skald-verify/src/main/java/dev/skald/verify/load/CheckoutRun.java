package dev.skald.verify.load;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Status;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One checkout, from its first attempt until it is recorded. */
final class CheckoutRun {
  private static final long PATIENCE_MICROS = 10_000_000;

  /** When connections run short, one checkout in this many is waited for, and stands for all. */
  private static final int SAMPLE = 100;

  private static final Duration WAIT = Duration.ofSeconds(30);

  private final Lane lane;
  private final Checkouts mix;
  private final int number;
  private final Cart cart;
  private final long intended;
  private final Runnable done;
  private final String path;
  private final int weight;
  private final boolean waits;
  private final @Nullable CheckoutClient client;
  private final List<Status> seen = new ArrayList<>(2);
  private final List<Status> echoes = new ArrayList<>(0);
  private @Nullable Call start;
  private boolean uncertain;
  private @Nullable String shipment;
  private int failures;
  private int strands = 1;
  private long ended;

  CheckoutRun(Lane lane, Checkouts mix, int number, Cart cart, long intended, Runnable done) {
    this.lane = lane;
    this.mix = mix;
    this.number = number;
    this.cart = cart;
    this.intended = intended;
    this.done = done;
    path = lane.names.sagaPath(number);
    client = lane.engine.checkoutClient;
    boolean sampled = mix.detached || (!mix.alwaysAwaited && client == null && lane.crowded());
    weight = !sampled ? 1 : lane.chance(1.0 / SAMPLE) ? SAMPLE : 0;
    waits = weight > 0 && !lane.chance(mix.polledShare);
  }

  private Call startCall() {
    if (start == null) {
      Call put = Call.put(path, body(cart.walletAmount()));
      start = waits ? put.header("Prefer", "wait=" + WAIT.toSeconds()).timeout(35_000) : put;
    }
    return start;
  }

  private void sendStart(Consumer<Answer> then) {
    sendStart(lane.engine.balancer.pick(lane.random), then);
  }

  /** A client library chooses the node itself. */
  private void sendStart(int node, Consumer<Answer> then) {
    if (client == null) {
      lane.send(node, startCall(), then);
    } else {
      client.start(
          lane.names,
          number,
          cart,
          waits ? WAIT : Duration.ZERO,
          answer -> lane.execute(() -> then.accept(answer)));
    }
  }

  void start() {
    lane.engine.progress().started.increment();
    startAvoiding(mix.avoided);
    if (lane.chance(mix.duplicateShare)) {
      strands += mix.duplicates;
      for (int i = 0; i < mix.duplicates; i++) {
        sendStart(this::echoed);
      }
    }
  }

  private void startAvoiding(IntPredicate avoided) {
    int node = lane.pickBut(avoided);
    sendStart(node, answer -> started(node, answer));
  }

  private void started(int node, Answer answer) {
    Status status = startStatus(answer);
    if (status != null) {
      saw(status);
    } else if (!answer.passing() || lane.engine.givingUp() || givesUp(answer)) {
      ended = lane.now();
      endStrand();
    } else {
      // Even if no node seems healthy, any other is a better bet than one that gave no answer.
      IntPredicate avoided = other -> other == node && answer.status() <= 0;
      lane.retry(failures++, answer.retryAfterSeconds(), () -> startAvoiding(avoided));
    }
  }

  private boolean givesUp(Answer answer) {
    return !uncertain
        && (lane.now() - intended > PATIENCE_MICROS
            || (answer.status() == 429 && lane.chance(mix.impatientShare)));
  }

  private void echoed(Answer answer) {
    Status status = startStatus(answer);
    if (status != null) {
      echoes.add(status);
    }
    endStrand();
  }

  private @Nullable Status startStatus(Answer answer) {
    if (answer.passing()) {
      uncertain |= Answer.unknown(answer.status());
      return null;
    }
    Status status = Status.of(answer.json());
    if (status == null || answer.status() != (status.ended() ? 200 : 202)) {
      lane.surprise(startCall(), answer);
      uncertain = true;
    }
    return status;
  }

  private void saw(Status status) {
    if (seen.isEmpty() || seen.getLast() != status) {
      seen.add(status);
    }
    ended = lane.now();
    if (status.ended()) {
      Progress progress = lane.engine.progress();
      (status == Status.COMPLETED ? progress.completed : progress.compensated).increment();
      if (lane.chance(mix.inspectedShare)) {
        inspect();
      }
      endStrand();
    } else if (weight == 0 || status == Status.MISSING) {
      endStrand();
    } else {
      poll();
    }
  }

  /** Never repeats an acknowledged start: that would make a lost saga anew, and hide the loss. */
  private void poll() {
    if (lane.engine.givingUp()) {
      endStrand();
      return;
    }
    long delay = Math.clamp((lane.now() - intended) / 10, 50_000, 1_000_000);
    lane.after(delay, () -> read(this::saw, this::poll));
  }

  private void read(Consumer<Status> then, Runnable otherwise) {
    Call get = Call.get(path);
    lane.send(
        get,
        answer -> {
          Status status = answer.status() == 200 ? Status.of(answer.json()) : null;
          if (status != null || answer.status() == 404) {
            then.accept(status == null ? Status.MISSING : status);
            return;
          }
          if (!answer.passing()) {
            lane.surprise(get, answer);
          }
          otherwise.run();
        });
  }

  /** An end is final, its effects are visible at once, and its id can't be used for other work. */
  private void inspect() {
    strands += 3;
    read(
        status -> {
          seen.add(status);
          endStrand();
        },
        this::endStrand);
    Call order = Call.get(lane.names.orderPath(number));
    lane.send(
        order,
        answer -> {
          if (answer.status() == 200) {
            shipment = answer.json().at("/state/shipment").toString();
          } else if (!answer.passing()) {
            lane.surprise(order, answer);
          }
          endStrand();
        });
    Call changed = Call.put(path, body(cart.walletAmount() + 1));
    lane.send(
        changed,
        answer -> {
          if (answer.status() != 409 && !answer.passing()) {
            lane.surprise(changed, "another body should get 409, not " + answer);
          }
          endStrand();
        });
  }

  private void endStrand() {
    if (--strands == 0) {
      lane.record(
          new Checkout(
              mix.label, number, cart, intended, ended, weight, seen, echoes, uncertain, shipment));
      done.run();
    }
  }

  private String body(int walletAmount) {
    StringBuilder json = new StringBuilder(256 + mix.noteBytes);
    json.append("{\"customer\":\"").append(lane.names.wallet(cart.customer()));
    json.append("\",\"lines\":[");
    for (int i = 0; i < cart.items().length; i++) {
      json.append(i == 0 ? "" : ",").append("{\"sku\":\"").append(lane.names.item(cart.items()[i]));
      json.append("\",\"quantity\":").append(cart.quantities()[i]).append('}');
    }
    json.append("],\"walletAmount\":").append(walletAmount);
    json.append(",\"cardAmount\":").append(cart.cardAmount());
    json.append(",\"card\":\"").append(cart.declined() ? "declined" : "ok");
    json.append("\",\"address\":{\"country\":\"").append(cart.undeliverable() ? "ZZ" : "GB");
    json.append("\"}");
    if (mix.noteBytes > 0) {
      // Random letters, so that compression can't make a large payload small.
      json.append(",\"note\":\"");
      lane.random.ints(mix.noteBytes, 'a', 'z' + 1).forEach(json::appendCodePoint);
      json.append('"');
    }
    return json.append('}').toString();
  }
}
