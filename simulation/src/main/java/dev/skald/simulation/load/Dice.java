package dev.skald.simulation.load;

import dev.skald.simulation.lab.Flaw;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A load's choices. */
public final class Dice {
  private final RandomGenerator random;
  private final double throwChance;
  private final double hangChance;
  private final Client client;

  /** The chances are those of a {@link #flaw}. */
  public Dice(RandomGenerator random, Client client, double throwChance, double hangChance) {
    this.random = random;
    this.client = client;
    this.throwChance = throwChance;
    this.hangChance = hangChance;
  }

  boolean chance(double chance) {
    return random.nextDouble() < chance;
  }

  /** From {@code least} to {@code most}, both included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** From one to {@code most} keys, which fall on other shards in each run. */
  List<String> keys(String prefix, int most) {
    int first = random.nextInt(1000);
    return IntStream.range(first, first + between(1, most)).mapToObj(i -> prefix + i).toList();
  }

  /** Whether any handler may hang in this run. */
  boolean hangs() {
    return hangChance > 0;
  }

  /** A number of bytes: mostly none, and now and then enough to fill a batch. */
  int padding() {
    return chance(0.2) ? between(1, chance(0.02) ? 600_000 : 3000) : 0;
  }

  /** Usually none. */
  Flaw flaw() {
    if (chance(hangChance)) {
      return Flaw.hanging(client.newName("hang"), between(1, 4));
    }
    return chance(throwChance) ? Flaw.throwing(client.newName("throw"), between(1, 3)) : Flaw.NONE;
  }
}
