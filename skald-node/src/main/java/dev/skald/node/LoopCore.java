package dev.skald.node;

import dev.skald.core.host.Worker;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.api.Core;
import dev.skald.node.loop.Reactor;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The way into the core for requests that arrive on one loop. */
record LoopCore(Reactor loop, Worker worker) implements Core {
  @Override
  public void submit(
      List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
    loop.guarded(() -> worker.submit(requests, hurried, done));
  }

  @Override
  public boolean refusesBatch(List<Request.Invoke> first) {
    return worker.refusesBatch(first);
  }
}
