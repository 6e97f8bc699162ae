package dev.skald.tickets.loyalty;

import dev.skald.api.Event;
import dev.skald.api.Turn;

/** The next build's customer, with one more field and one more handler. */
public record Customer(int tickets, long spentCents, int points) {
  public record Issue(long cents) implements Event<Customer> {
    @Override
    public Customer apply(Customer customer, Turn<Customer> turn) {
      return new Customer(customer.tickets + 1, customer.spentCents + cents, customer.points);
    }
  }

  public record Award() implements Event<Customer> {
    @Override
    public Customer apply(Customer customer, Turn<Customer> turn) {
      return new Customer(customer.tickets, customer.spentCents, customer.points + 1);
    }
  }
}
