package dev.skald.model.json;

import dev.skald.model.value.Excerpt;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.exc.InvalidDefinitionException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;

/** Turns Jackson's failures into short sentences that name the field and nothing of Java. */
final class Problems {
  private static final int MAX_PATH = 120;
  private static final int MAX_TEXT = 400;
  static final Set<Class<?>> WHOLE_NUMBERS =
      Set.of(
          long.class,
          int.class,
          short.class,
          byte.class,
          Long.class,
          Integer.class,
          Short.class,
          Byte.class,
          BigInteger.class);

  private static final Map<Class<?>, String> EXAMPLES =
      Map.of(
          Instant.class, ", such as \"2030-01-31T09:00:00Z\"",
          LocalDate.class, ", such as \"2030-01-31\"",
          Duration.class, ", such as \"PT5S\"");

  /** A failure that is already in our words. It gathers its path as it passes through Jackson. */
  private static final class Worded extends DatabindException {
    private static final long serialVersionUID = 1;
    private final boolean wholeSentence;

    Worded(JsonParser parser, String text, boolean wholeSentence) {
      super(parser, text);
      this.wholeSentence = wholeSentence;
    }

    Worded(JsonGenerator out, String text) {
      super(out, text);
      wholeSentence = false;
    }
  }

  private Problems() {}

  /** {@code predicate} ends a sentence that starts with the field's name. */
  static JacksonException field(JsonParser parser, String predicate) {
    return new Worded(parser, predicate, false);
  }

  /** As {@link #field}, for a value that is being written. */
  static JacksonException unwritable(JsonGenerator out, String predicate) {
    return new Worded(out, predicate);
  }

  /** A constructor threw. */
  static JacksonException refused(JsonParser parser, @Nullable Throwable cause) {
    String text = cause == null ? null : cause.getMessage();
    return text == null ? field(parser, "is not valid") : new Worded(parser, text, true);
  }

  static BadJsonException reading(JacksonException e) {
    return new BadJsonException(Excerpt.of(describe(e), MAX_TEXT));
  }

  static BadJsonException writing(JacksonException e) {
    String subject = e.getPath().isEmpty() ? "The value" : subject(e);
    return new BadJsonException(
        subject
            + " "
            + (e instanceof Worded ? e.getOriginalMessage() : "can't be written as JSON"));
  }

  private static String describe(JacksonException e) {
    String original = String.valueOf(e.getOriginalMessage());
    return switch (e) {
      case Worded worded when worded.wholeSentence ->
          e.getPath().isEmpty() ? original : subject(e) + ": " + original;
      case Worded worded -> subject(worded) + " " + original;
      case Parsers.NotUtf8 other -> "The body " + original;
      case InputCoercionException range -> subject(range) + " is out of range";
      case StreamReadException huge when huge.getCause() instanceof NumberFormatException ->
          subject(huge) + " is out of range";
      case StreamConstraintsException limit when original.contains("nesting") ->
          "The JSON is nested too deeply; a client's limit is " + JsonMappers.MAX_CLIENT_DEPTH;
      case StreamConstraintsException limit ->
          "The JSON has a number, name or text that is too long";
      case StreamReadException syntax when original.startsWith("Duplicate") ->
          "The JSON has a duplicate field: " + original.replaceFirst("^[^\"']*", "");
      case StreamReadException syntax -> "The body is not valid JSON" + where(syntax);
      case MismatchedInputException extra when original.startsWith("Trailing token") ->
          "The body has more after its JSON value" + where(extra);
      case InvalidNullException absent -> subject(absent) + " must not be null";
      case UnrecognizedPropertyException unknown -> subject(unknown) + " is unknown";
      case MismatchedInputException wrong -> subject(wrong) + " " + expected(wrong.getTargetType());
      case ValueInstantiationException failed when failed.getCause() != null ->
          subject(failed) + ": " + failed.getCause().getMessage();
      case InvalidDefinitionException type ->
          subject(type) + " has a type that JSON can't fill, such as an interface without a tag";
      default -> subject(e) + " is not valid";
    };
  }

  private static String expected(@Nullable Class<?> type) {
    if (type == null) {
      return "is not valid";
    } else if (WHOLE_NUMBERS.contains(type)) {
      return "must be a whole number";
    } else if (type == boolean.class || type == Boolean.class) {
      return "must be true or false";
    } else if (type == double.class || type == float.class || Number.class.isAssignableFrom(type)) {
      return "must be a number";
    } else if (type == String.class || type == char.class || type == Character.class) {
      return "must be a string";
    } else if (type.isEnum()) {
      return "must be one of "
          + Arrays.stream(type.getEnumConstants()).map(value -> ((Enum<?>) value).name()).toList();
    } else if (type == byte[].class) {
      return "must be a Base64 string";
    } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "must be an array";
    } else if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      return "must be an object";
    }
    return type.getPackageName().equals("java.time") || type == Date.class
        ? "must be a string in ISO 8601 form" + EXAMPLES.getOrDefault(type, "")
        : "is not valid";
  }

  private static String subject(JacksonException e) {
    StringBuilder path = new StringBuilder();
    for (JacksonException.Reference step : e.getPath()) {
      if (step.getPropertyName() != null) {
        path.append(path.isEmpty() ? "" : ".").append(step.getPropertyName());
      } else {
        path.append('[').append(step.getIndex()).append(']');
      }
    }
    return path.isEmpty() ? "The body" : "Field \"" + Excerpt.of(path.toString(), MAX_PATH) + "\"";
  }

  private static String where(JacksonException e) {
    TokenStreamLocation at = e.getLocation();
    return at == null || at.getLineNr() < 1
        ? ""
        : " (line " + at.getLineNr() + ", column " + at.getColumnNr() + ")";
  }
}
