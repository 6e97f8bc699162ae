package dev.skald.core.model;

import dev.skald.core.deploy.Parts;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.Json;
import dev.skald.core.json.Shape;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import tools.jackson.databind.JavaType;

/** The types of a build's stored values other than states, by names that outlast their classes. */
final class StoredTypes {
  /** They share these lines of shapes, since a manifest must fit in a request. */
  private static final int MAX_LINES = 5000;

  private static final int MAX_ANSWER_LINES = 2000;

  private final Map<String, JavaType> types = new TreeMap<>();

  /** Commands' results, by handler. Most only answer clients, and then need no migration. */
  private final Map<String, JavaType> answers = new TreeMap<>();

  void add(ObjectModel object) {
    for (Handler handler : object.handlers()) {
      if (handler.kind() != Handler.Kind.QUERY) {
        add("the message of " + handler.part(), handler.codec().type());
      }
      JavaType result = handler.resultCodec().type();
      if (handler.kind() == Handler.Kind.COMMAND && !result.hasRawClass(Void.class)) {
        answers.put(handler.part(), result);
      } else if (handler.kind() != Handler.Kind.QUERY) {
        add("the result of " + handler.part(), result);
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
    shapesOf(types, MAX_LINES, records).forEach(schema::addValue);
    shapesOf(answers, MAX_ANSWER_LINES, records).forEach(schema::addAnswer);
  }

  private static Map<String, List<SortedSet<String>>> shapesOf(
      Map<String, JavaType> types, int maxLines, RecordVersions records) {
    Map<String, List<SortedSet<String>>> shapes = new TreeMap<>();
    types.forEach(
        (what, type) ->
            shapes.put(
                what,
                records.versionsOf(type).stream()
                    .map(version -> Shape.of(version, maxLines / types.size()))
                    .toList()));
    return shapes;
  }
}
