package dev.skald.model.value;

import dev.skald.model.legacyjson.OldHeader;
import dev.skald.model.legacyjson.OldJsonException;
import dev.skald.model.legacyjson.OldReader;
import dev.skald.model.legacyjson.Reading;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.value.ValueCodec.Role;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** Takes one type's values that have no header to the frozen reader. */
final class OldValues {
  private final ValueTypes types;
  private final JavaType type;
  private final OldHeader.Form form;

  /** Only a record has migrations, so in a map or a tree a version is the application's own. */
  private final boolean isDocument;

  private final OldReader.Defaults defaults;

  OldValues(ValueTypes types, JavaType type, Role role, Supplier<@Nullable Object> initial) {
    this.types = types;
    this.type = type;
    defaults =
        new OldReader.Defaults(
            initial,
            (field, json) -> AbsentFields.added(json, types.compile(field).coder()),
            NoResult.INSTANCE);
    isDocument =
        type.getRawClass().getClassLoader() == null || type.isTypeOrSubTypeOf(JsonNode.class);
    form =
        switch (role) {
          case STATE -> OldHeader.Form.STATE;
          case ENTRY -> isDocument ? OldHeader.Form.DOCUMENT : OldHeader.Form.ENTRY;
          case MESSAGE -> OldHeader.Form.MESSAGE;
          case STEP_RESULT -> OldHeader.Form.STEP_RESULT;
          case COMMAND_RESULT ->
              type.isRecordType() ? OldHeader.Form.COMMAND_RESULT : OldHeader.Form.MESSAGE;
        };
  }

  /** Negative if it does not say. */
  int versionOf(byte[] stored) {
    return isDocument ? 0 : OldHeader.versionOf(stored, form);
  }

  byte[] untagged(byte[] stored) {
    return isDocument || form.isDocument() ? stored : OldHeader.untagged(stored);
  }

  @Nullable Object read(byte[] json, @Nullable UnknownFields read) {
    Reading reading = parse(json);
    if (read != null) {
      reading.compareWithRewritten();
      if (form == OldHeader.Form.STATE) {
        List<String> own =
            ((Struct) types.compile(type).model())
                .fields().stream().map(StoredType.Field::name).toList();
        read.kept = reading.takeTopLevel(own);
      }
      read.lose(reading.loss());
    }
    return reading.value();
  }

  /** For a migration, which may convert or retire what it reads, but must see every field. */
  @Nullable Object readWhole(byte[] json) {
    Reading reading = parse(json);
    String loss = reading.loss();
    if (loss != null) {
      throw new UnreadableException(loss);
    }
    return reading.value();
  }

  boolean fits(byte[] json) {
    try {
      readWhole(json);
      return true;
    } catch (UnreadableException another) {
      return false;
    }
  }

  private Reading parse(byte[] json) {
    try {
      return OldReader.read(json, type, form, defaults);
    } catch (OldJsonException unreadable) {
      throw new UnreadableException(Excerpt.of(unreadable.getMessage(), 500));
    }
  }
}
