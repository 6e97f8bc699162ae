package dev.skald.core.relay;

/** What a router offers its neighbours. Sent by position: add only at the end. */
enum RouterStanding {
  READY,
  /** It forwards, but its code is cold or its links are not all open, so others are better. */
  STARTING,
  /** It is stopping or draining, or may not know every node's address. */
  CLOSED,
  /** It is slower than the other routers, and this host is one that it would shed. */
  SLOW
}
