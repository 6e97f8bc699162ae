package dev.skald.verify.http;

/**
 * A request.
 *
 * @param headers extra header lines, each ending in CRLF
 * @param timeoutMillis includes any wait for a connection
 */
public record Call(String method, String path, String headers, String body, int timeoutMillis) {
  private static final int TIMEOUT_MILLIS = 15_000;

  public static Call get(String path) {
    return new Call("GET", path, "", "", TIMEOUT_MILLIS);
  }

  public static Call post(String path, String body) {
    return new Call("POST", path, "", body, TIMEOUT_MILLIS);
  }

  public static Call put(String path, String body) {
    return new Call("PUT", path, "", body, TIMEOUT_MILLIS);
  }

  public Call header(String name, String value) {
    return new Call(method, path, headers + name + ": " + value + "\r\n", body, timeoutMillis);
  }

  public Call timeout(int millis) {
    return new Call(method, path, headers, body, millis);
  }
}
