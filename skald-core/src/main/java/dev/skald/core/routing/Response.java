package dev.skald.core.routing;

import dev.skald.core.json.Json;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/** An HTTP status and a JSON body, which from 400 up is a problem document. */
public record Response(int status, byte[] body) {
  public static Response ok(byte[] body) {
    return new Response(200, body);
  }

  public static Response problem(int status, String detail) {
    return new Response(status, Json.write(new Problem(title(status), status, detail)));
  }

  public static Response read(Input in) {
    return new Response(in.varint(), in.bytes());
  }

  public void writeTo(Output out) {
    out.varint(status).bytes(body);
  }

  private record Problem(String title, int status, String detail) {}

  private static String title(int status) {
    return switch (status) {
      case 401 -> "Not authenticated";
      case 403 -> "Not allowed";
      case 404 -> "Not found";
      case 405 -> "Method not allowed";
      case 409 -> "Conflict";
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
