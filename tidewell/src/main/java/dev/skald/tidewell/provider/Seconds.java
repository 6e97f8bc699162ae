package dev.skald.tidewell.provider;

import java.util.Arrays;

/** Counts events by the second. Times are milliseconds from 0, and never go back. */
final class Seconds {
  /** The events in each of the last thousand milliseconds, and their sum. */
  private final int[] window = new int[1000];

  private int inWindow;
  private long latest;
  private int[] counts = new int[64];
  private int[] peaks = new int[64];

  void add(long now) {
    for (long milli = Math.max(latest, now - window.length) + 1; milli <= now; milli++) {
      inWindow -= window[(int) (milli % window.length)];
      window[(int) (milli % window.length)] = 0;
    }
    latest = now;
    window[(int) (now % window.length)]++;
    inWindow++;
    int second = (int) (now / 1000);
    if (second >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * second);
      peaks = Arrays.copyOf(peaks, 2 * second);
    }
    counts[second]++;
    peaks[second] = Math.max(peaks[second], inWindow);
  }

  /** The events in each whole second up to {@code now}. */
  int[] counts(long now) {
    return Arrays.copyOf(counts, (int) (now / 1000) + 1);
  }

  /** For each second, the most events in a thousand milliseconds that end with one of its own. */
  int[] peaks(long now) {
    return Arrays.copyOf(peaks, (int) (now / 1000) + 1);
  }
}
