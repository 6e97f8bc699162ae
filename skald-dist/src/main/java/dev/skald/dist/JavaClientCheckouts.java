package dev.skald.dist;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.client.ClientOptions;
import dev.skald.client.SagaStatus;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Tidewell;
import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Target;
import dev.skald.verify.load.CheckoutClient;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Lets the verifier send its checkouts through the Java client, with the default options. */
public final class JavaClientCheckouts implements CheckoutClient {
  /** The service that the verifier finds. */
  public static final class Factory implements CheckoutClient.Factory {
    @Override
    public CheckoutClient connect(Target target, Names names) {
      ClientOptions options = ClientOptions.overPlainHttp(target.nodes(), target.token());
      Path authority = target.authority();
      // A client reads only the application's names, types and placements, and calls no provider.
      App app = Tidewell.app(URI.create("http://provider.invalid"));
      return new JavaClientCheckouts(
          names.prefixWallets() > 0 ? Tidewell.nearCustomers(app) : app,
          authority == null ? options : options.withAuthority(authority));
    }
  }

  private final SkaldClient client;

  private JavaClientCheckouts(App app, ClientOptions options) {
    client = SkaldClient.connect(app, options);
  }

  @Override
  public void start(Names names, int number, Cart cart, Duration wait, Consumer<Answer> then) {
    try {
      client
          .async()
          .run(Checkout.SAGA, names.checkout(number), checkout(names, cart), wait)
          .whenComplete(
              (status, failure) -> then.accept(failure == null ? answer(status) : answer(failure)));
    } catch (SkaldException queueFull) {
      then.accept(answer(queueFull));
    }
  }

  private static Checkout checkout(Names names, Cart cart) {
    List<Checkout.Line> lines = new ArrayList<>(cart.items().length);
    for (int i = 0; i < cart.items().length; i++) {
      lines.add(new Checkout.Line(names.item(cart.items()[i]), cart.quantities()[i]));
    }
    return new Checkout(
        names.wallet(cart.customer()),
        lines,
        cart.walletAmount(),
        cart.cardAmount(),
        cart.declined() ? "declined" : "ok",
        new Checkout.Address(cart.undeliverable() ? "ZZ" : "GB"),
        null);
  }

  private static Answer answer(SagaStatus status) {
    String body = "{\"status\":\"" + status.phase().name().toLowerCase(Locale.ROOT) + "\"}";
    return new Answer(status.ended() ? 200 : 202, body.getBytes(UTF_8), 0);
  }

  /** The audit then holds the client to its word that a start had no effect. */
  private static Answer answer(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return answer(failure.getCause());
    }
    byte[] why = failure.toString().getBytes(UTF_8);
    if (!(failure instanceof SkaldException error)) {
      return new Answer(500, why, 0);
    }
    return error.outcomeUnknown()
        ? Answer.LOST
        : error.status() == 503 ? Answer.NOT_SENT : new Answer(error.status(), why, 1);
  }

  @Override
  public void close() {
    client.close();
  }
}
