package dev.skald.core.saga;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * The result of a saga that has completed.
 *
 * @param stored no bytes if it is null, or was not kept
 * @param typeHash the hash of its type, for the Java client
 * @param classes the application's classes in it, by which a later migration is found. Since format
 *     5.
 * @param ambiguous whether format 2 left it unknown if its first key belongs to it
 */
record SagaResult(byte[] stored, long typeHash, List<String> classes, boolean ambiguous) {
  static final SagaResult NONE = new SagaResult(Bytes.EMPTY, 0, List.of(), false);

  private static final int IS_AMBIGUOUS = 1;
  private static final int HAS_CLASSES = 2;

  boolean isEmpty() {
    return stored.length == 0;
  }

  static SagaResult read(Input in) {
    byte[] stored = in.bytes();
    if (stored.length == 0) {
      return NONE;
    }
    long typeHash = in.varlong();
    int flags = in.u8();
    List<String> classes = (flags & HAS_CLASSES) != 0 ? in.list(Input::string) : List.of();
    return new SagaResult(stored, typeHash, classes, (flags & IS_AMBIGUOUS) != 0);
  }

  void writeTo(Output out) {
    out.bytes(stored);
    if (!isEmpty()) {
      out.varint(typeHash)
          .u8((ambiguous ? IS_AMBIGUOUS : 0) | (classes.isEmpty() ? 0 : HAS_CLASSES));
      if (!classes.isEmpty()) {
        out.list(classes, out::string);
      }
    }
  }
}
