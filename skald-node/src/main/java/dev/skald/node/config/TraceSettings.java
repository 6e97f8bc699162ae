package dev.skald.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The OTLP/HTTP address for spans, and the headers that go with them. Both may hold secrets. */
public record TraceSettings(URI collector, Map<String, String> headers) {
  private static final Pattern HEADER = Pattern.compile(" *([\\w.-]+) *=([ -~]+)");

  /** Reads {@code NAME=VALUE,NAME=VALUE}, as OpenTelemetry writes it. No error quotes the text. */
  static Map<String, String> parseHeaders(String text) {
    Map<String, String> headers = new LinkedHashMap<>();
    for (String pair : text.split(",", -1)) {
      Matcher header = HEADER.matcher(unescaped(pair));
      if (!header.matches()) {
        throw new ConfigException("it is not NAME=VALUE,NAME=VALUE, in ASCII");
      }
      headers.put(header.group(1), header.group(2).strip());
    }
    return headers;
  }

  private static String unescaped(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException quotingIt) {
      throw new ConfigException("write a percent sign as %25");
    }
  }

  @Override
  public String toString() {
    return collector.getHost();
  }
}
