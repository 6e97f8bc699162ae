package dev.skald.verify.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A response, or the lack of one. */
public record Answer(int status, byte[] body, int retryAfterSeconds) {
  /** No byte of the request left this process. */
  public static final Answer NOT_SENT = new Answer(-1, new byte[0], 0);

  /** The request left, and the connection broke or the time ran out. */
  public static final Answer LOST = new Answer(0, new byte[0], 0);

  /** Whether a status says that the attempt had no effect. */
  public static boolean refused(int status) {
    return status == 429 || status == NOT_SENT.status;
  }

  /** Whether a status leaves open if the attempt had an effect. */
  public static boolean unknown(int status) {
    return status == 503 || status == LOST.status;
  }

  /** Whether the contract says to try again. */
  public boolean passing() {
    return refused(status) || unknown(status);
  }

  /** A missing node if the body is not JSON. */
  public JsonNode json() {
    try {
      return JsonMapper.shared().readTree(body);
    } catch (JacksonException e) {
      return MissingNode.getInstance();
    }
  }

  public String text() {
    return new String(body, UTF_8);
  }

  @Override
  public String toString() {
    return status + " " + new String(body, 0, Math.min(body.length, 300), UTF_8);
  }
}
