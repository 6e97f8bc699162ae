package dev.skald.core.host;

import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import java.util.List;
import java.util.function.Consumer;

/** One loop's part of the core: its shards, and its clients' requests. Use it only on that loop. */
public final class Worker {
  /** Opens and starts this loop's replicas. */
  public void start() {}

  /** Takes a frame. It runs none of the application's code. */
  public void receive(int node, byte[] frame) {}

  /** Takes requests, in order for each object, and answers them all, within 5 s beyond any wait. */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {}

  /**
   * Ends a round of the loop: runs turns, proposes batches and sends frames. The application's code
   * runs only in here. Returns true if it should be called again without waiting for an event.
   */
  public boolean work() {
    return false;
  }

  /**
   * The thread in {@link #work} was abandoned in the application's code, and this is its successor.
   */
  public void abandonTurn() {}
}
