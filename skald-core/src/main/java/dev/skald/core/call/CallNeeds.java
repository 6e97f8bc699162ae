package dev.skald.core.call;

import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Rows;
import dev.skald.model.deploy.Parts;
import java.util.function.Consumer;

/** Tells from what is stored of a call which code it will run. */
public final class CallNeeds {
  private CallNeeds() {}

  /** Names the code that the call in this row needs. */
  public static void ofRow(Rows rows, Key row, Consumer<String> needed) {
    of(ServiceQueue.serviceOf(row), rows.require(row, Call::read), needed);
  }

  static void of(ResidentCalls calls, Consumer<String> needed) {
    calls.all().forEach(slot -> of(slot.service, slot.call, needed));
  }

  private static void of(String service, Call call, Consumer<String> needed) {
    needed.accept(Parts.action(service, call.action()));
    Successor successor = call.stats().progress().successor();
    if (successor != null) {
      needed.accept(Parts.action(service, successor.action()));
    }
    if (call.replyTo() != null) {
      needed.accept(Parts.handler(call.replyTo().object().type(), call.replyTo().handler()));
    }
  }

  /** Names the code that the resident calls need, in a store that no leader runs. */
  public static void ofResident(Rows rows, Consumer<String> needed) {
    of(rows.replay(Resident.Kind.CALLS, ResidentCalls::new), needed);
  }
}
