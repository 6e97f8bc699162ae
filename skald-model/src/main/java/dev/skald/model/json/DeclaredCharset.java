package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The character set that a {@code Content-Type} declares. */
public final class DeclaredCharset {
  private static final Pattern PARAMETER = Pattern.compile("(?i);\\s*charset=\"?([^\\s;\"]+)");

  private DeclaredCharset() {}

  /** UTF-8 if it declares none. Throws IllegalArgumentException if the JVM lacks the one named. */
  public static Charset of(@Nullable String contentType) {
    if (contentType == null || contentType.indexOf(';') < 0) {
      return UTF_8;
    }
    Matcher declared = PARAMETER.matcher(contentType);
    return declared.find() ? Charset.forName(declared.group(1)) : UTF_8;
  }

  /**
   * The JSON in an encoding of Unicode, which {@link Parsers} tells apart and checks. A byte order
   * mark outranks the header. A name that is no charset's declares nothing.
   */
  public static byte[] inUnicode(byte[] json, @Nullable String contentType) {
    Charset charset;
    try {
      charset = of(contentType);
    } catch (IllegalArgumentException unknown) {
      return json;
    }
    if (charset.name().startsWith("UTF-") || charset.equals(US_ASCII) || Json.hasMark(json)) {
      return json;
    }
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(json)).toString().getBytes(UTF_8);
    } catch (CharacterCodingException malformed) {
      throw new BadJsonException("The body is not in " + charset + ", as its Content-Type says");
    }
  }
}
