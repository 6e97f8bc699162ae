package dev.skald.verify.load;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Target;
import java.time.Duration;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * Starts checkouts through a client library, in place of this driver's own HTTP. The verifier
 * shares no code with the runtime, so the library is found on the class path. The audit never uses
 * it.
 */
public interface CheckoutClient extends AutoCloseable {
  /** Makes clients. An implementation is registered as a service. */
  interface Factory {
    CheckoutClient connect(Target target, Names names);
  }

  static CheckoutClient connect(Target target, Names names) {
    return ServiceLoader.load(Factory.class)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("No Java client is on the class path"))
        .connect(target, names);
  }

  /** Calls {@code then} once, on any thread, with what a PUT with that wait would have got. */
  void start(Names names, int number, Cart cart, Duration wait, Consumer<Answer> then);

  @Override
  void close();
}
