package dev.skald.core.saga;

import dev.skald.core.channel.ChildKey;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What a child knows of its parent.
 *
 * @param version that of the parent's plan, whose {@code step} says how to store the child's result
 * @param saidHeldUp whether it has given up its place in the parent's window since its last order
 */
record ParentLink(ChildKey key, int version, int step, boolean saidHeldUp) {
  static ParentLink read(Input in) {
    return new ParentLink(ChildKey.read(in), in.varint(), in.varint(), in.bool());
  }

  void writeTo(Output out) {
    key.writeTo(out).varint(version).varint(step).bool(saidHeldUp);
  }

  ParentLink heldUp(boolean said) {
    return new ParentLink(key, version, step, said);
  }
}
