package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/**
 * Makes parsers that share no table of names. Jackson's table is copied whenever a parser meets a
 * new name, and senders choose the names. Without it Jackson would replace malformed UTF-8 unseen,
 * so this class decodes the bytes.
 */
final class Parsers extends JsonFactory {
  private static final long serialVersionUID = 1;
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final char REPLACEMENT = '\uFFFD';

  Parsers(JsonFactoryBuilder settings) {
    super(settings.disable(Feature.CANONICALIZE_PROPERTY_NAMES));
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json) {
    return createParser(context, json, 0, json.length);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json, int offset, int length) {
    String text = new String(json, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      try {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(json, offset, length));
      } catch (CharacterCodingException malformed) {
        throw new StreamReadException(null, "It is not UTF-8", malformed);
      }
    }
    return createParser(context, text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
  }
}
