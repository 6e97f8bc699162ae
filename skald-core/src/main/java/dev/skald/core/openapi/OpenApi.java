package dev.skald.core.openapi;

import dev.skald.api.App;
import dev.skald.core.json.Json;
import java.util.Map;

/** The OpenAPI 3.1 description of an application. */
public final class OpenApi {
  private OpenApi() {}

  /** The description, as JSON. */
  public static byte[] of(App app) {
    return Json.write(
        Map.of("openapi", "3.1.0", "info", Map.of("title", app.name(), "version", "1")));
  }
}
