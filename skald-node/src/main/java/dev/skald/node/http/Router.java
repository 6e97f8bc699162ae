package dev.skald.node.http;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Decides what to do with one loop's requests. */
public interface Router {
  /** Serves a request whose body has arrived, and calls {@code done} once, on the same loop. */
  interface Action {
    void run(byte[] body, Consumer<Answer> done) throws Rejection;
  }

  /**
   * What to do with a request.
   *
   * @param authenticated whether the client has proved itself, which earns it more room
   * @param bulky whether its answer may be long, and can't be had again by a repeat
   * @param read whether it reads an object, so that in a flood its answer may yield to other work
   */
  record Route(int maxBody, boolean authenticated, boolean bulky, boolean read, Action action) {}

  /**
   * Called before the body is read, so that a rejected request takes no memory.
   *
   * @param hurried becomes true once its client has gone, or the node is stopping or is short of
   *     connections
   */
  Route route(RequestHead head, BooleanSupplier hurried) throws Rejection;

  /** Hears of each request that the server or the router turned down. */
  void rejected(int status);
}
