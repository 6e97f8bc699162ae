package dev.skald.node.outbound;

/**
 * How many requests an origin's HTTP/2 connections take in their lives. Servers end a connection
 * after so many, with no warning, and the requests that cross that GOAWAY are in doubt. So a
 * connection stops where the server may, and only later ones go further.
 */
final class RequestsPerConnection {
  /** The default of nginx. */
  private static final int FIRST = 1000;

  /** A connection has about a billion stream ids. */
  private static final int MOST = 100_000_000;

  private int limit = FIRST;

  int limit() {
    return limit;
  }

  /** A connection has carried so many, and the server would take more. Limits are mostly round. */
  void allowed(int requests) {
    int next = 10;
    while (next <= requests && next < MOST) {
      next *= 10;
    }
    limit = Math.max(limit, next);
  }

  /** The server has ended a connection after so many, while more were on their way. */
  void cutOffAfter(int requests) {
    limit = Math.max(1, requests);
  }
}
