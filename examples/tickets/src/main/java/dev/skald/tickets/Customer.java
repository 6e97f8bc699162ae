package dev.skald.tickets;

import dev.skald.api.Event;
import dev.skald.api.Turn;

/** What one customer has bought. */
public record Customer(int tickets, long spentCents) {
  /** Gives the customer a paid ticket. It follows the point of no return, so it needs no undo. */
  public record Issue(long cents) implements Event<Customer> {
    @Override
    public Customer apply(Customer customer, Turn<Customer> turn) {
      return new Customer(customer.tickets + 1, customer.spentCents + cents);
    }
  }
}
