package dev.skald.verify.audit;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Names;
import dev.skald.verify.history.Status;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One client's checkouts, against their sagas, orders and charges. */
final class CheckoutCheck {
  /** The contract's 30 seconds, less a second for the difference between clocks' rates. */
  private static final long DEADLINE_MICROS = 29_000_000;

  private static final Status[] STATUSES = Status.values();

  private final Names names;
  private final Accounts items;
  private final Accounts wallets;
  private final Inspector inspector;
  private final Findings findings;
  private final Audit.Options options;
  private final BitSet recorded = new BitSet();
  private final Tally lastStatus = new Tally();

  CheckoutCheck(
      Names names,
      Accounts items,
      Accounts wallets,
      Inspector inspector,
      Findings findings,
      Audit.Options options) {
    this.names = names;
    this.items = items;
    this.wallets = wallets;
    this.inspector = inspector;
    this.findings = findings;
    this.options = options;
  }

  /** The first pass: checks what the client was told, and finds out how the saga ended. */
  void settle(Checkout checkout) {
    int number = checkout.number();
    Cart cart = checkout.cart();
    recorded.set(number);
    wallets.demand(cart.customer(), cart.walletAmount());
    for (int i = 0; i < cart.items().length; i++) {
      items.demand(cart.items()[i], cart.quantities()[i]);
    }
    for (int i = 1; i < checkout.seen().size(); i++) {
      follows(checkout, checkout.seen().get(i - 1), checkout.seen().get(i));
    }
    Status told = toldEnd(checkout);
    if (told != null && number % options.oneIn() != 0) {
      ended(checkout, told);
      return;
    }
    inspector.saga(
        names.sagaPath(number),
        (status, body) -> {
          findings.check(
              Promise.ENDS,
              status.ended() || status == Status.MISSING,
              () -> describe(checkout) + " is still " + body);
          boolean forgotten = status == Status.MISSING && options.sagasExpire();
          ended(checkout, forgotten && told != null ? told : status);
        });
  }

  private static @Nullable Status toldEnd(Checkout checkout) {
    for (Status status : checkout.seen()) {
      if (status.ended()) {
        return status;
      }
    }
    return null;
  }

  private void ended(Checkout checkout, Status last) {
    lastStatus.set(checkout.number(), last.ordinal());
    checkout.seen().forEach(seen -> follows(checkout, seen, last));
    checkout.echoes().forEach(echo -> follows(checkout, echo, last));
    if (checkout.seen().isEmpty() && checkout.echoes().isEmpty() && !checkout.uncertain()) {
      findings.check(
          Promise.REFUSALS,
          last == Status.MISSING,
          () -> describe(checkout) + " was only ever refused, but is " + last);
    }
  }

  private void follows(Checkout checkout, Status earlier, Status later) {
    Supplier<String> evidence = () -> describe(checkout) + " was " + earlier + ", then " + later;
    if (earlier != Status.MISSING) {
      findings.check(Promise.DURABLE, later != Status.MISSING, evidence);
      findings.check(Promise.ENDS, later == Status.MISSING || earlier.mayBecome(later), evidence);
    }
  }

  /**
   * The second pass, once no saga is running: checks a checkout's effects, and adds them up.
   *
   * @return whether it completed, or was undone because a step had cause to refuse
   */
  boolean account(Checkout checkout, Ledger.Book book) {
    int number = checkout.number();
    Cart cart = checkout.cart();
    Status last = STATUSES[(int) lastStatus.get(number)];
    boolean completed = last == Status.COMPLETED;
    if (completed) {
      wallets.use(cart.customer(), cart.walletAmount());
      for (int i = 0; i < cart.items().length; i++) {
        items.use(cart.items()[i], cart.quantities()[i]);
      }
      findings.check(
          Promise.CONSERVED, !cart.doomed(), () -> describe(checkout) + " should have been undone");
    }
    boolean caused = last == Status.COMPENSATED && hasCause(cart);
    if (last == Status.COMPENSATED) {
      long took = checkout.ended() - checkout.intended();
      boolean timed = toldEnd(checkout) != null || checkout.seen().contains(Status.COMPENSATING);
      findings.check(
          Promise.CAUSE,
          caused || !timed || took >= DEADLINE_MICROS,
          () -> describe(checkout) + " was undone after only " + took / 1000 + " ms");
    }
    if (checkout.shipment() != null) {
      findings.check(
          Promise.LINEARIZABLE,
          matches(JsonMapper.shared().readTree(checkout.shipment()), checkout, completed, book),
          () -> describe(checkout) + " had ended, but shipped " + checkout.shipment());
    }
    checkCharges(checkout, completed, book);
    if (number % options.oneIn() == 0) {
      inspector.state(
          names.orderPath(number),
          order ->
              findings.check(
                  Promise.CONSERVED,
                  matches(order.path("shipment"), checkout, completed, book),
                  () -> describe(checkout) + " is " + last + ", and its order is " + order));
    }
    return completed || caused;
  }

  private boolean hasCause(Cart cart) {
    return cart.doomed()
        || wallets.mayHaveRunShort(cart.customer())
        || Arrays.stream(cart.items()).anyMatch(items::mayHaveRunShort);
  }

  private void checkCharges(Checkout checkout, boolean completed, Ledger.Book book) {
    long charges = book.charges.get(checkout.number());
    long kept = book.unrefunded.get(checkout.number());
    long owed = completed ? checkout.cart().cardAmount() : 0;
    Supplier<String> evidence =
        () ->
            "%s owes the provider %d, and has %d unrefunded from %d charges"
                .formatted(describe(checkout), owed, kept, charges);
    findings.check(Promise.ONCE, charges <= 1, evidence);
    findings.check(Promise.CONSERVED, kept == owed, evidence);
  }

  private boolean matches(
      JsonNode shipment, Checkout checkout, boolean completed, Ledger.Book book) {
    if (!completed) {
      return shipment.isNull();
    }
    Cart cart = checkout.cart();
    JsonNode lines = shipment.path("lines");
    boolean same =
        shipment.path("customer").asString("").equals(names.wallet(cart.customer()))
            && shipment.path("walletAmount").asLong(-1) == cart.walletAmount()
            && shipment.path("cardAmount").asLong(-1) == cart.cardAmount()
            && lines.size() == cart.items().length;
    for (int i = 0; same && i < lines.size(); i++) {
      same =
          lines.path(i).path("sku").asString("").equals(names.item(cart.items()[i]))
              && lines.path(i).path("quantity").asLong(-1) == cart.quantities()[i];
    }
    JsonNode charge = shipment.path("chargeId");
    return same
        && (cart.cardAmount() == 0
            ? charge.isNull()
            : charge.asString("").hashCode() == book.chargeIdHash.get(checkout.number()));
  }

  /** Finds charges under this client's prefix for checkouts that it never sent. */
  void checkStrays(Ledger.Book book) {
    book.charges
        .keys()
        .filter(number -> book.charges.get(number) > 0 && !recorded.get(number))
        .forEach(
            n -> findings.broke(Promise.CONSERVED, names.checkout(n) + " was charged, not sent"));
  }

  private String describe(Checkout checkout) {
    return "%s (sent at %.3f s, told %s)"
        .formatted(names.checkout(checkout.number()), checkout.intended() / 1e6, checkout.seen());
  }
}
