package dev.skald.node.storage;

import dev.skald.core.port.Storage;
import dev.skald.testkit.storage.SimStorage;
import java.util.SplittableRandom;

class SimulatedStoreTest extends StoreContract {
  private final SimStorage disk =
      new SimStorage((micros, task) -> loop.tasks.add(task), new SplittableRandom(1));

  @Override
  Storage start() {
    disk.powerLoss();
    return disk.start(false);
  }

  @Override
  void damage() {
    disk.damageStore(0);
  }
}
