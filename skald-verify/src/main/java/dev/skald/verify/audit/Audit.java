package dev.skald.verify.audit;

import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Entry.ProbeRead;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.Entry.ReminderSeen;
import dev.skald.verify.history.Entry.Surprise;
import dev.skald.verify.history.History;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Checks the histories of all of a run's clients together, once their load has ended. */
public final class Audit {
  /**
   * How to audit.
   *
   * @param patience how long sagas, forwards and reminders may take to finish
   * @param oneIn read back only one in this many wallets, items, orders and ended sagas
   * @param sagasExpire whether retention is so short that an ended saga may be forgotten
   */
  public record Options(Duration patience, int oneIn, boolean sagasExpire) {
    public Options {
      if (oneIn < 1 || patience.isNegative()) {
        throw new IllegalArgumentException(
            "An audit reads one in 1 or more, and waits 0 s or more");
      }
    }
  }

  /** Hears what the audit learns on its way, to make figures of it. */
  public interface Listener {
    default void entry(Names names, Entry entry) {}

    /** A checkout is finished if it completed, or was undone because a step had cause to refuse. */
    default void checkout(Checkout checkout, boolean finished, long providerMicros) {}

    default void reminder(long dueAt, long firedAt) {}
  }

  private final Options options;
  private final Listener listener;
  private final Findings findings = new Findings();
  private final Inspector inspector;
  private final ReminderCheck reminders;
  private final Map<String, Accounts> items = new HashMap<>();
  private final Map<String, Accounts> wallets = new HashMap<>();
  private final Map<Names, CheckoutCheck> checkouts = new HashMap<>();
  private final Map<Names, EventCheck> events = new HashMap<>();
  private final Map<String, ProbeCheck> probes = new HashMap<>();

  /** {@code source} makes one attempt at a GET of each path. */
  public Audit(Function<List<String>, List<Answer>> source, Options options, Listener listener) {
    this.options = options;
    this.listener = listener;
    inspector = new Inspector(source, findings, options);
    reminders = new ReminderCheck(inspector, findings, listener);
  }

  /** Asks for the ledger only when every saga has ended. Call it once. */
  public Findings run(History history, Supplier<Ledger> provider) {
    try {
      history.forEach(this::take);
      events.forEach((names, check) -> check.check(names, inspector, findings));
      probes.values().forEach(probe -> probe.check(inspector, findings));
      inspector.flush();
      account(history, provider.get());
    } catch (Inspector.Unreadable e) {
      findings.broke(Promise.ANSWERS, String.valueOf(e.getMessage()));
    }
    return findings;
  }

  private void take(Names names, Entry entry) {
    listener.entry(names, entry);
    switch (entry) {
      case Checkout checkout -> checkouts(names).settle(checkout);
      case Calls calls -> takeCalls(names, calls);
      case ProbeWrite write -> probe(names, write.probe()).add(write);
      case ProbeRead read -> probe(names, read.probe()).add(read);
      case ReminderSeen seen -> reminders.check(names, seen);
      case Surprise surprise -> findings.broke(Promise.ANSWERS, names.client() + ": " + surprise);
      default -> {}
    }
  }

  private void takeCalls(Names names, Calls calls) {
    switch (calls.kind()) {
      case RESTOCK -> items(names).supply(calls);
      case DEPOSIT -> wallets(names).supply(calls);
      case EVENT, FORWARD -> events.computeIfAbsent(names, unused -> new EventCheck()).add(calls);
      case REMIND -> reminders.check(names, calls);
    }
  }

  private void account(History history, Ledger ledger) {
    history.forEach(
        (names, entry) -> {
          if (entry instanceof Checkout checkout) {
            Ledger.Book book = ledger.book(names);
            boolean finished = checkouts(names).account(checkout, book);
            listener.checkout(checkout, finished, book.heldMicros.get(checkout.number()));
          }
        });
    checkouts.forEach((names, check) -> check.checkStrays(ledger.book(names)));
    items.values().forEach(accounts -> accounts.check(inspector, findings, options.oneIn()));
    wallets.values().forEach(accounts -> accounts.check(inspector, findings, options.oneIn()));
    inspector.flush();
  }

  private Accounts items(Names names) {
    return items.computeIfAbsent(names.run(), unused -> Accounts.ofItems(names));
  }

  private Accounts wallets(Names names) {
    return wallets.computeIfAbsent(names.run(), unused -> Accounts.ofWallets(names));
  }

  private CheckoutCheck checkouts(Names names) {
    return checkouts.computeIfAbsent(
        names,
        unused ->
            new CheckoutCheck(names, items(names), wallets(names), inspector, findings, options));
  }

  private ProbeCheck probe(Names names, int number) {
    return probes.computeIfAbsent(names.probe(number), ProbeCheck::new);
  }
}
