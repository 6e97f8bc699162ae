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
public final class Parsers extends JsonFactory {
  private static final long serialVersionUID = 1;
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final char REPLACEMENT = '\uFFFD';

  /** The bytes are not UTF-8. Its message ends a sentence that starts with what they are. */
  static final class NotUtf8 extends StreamReadException {
    private static final long serialVersionUID = 1;

    NotUtf8(String predicate) {
      super(null, predicate);
    }
  }

  private final boolean readsWideText;

  /** Reads only UTF-8. */
  public Parsers(JsonFactoryBuilder settings) {
    this(settings, false);
  }

  /** {@code readsWideText} leaves UTF-16 and UTF-32 to Jackson, in place of refusing them. */
  Parsers(JsonFactoryBuilder settings, boolean readsWideText) {
    super(settings.disable(Feature.CANONICALIZE_PROPERTY_NAMES));
    this.readsWideText = readsWideText;
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json) {
    return createParser(context, json, 0, json.length);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] json, int offset, int length) {
    return readsWideText && isWide(json, offset, length)
        ? super.createParser(context, json, offset, length)
        : createParser(context, text(json, offset, length));
  }

  static String text(byte[] json, int offset, int length) {
    if (isWide(json, offset, length)) {
      throw new NotUtf8("seems to be in UTF-16 or UTF-32. Send it in UTF-8");
    }
    String text = new String(json, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      ByteBuffer bytes = ByteBuffer.wrap(json, offset, length);
      try {
        UTF_8.newDecoder().decode(bytes);
      } catch (CharacterCodingException malformed) {
        throw new NotUtf8("is not UTF-8, at byte " + (bytes.position() - offset));
      }
    }
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  /** JSON begins with a character of ASCII, which has a zero byte only in those encodings. */
  private static boolean isWide(byte[] json, int at, int length) {
    return length >= 4
        && (json[at] == 0 || json[at + 1] == 0 || json[at + 2] == 0 || json[at + 3] == 0);
  }
}
