package dev.skald.testsupport;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks a property on generated values. Seeds count up from the system property {@code seed},
 * which is 1 unless it is given, so a run repeats exactly.
 */
public final class Cases {
  private final SplittableRandom random;

  private Cases(long seed) {
    random = new SplittableRandom(seed);
  }

  /** For a test that draws everything from one generator of its own. */
  public static long firstSeed() {
    return Long.parseLong(System.getProperty("seed", "1"));
  }

  /** Runs that many cases. A failure names the seed that makes it the first case. */
  public static void check(int count, Consumer<Cases> property) {
    long first = firstSeed();
    for (int i = 0; i < count; i++) {
      try {
        property.accept(new Cases(first + i));
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("Fails with -Dseed=" + (first + i) + ": " + failure, failure);
      }
    }
  }

  /** A seed for a generator of the test's own. */
  public long seed() {
    return random.nextLong();
  }

  public boolean flag() {
    return random.nextBoolean();
  }

  /** The bounds are included. They are drawn often, and so is each order of magnitude. */
  public long between(long least, long most) {
    return switch (random.nextInt(8)) {
      case 0 -> least;
      case 1 -> most;
      case 2, 3, 4 -> within(random.nextLong() >> random.nextInt(Long.SIZE), least, most);
      default -> within(random.nextLong(), least, most);
    };
  }

  private long within(long number, long least, long most) {
    return number >= least && number <= most ? number : random.nextLong(least, most);
  }

  public int between(int least, int most) {
    return (int) between((long) least, most);
  }

  public long anyLong() {
    return between(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public int anyInt() {
    return between(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** Each number below {@code bound} is as likely as the others. */
  public int below(int bound) {
    return random.nextInt(bound);
  }

  public <T> T oneOf(T[] choices) {
    return choices[below(choices.length)];
  }

  public byte[] bytes(int mostLength) {
    byte[] bytes = new byte[between(0, mostLength)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) between(Byte.MIN_VALUE, Byte.MAX_VALUE);
    }
    return bytes;
  }

  public <T> List<T> list(int least, int most, Supplier<T> item) {
    return Stream.generate(item).limit(between(least, most)).toList();
  }
}
