package dev.skald.model.catalog;

import dev.skald.api.ExternalStep;
import dev.skald.model.deploy.Duty;
import dev.skald.model.deploy.Parts;
import dev.skald.model.deploy.Schema;
import dev.skald.model.deploy.Schema.Use;
import dev.skald.model.json.Codec;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** Lists a build's stored values in its schema, by names that outlast their classes. */
record StoredTypes(Schema schema) {
  void add(ObjectModel object, Function<Class<?>, Codec<?>> entryCodecs) {
    add(Schema.stateOf(object.name()), Use.STATE, object.codec());
    for (Handler handler : object.handlers()) {
      addDuties(handler.part(), dutiesOf(handler.kind()), handler.resultCodec());
      if (handler.kind() != Handler.Kind.QUERY) {
        add(Schema.messageOf(handler.part()), Use.MESSAGE, handler.codec());
        add(
            Schema.resultOf(handler.part()),
            handler.kind() == Handler.Kind.COMMAND ? Use.COMMAND_RESULT : Use.MESSAGE,
            handler.resultCodec());
      }
    }
    object
        .collections()
        .forEach(
            (name, collection) ->
                add(
                    Schema.valuesOf(object.name(), name),
                    Use.ENTRY,
                    entryCodecs.apply(collection.valueType())));
  }

  void add(ActionModel action) {
    String part = Parts.action(action.service(), action.name());
    boolean undoes = ExternalStep.class.isAssignableFrom(action.type());
    addDuties(part, undoes ? Set.of(Duty.UNDO) : Set.of(), action.resultCodec());
    add(Schema.fieldsOf(part), Use.MESSAGE, action.codec());
    add(Schema.resultOf(part), Use.MESSAGE, action.resultCodec());
  }

  void add(SagaModel plan) {
    add(Schema.inputOf(plan.part()), Use.MESSAGE, plan.input());
    schema.addBody(Schema.inputOf(plan.part()), plan.takesInput());
    for (int step = 0; step < plan.saga().steps().size(); step++) {
      String what = plan.step(step).kind().waits() ? "the signal " : "the results of step ";
      String signal = what + plan.step(step).name() + " of " + plan.part();
      add(signal, Use.MESSAGE, plan.signalCodec(step));
      if (plan.step(step).kind().waits()) {
        schema.addBody(signal, !plan.signalCodec(step).type().hasRawClass(Void.class));
      }
    }
  }

  private static Set<Duty> dutiesOf(Handler.Kind kind) {
    return switch (kind) {
      case EVENT -> Set.of(Duty.EVENT, Duty.STEP);
      case COMMAND -> Set.of(Duty.STEP);
      case STEP, STEP_WITH_RESULT -> Set.of(Duty.STEP, Duty.UNDO);
      case CALLBACK -> Set.of(Duty.CALLBACK);
      case QUERY -> Set.of();
    };
  }

  private void addDuties(String part, Set<Duty> ofKind, Codec<?> result) {
    Set<Duty> duties = new HashSet<>(ofKind);
    if (result.type().hasRawClass(Void.class)) {
      duties.add(Duty.NO_RESULT);
    }
    schema.addDuties(part, duties);
  }

  private void add(String what, Use use, Codec<?> codec) {
    if (!codec.type().hasRawClass(Void.class)) {
      schema.add(what, use, codec);
    }
  }
}
