package dev.skald.bank;

import dev.skald.api.Recurrence;
import java.time.ZoneId;

/** A transfer made each month on {@code day}, at nine in the morning in {@code zone}. */
public record StandingOrder(String name, String to, long amount, int day, ZoneId zone) {
  public StandingOrder {
    Check.name("name", name);
    Check.name("to", to);
    Check.amount(amount);
    Check.that(day >= 1 && day <= 28, "day must be from 1 to 28, which every month has");
  }

  Recurrence recurrence() {
    return Recurrence.cron("0 9 " + day + " * *", zone);
  }
}
