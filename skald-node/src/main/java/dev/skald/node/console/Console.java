package dev.skald.node.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The console's files. They hold no data, so they are served without a token. */
public final class Console {
  /** A file, with every header that must go with it. */
  public record File(Map<String, String> headers, byte[] body) {}

  private static final Pattern PATH =
      Pattern.compile("/console(?:/([a-z]{1,32}\\.(?:css|js|svg))?)?");

  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  // Trusted Types with no policy makes the browser refuse every way to turn text into markup.
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, File> LOADED = new ConcurrentHashMap<>();

  private Console() {}

  /** The file for a request's path, such as {@code /console}, without its query. */
  public static Optional<File> find(String path) {
    Matcher match = PATH.matcher(path);
    if (!match.matches()) {
      return Optional.empty();
    }
    String name = match.group(1) == null ? "index.html" : match.group(1);
    return Optional.ofNullable(LOADED.computeIfAbsent(name, Console::load));
  }

  private static @Nullable File load(String name) {
    try (InputStream in = Console.class.getResourceAsStream(name)) {
      if (in == null) {
        return null;
      }
      String extension = name.substring(name.indexOf('.') + 1);
      return new File(
          Map.of(
              "content-type", MEDIA_TYPES.getOrDefault(extension, "application/octet-stream"),
              "content-security-policy", POLICY,
              "x-content-type-options", "nosniff",
              "referrer-policy", "no-referrer",
              "cache-control", "no-cache"),
          in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
