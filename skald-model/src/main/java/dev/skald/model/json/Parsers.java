package dev.skald.model.json;

import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/**
 * A factory that takes a document of under four bytes to be UTF-8. JDK 25.0.3 miscompiles Jackson's
 * detection of the encoding: after many documents of two bytes, it reads past the end of one of
 * one.
 */
final class Parsers extends JsonFactory {
  private static final long serialVersionUID = 1;
  private static final int BYTES_TO_DETECT = 4;

  private final JsonFactory ofUtf8;

  Parsers(JsonFactoryBuilder settings) {
    super(settings);
    ofUtf8 = settings.disable(Feature.CHARSET_DETECTION).build();
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json) {
    return createParser(context, json, 0, json.length);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json, int offset, int length) {
    return length < BYTES_TO_DETECT
        ? ofUtf8.createParser(context, json, offset, length)
        : super.createParser(context, json, offset, length);
  }
}
