package dev.skald.node.storage;

import dev.skald.core.port.Loop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** As much of a loop as storage uses. Its tasks run on the thread that waits for them. */
final class TestLoop {
  final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  final Loop loop =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (proxy, method, args) ->
                  method.getName().equals("equals")
                      ? isLoop(args[0])
                      : tasks.add((Runnable) args[0]));

  void runUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        Runnable task = tasks.poll(60, TimeUnit.SECONDS);
        if (task == null) {
          throw new AssertionError("storage never called back");
        }
        task.run();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Makes a call and gives what it calls back with. */
  <T> T await(Consumer<Consumer<T>> call) {
    List<T> result = new ArrayList<>();
    call.accept(result::add);
    runUntil(() -> !result.isEmpty());
    return result.getFirst();
  }

  void finish(Consumer<Runnable> call) {
    this.<Boolean>await(done -> call.accept(() -> done.accept(true)));
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isLoop(Object other) {
    return other == loop;
  }

  /** Trouble shows without any call to the loop, so this polls. */
  void pollUntil(BooleanSupplier condition) {
    ErasureTest.await(
        () -> {
          for (Runnable task; (task = tasks.poll()) != null; ) {
            task.run();
          }
          return condition.getAsBoolean();
        });
  }
}
