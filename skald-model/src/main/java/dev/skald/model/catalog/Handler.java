package dev.skald.model.catalog;

import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Message;
import dev.skald.api.Query;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.ValueCodec.Role;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * One kind of message.
 *
 * @param owner the name of the object type that handles it
 * @param resultType what it returns or, for a callback, is given; null if nothing
 * @param part its name in a manifest
 */
public record Handler(
    String owner,
    String name,
    Kind kind,
    Class<?> type,
    boolean exposed,
    Codec<Object> codec,
    @Nullable JavaType resultType,
    Codec<Object> resultCodec,
    String part) {
  /** Which of the API's interfaces it implements. */
  public enum Kind {
    EVENT(Event.class),
    COMMAND(Command.class),
    QUERY(Query.class),
    STEP(Step.class),
    STEP_WITH_RESULT(StepWithResult.class),
    CALLBACK(Callback.class);

    private final Class<?> api;

    Kind(Class<?> api) {
      this.api = api;
    }
  }

  static Handler of(String owner, Class<?> state, Class<?> type, Codecs codecs) {
    List<Kind> kinds =
        Stream.of(Kind.values()).filter(kind -> kind.api.isAssignableFrom(type)).toList();
    if (kinds.size() != 1) {
      throw new IllegalArgumentException(
          type.getName() + " must be one kind of message, not " + kinds);
    }
    Kind kind = kinds.getFirst();
    if (Json.typeArgument(type, Message.class, 0).getRawClass() != state) {
      throw new IllegalArgumentException(
          type.getName()
              + " must be a message for "
              + state.getName()
              + ", which it is declared in");
    }
    boolean exposed = type.isAnnotationPresent(Exposed.class);
    if (exposed && kind != Kind.EVENT && kind != Kind.COMMAND && kind != Kind.QUERY) {
      throw new IllegalArgumentException(
          type.getName() + " can't be @Exposed: only events, commands and queries can");
    }
    JavaType result =
        kind == Kind.EVENT || kind == Kind.STEP ? null : Json.typeArgument(type, kind.api, 1);
    return new Handler(
        owner,
        Declarations.storedName(type),
        kind,
        type,
        exposed,
        codecs.codec(type),
        result,
        result == null ? codecs.codec(Void.class) : resultCodec(kind, exposed, result, codecs),
        Parts.handler(owner, Declarations.storedName(type)));
  }

  private static Codec<Object> resultCodec(
      Kind kind, boolean exposed, JavaType result, Codecs codecs) {
    return switch (kind) {
      case COMMAND ->
          exposed ? codecs.ofExposedResult(result) : codecs.codec(result, Role.COMMAND_RESULT);
      case QUERY -> codecs.ofQueryResult(result);
      case STEP_WITH_RESULT -> codecs.codec(result, Role.STEP_RESULT);
      default -> codecs.codec(result, Role.MESSAGE);
    };
  }
}
