package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/** Reads records as messages, whichever converters made them. */
final class MessageReader {
  /** The node applies its own limits. This one only keeps a value from spoiling a whole batch. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(100).build())
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .build();

  private final List<String> handlers;
  private final BiFunction<String, List<ConnectJson.Step>, ConnectJson.TimeForm> formAt;

  /** {@code formAt} is as {@link DeclaredFields#formAt}. */
  MessageReader(
      List<String> handlers,
      BiFunction<String, List<ConnectJson.Step>, ConnectJson.TimeForm> formAt) {
    this.formAt = formAt;
    this.handlers = handlers;
  }

  /** Throws DataException, with the reason, if the record is bad. */
  Message read(SinkRecord record) {
    String key = key(record);
    String handler = handler(record);
    return new Message(key, handler, body(record, handler));
  }

  /** What to have refused in a bad record's place. It is null if the record names no receiver. */
  @Nullable Message standIn(SinkRecord record) {
    try {
      return handlers.isEmpty()
          ? new Message(key(record), "", "{".getBytes(UTF_8)) // No saga takes this.
          : new Message(key(record), handlers.getFirst(), "{}".getBytes(UTF_8));
    } catch (DataException noKey) {
      return null;
    }
  }

  private static String key(SinkRecord record) {
    String key = text("The record's key", record.key());
    try {
      Address.checkKey("The record's key", key);
    } catch (IllegalArgumentException e) {
      throw new DataException(e.getMessage());
    }
    return key;
  }

  private String handler(SinkRecord record) {
    if (handlers.isEmpty()) {
      return "";
    }
    Header header = record.headers().lastWithName(SinkConfig.HANDLER);
    if (header == null && handlers.size() == 1) {
      return handlers.getFirst();
    }
    String what = "The header " + SinkConfig.HANDLER;
    String handler = text(what, header == null ? null : header.value());
    if (!handlers.contains(handler)) {
      throw new DataException(what + " must be one of " + handlers);
    }
    return handler;
  }

  private byte[] body(SinkRecord record, String handler) {
    byte[] json =
        switch (record.value()) {
          case null -> throw new DataException("The record has no value");
          case byte[] bytes -> bytes;
          case String text -> text.getBytes(UTF_8);
          default ->
              new ConnectJson(path -> formAt.apply(handler, path))
                  .write(record.valueSchema(), record.value());
        };
    if (json.length > Json.MAX_BYTES) {
      throw new DataException("The record's value has over " + Json.MAX_BYTES + " bytes");
    }
    try (JsonParser parser =
        PARSERS.createParser(ObjectReadContext.empty(), text("The record's value", json))) {
      if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
        throw new DataException("The record's value must be exactly one JSON value");
      }
    } catch (JacksonException e) {
      throw new DataException("The record's value is not valid JSON: " + e.getOriginalMessage());
    }
    return json;
  }

  private static String text(String what, @Nullable Object value) {
    try {
      return switch (value) {
        case null -> throw new DataException(what + " is missing");
        case String text -> text;
        case byte[] bytes -> UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        case Byte number -> number.toString();
        case Short number -> number.toString();
        case Integer number -> number.toString();
        case Long number -> number.toString();
        default -> throw new DataException(what + " must be text or a whole number");
      };
    } catch (CharacterCodingException e) {
      throw new DataException(what + " is not UTF-8");
    }
  }
}
