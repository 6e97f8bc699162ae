package dev.skald.model.json;

import tools.jackson.databind.JsonNode;

/** The body of every error, in the form of RFC 9457. */
public record ProblemDocument(String title, int status, String detail) {
  public static byte[] toJson(int httpStatus, String detail) {
    return Json.write(new ProblemDocument(title(httpStatus), httpStatus, detail));
  }

  /**
   * Whether {@code body} is Skald's own document for that status, and so not a proxy's. Clients
   * tell by the fields and the title, so those must not change between releases.
   */
  public static boolean describes(JsonNode body, int httpStatus) {
    return body.size() == 3
        && body.path("status").intValue(0) == httpStatus
        && body.path("title").stringValue("").equals(title(httpStatus))
        && body.path("detail").isString();
  }

  public static String title(int status) {
    return switch (status) {
      case 401 -> "Not authenticated";
      case 403 -> "Not allowed";
      case 404 -> "Not found";
      case 405 -> "Method not allowed";
      case 409 -> "Conflict";
      case 410 -> "Gone";
      case 412 -> "Out of order";
      case 413 -> "Too large";
      case 422 -> "Refused";
      case 429 -> "Too busy; nothing was done";
      case 500 -> "Failed; nothing was done";
      case 503 -> "Outcome unknown; repeat the request";
      default -> "Bad request";
    };
  }
}
