package dev.skald.core.replication;

import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Runs MicroRaft's tasks so that their failures reach the caller. By itself it logs whatever a task
 * throws, an OutOfMemoryError included, and goes on with its state half changed.
 */
final class Tasks {
  private static final MethodHandle BODY = findBody();

  private Tasks() {}

  static void run(Runnable task) {
    if (task instanceof RaftNodeStatusAwareTask guarded) {
      try {
        BODY.invokeExact(guarded);
      } catch (RuntimeException | Error failure) {
        throw failure;
      } catch (Throwable undeclared) {
        throw new IllegalStateException(undeclared);
      }
    } else {
      task.run();
    }
  }

  private static MethodHandle findBody() {
    Class<?> type = RaftNodeStatusAwareTask.class;
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findVirtual(type, "doRun", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of MicroRaft is not supported", e);
    }
  }
}
