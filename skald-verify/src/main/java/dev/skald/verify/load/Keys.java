package dev.skald.verify.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A way to choose numbered keys. */
@FunctionalInterface
public interface Keys {
  int next(RandomGenerator random);

  static Keys only(int key) {
    return random -> key;
  }

  static Keys even(int from, int count) {
    return random -> from + random.nextInt(count);
  }

  /** Zipf's law: key k comes up in proportion to 1 / (k + 1)^skew. A skew of 0 is even. */
  static Keys skewed(int count, double skew) {
    if (skew == 0) {
      return even(0, count);
    }
    // The popular keys get exact weights. The rest follow the integral, which needs no table.
    double[] head = new double[Math.min(count, 1024)];
    double sum = 0;
    for (int k = 0; k < head.length; k++) {
      sum += Math.pow(k + 1, -skew);
      head[k] = sum;
    }
    double headWeight = sum;
    double power = skew == 1 ? 1e-6 : 1 - skew;
    double tailStart = Math.pow(head.length + 0.5, power);
    double total = headWeight + (Math.pow(count + 0.5, power) - tailStart) / power;
    return random -> {
      double draw = random.nextDouble() * total;
      if (draw < headWeight) {
        int found = Arrays.binarySearch(head, draw);
        return found >= 0 ? found : -found - 1;
      }
      double rank = Math.pow(tailStart + (draw - headWeight) * power, 1 / power);
      return Math.min(count - 1, (int) (rank - 0.5));
    };
  }
}
