package dev.skald.bank;

import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Outcome;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.List;
import java.util.Map;

/**
 * An account, which is open while it has an owner.
 *
 * @param number given by the clearing house soon after opening, and empty until then
 * @param underWay work that will come back to this account, which can't close before it has
 */
public record Account(String owner, String number, long balance, int underWay) {
  public static final Account CLOSED = new Account("", "", 0, 0);

  private static final Keyed<Standing> ORDERS = new Keyed<>("orders", Standing.class);
  private static final int ORDERS_PER_PAGE = 100;

  @Exposed
  public record Open(String owner) implements Event<Account> {
    public Open {
      Check.name("owner", owner);
    }

    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      if (account.exists()) {
        throw new Refusal("the account is open already");
      }
      if (turn.key().length() > Check.LONGEST_NAME) {
        throw new Refusal("the account's key is too long");
      }
      turn.call(new Clearing.Register(owner), new Registered());
      return new Account(owner, "", 0, 1);
    }
  }

  /** The clearing house's answer to {@link Open}. Without a number, the account is internal. */
  public record Registered() implements Callback<Account, String> {
    @Override
    public Account apply(Account account, Outcome<String> outcome, Turn<Account> turn) {
      String number = outcome instanceof Outcome.Done<String>(String given) ? given : "";
      return new Account(account.owner, number, account.balance, account.underWay - 1);
    }
  }

  @Exposed
  public record Deposit(long amount) implements Event<Account> {
    public Deposit {
      Check.amount(amount);
    }

    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      return account.ifOpen().plus(amount, 0);
    }
  }

  /** Deletes the account with its orders and journal, and returns the amount to hand over. */
  @Exposed
  public record Close() implements Command<Account, Long> {
    @Override
    public Reply<Account, Long> apply(Account account, Turn<Account> turn) throws Refusal {
      if (account.ifOpen().underWay > 0) {
        throw new Refusal("the account has work under way");
      }
      turn.delete();
      return turn.reply(CLOSED, account.balance);
    }
  }

  /** Takes a payment's money, and keeps the account open for its possible return. */
  public record Debit(long amount) implements Step<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      if (account.ifOpen().balance < amount) {
        throw new Refusal("not enough money");
      }
      return account.plus(-amount, 1);
    }

    @Override
    public Account undo(Account account, Turn<Account> turn) {
      return account.plus(amount, -1);
    }
  }

  /** Keeps the account open for a payment that is coming. */
  public record Expect() implements Step<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      return account.ifOpen().plus(0, 1);
    }

    @Override
    public Account undo(Account account, Turn<Account> turn) {
      return account.plus(0, -1);
    }
  }

  /** Ends a {@link Debit} or an {@link Expect}, and pays in {@code amount}. It never refuses. */
  public record Settle(long amount) implements Step<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) {
      return account.plus(amount, -1);
    }

    @Override
    public Account undo(Account account, Turn<Account> turn) {
      return account.plus(-amount, 1);
    }
  }

  /** A standing order, and how its latest payment went. */
  public record Standing(StandingOrder order, String latest) {}

  /** Adds a standing order, or replaces the one of that name. */
  @Exposed
  public record SetOrder(StandingOrder order) implements Event<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      turn.put(ORDERS, order.name(), new Standing(order, "not due yet"));
      turn.schedule(order.name(), order.recurrence(), new OrderDue(order.name()));
      return account.ifOpen();
    }
  }

  @Exposed
  public record CancelOrder(String name) implements Event<Account> {
    public CancelOrder {
      Check.name("name", name);
    }

    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      turn.remove(ORDERS, name);
      turn.cancel(name);
      return account.ifOpen();
    }
  }

  /** A page of standing orders, from the first whose name follows {@code after}. */
  @Exposed
  public record Orders(String after) implements Query<Account, List<Standing>> {
    @Override
    public List<Standing> read(Account account, View view) {
      return view.page(ORDERS, after, ORDERS_PER_PAGE).stream().map(Map.Entry::getValue).toList();
    }
  }

  public record OrderDue(String name) implements Event<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) {
      StandingOrder order = turn.get(ORDERS, name).orElseThrow().order();
      String id = turn.key() + "/" + name + "/" + turn.dueAt();
      Transfer transfer = new Transfer(turn.key(), order.to(), order.amount());
      turn.start(Transfer.SAGA, id, transfer, new OrderEnded(name));
      return account.plus(0, 1);
    }
  }

  public record OrderEnded(String name) implements Callback<Account, Void> {
    @Override
    public Account apply(Account account, Outcome<Void> outcome, Turn<Account> turn) {
      String latest = outcome instanceof Outcome.Refused<Void>(String reason) ? reason : "paid";
      turn.get(ORDERS, name)
          .ifPresent(standing -> turn.put(ORDERS, name, new Standing(standing.order(), latest)));
      return account.plus(0, -1);
    }
  }

  private boolean exists() {
    return !owner.isEmpty();
  }

  private Account ifOpen() throws Refusal {
    if (!exists()) {
      throw new Refusal("there is no such account");
    }
    return this;
  }

  private Account plus(long amount, int work) {
    return new Account(owner, number, Math.addExact(balance, amount), underWay + work);
  }
}
