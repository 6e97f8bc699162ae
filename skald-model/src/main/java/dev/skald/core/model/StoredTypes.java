package dev.skald.core.model;

import dev.skald.core.deploy.Parts;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.Json;
import dev.skald.core.json.Shape;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JavaType;

/** The types of a build's stored values other than states, by names that outlast their classes. */
final class StoredTypes {
  /** They share these lines of shapes, since a manifest must fit in a request. */
  private static final int MAX_LINES = 5000;

  private final Map<String, JavaType> types = new TreeMap<>();

  void add(ObjectModel object) {
    for (Handler handler : object.handlers()) {
      if (handler.kind() != Handler.Kind.QUERY) {
        add("the message of " + handler.part(), handler.codec().type());
      }
      // Most commands only answer clients, whose answers need no migration.
      if (handler.kind() != Handler.Kind.QUERY && handler.kind() != Handler.Kind.COMMAND) {
        add("the result of " + handler.part(), handler.resultCodec().type());
      }
    }
    Declarations.collections(object.stateType())
        .forEach(
            (name, valueTypes) -> {
              // A class around several states may have another's collection of that name.
              if (valueTypes.size() == 1) {
                add(
                    "the values of collection " + object.name() + "." + name,
                    Json.mapper().constructType(valueTypes.iterator().next()));
              }
            });
  }

  void add(ActionModel action) {
    String part = Parts.action(action.service(), action.name());
    add("the fields of " + part, action.codec().type());
    add("the result of " + part, action.resultCodec().type());
  }

  void add(SagaModel plan) {
    add("the input of " + plan.part(), plan.input().type());
    for (int step = 0; step < plan.saga().steps().size(); step++) {
      add(
          "the signal " + plan.step(step).name() + " of " + plan.part(),
          plan.signalCodec(step).type());
    }
  }

  private void add(String what, JavaType type) {
    if (!type.hasRawClass(Void.class)) {
      types.put(what, type);
    }
  }

  void describeIn(Schema schema, RecordVersions records) {
    types.forEach(
        (what, type) ->
            schema.addValue(
                what,
                records.versionsOf(type).stream()
                    .map(version -> Shape.of(version, MAX_LINES / types.size()))
                    .toList()));
  }
}
