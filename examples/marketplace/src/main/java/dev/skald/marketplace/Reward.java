package dev.skald.marketplace;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;

/** Turns a buyer's points into money on their account. They keep the points if the bank refuses. */
public record Reward(String buyer, int points, String account) {
  public static final Saga<Reward, Long> SAGA = Saga.of("reward", Reward.class, Reward::plan);

  public Reward {
    if (points < 1) {
      throw new IllegalArgumentException("points must be positive");
    }
  }

  private static Result<Long> plan(Plan<Reward> plan) {
    Result<Long> cents =
        plan.step("redeem", (reward, done) -> new Loyalty.Redeem(reward.buyer, reward.points))
            .map(Loyalty.Credit::cents);
    plan.step("pay", (reward, done) -> new Bank.Transfer(reward.account, done.get(cents)));
    return cents;
  }
}
