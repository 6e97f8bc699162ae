package dev.skald.core.pace;

/**
 * One shard's held-back calls to one service.
 *
 * @param calls how many are in lines that have fallen behind
 * @param millis how long the oldest of those has waited
 * @param waits whether some call waits only for the pace
 * @param sound whether the service answers such calls promptly, and seldom fails them
 */
public record Backlog(int calls, long millis, boolean waits, boolean sound) {
  public static final Backlog NONE = new Backlog(0, 0, false, false);
}
