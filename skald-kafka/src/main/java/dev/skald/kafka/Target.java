package dev.skald.kafka;

import java.util.List;
import java.util.concurrent.ExecutionException;

/** What the sink's records go to. */
interface Target {
  /**
   * Tries each delivery, and returns their outcomes in the same order. None takes effect ahead of
   * an earlier one with its key, and none takes effect again if it is repeated.
   *
   * @param lastChance whether an invalid call is to be refused for good
   * @throws ExecutionException if the request failed as a whole, which is no record's fault
   */
  List<Outcome> send(List<Delivery> batch, boolean lastChance)
      throws ExecutionException, InterruptedException;
}
