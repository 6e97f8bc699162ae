package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The input of an ended saga that an index reads. The journal drops its copy before the saga
 * expires, and any later build must be able to file the saga again.
 *
 * @param classHash that of the name of the class which its plan took
 * @param migrations how many that class had then
 */
record KeptInput(byte[] stored, long classHash, int migrations) {
  static KeptInput of(SagaModel plan, byte[] stored) {
    return new KeptInput(stored, classHashOf(plan), plan.input().version());
  }

  static KeptInput read(Input in) {
    return new KeptInput(in.bytes(), in.i64(), in.varint());
  }

  void writeTo(Output out) {
    out.bytes(stored).i64(classHash).varint(migrations);
  }

  /** Whether the plan takes its class, with all the migrations that the class had. */
  boolean isTakenBy(SagaModel plan) {
    return classHash == classHashOf(plan) && migrations <= plan.input().version();
  }

  private static long classHashOf(SagaModel plan) {
    byte[] name = plan.saga().inputType().getName().getBytes(UTF_8);
    return Bytes.hash(name, 0, name.length);
  }
}
