package dev.skald.core.request;

import dev.skald.core.json.Json;

/** The body of every error, in the form of RFC 9457. */
public record ProblemDocument(String title, int status, String detail) {
  public static byte[] toJson(int httpStatus, String detail) {
    return Json.write(new ProblemDocument(title(httpStatus), httpStatus, detail));
  }

  private static String title(int status) {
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
