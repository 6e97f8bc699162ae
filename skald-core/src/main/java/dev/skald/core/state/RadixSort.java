package dev.skald.core.state;

import java.util.Arrays;

/** Sorts numbers in a few short passes, between which it lets other threads run. */
final class RadixSort {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT = (1 << DIGIT_BITS) - 1;

  /** With fewer numbers, comparing them is quicker than clearing the counts. */
  private static final int MANY = 512;

  private static final int NUMBERS_A_BREATH = 8192;

  private final long[] spare;
  private final int[] starts;
  private final Runnable breathe;

  /** It sorts within arrays of up to that length. */
  RadixSort(int length, Runnable breathe) {
    spare = new long[length < MANY ? 0 : length];
    starts = new int[length < MANY ? 0 : DIGIT + 1];
    this.breathe = breathe;
  }

  /**
   * Sorts a stretch of unsigned numbers. Those that differ only in their {@code lowBits} must be in
   * order already.
   */
  void sort(long[] numbers, int from, int to, int lowBits) {
    if (to - from < MANY) {
      flipSigns(numbers, from, to);
      Arrays.sort(numbers, from, to);
      flipSigns(numbers, from, to);
      return;
    }
    long differing = 0;
    for (int i = from; i < to; i++) {
      differing |= numbers[i] ^ numbers[from];
    }
    differing &= -1L << lowBits;
    boolean inSpare = false;
    while (differing != 0) {
      int shift = Long.numberOfTrailingZeros(differing);
      distribute(inSpare ? spare : numbers, inSpare ? numbers : spare, from, to, shift);
      inSpare = !inSpare;
      differing &= ~((long) DIGIT << shift);
    }
    if (inSpare) {
      System.arraycopy(spare, from, numbers, from, to - from);
    }
  }

  private static void flipSigns(long[] numbers, int from, int to) {
    for (int i = from; i < to; i++) {
      numbers[i] ^= Long.MIN_VALUE;
    }
  }

  /** Orders the numbers by one digit, and keeps the order of those that agree in it. */
  private void distribute(long[] source, long[] target, int from, int to, int shift) {
    Arrays.fill(starts, 0);
    for (int i = from; i < to; i++) {
      starts[(int) (source[i] >>> shift) & DIGIT]++;
    }
    for (int digit = 0, start = from; digit <= DIGIT; digit++) {
      int count = starts[digit];
      starts[digit] = start;
      start += count;
    }
    for (int part = from; part < to; part += NUMBERS_A_BREATH) {
      breathe.run();
      for (int i = part, end = Math.min(to, part + NUMBERS_A_BREATH); i < end; i++) {
        target[starts[(int) (source[i] >>> shift) & DIGIT]++] = source[i];
      }
    }
  }
}
