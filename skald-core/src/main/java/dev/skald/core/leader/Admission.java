package dev.skald.core.leader;

import dev.skald.core.channel.Inbox;
import dev.skald.core.context.Context;
import dev.skald.core.routing.Exchange;
import dev.skald.core.routing.Request;
import java.util.List;

/** Sorts clients' requests into queues, so that a flood of one kind gets only that kind refused. */
final class Admission {
  final RequestQueue control;
  final RequestQueue starts;
  final RequestQueue calls;
  private final List<RequestQueue> all;
  private final Inbox inbox;

  Admission(Context context, Dispatcher dispatcher, Inbox inbox) {
    this.inbox = inbox;
    control = new RequestQueue(context, dispatcher, false);
    starts = new RequestQueue(context, dispatcher, true);
    calls = new RequestQueue(context, dispatcher, true);
    all = List.of(control, starts, calls);
  }

  void add(Exchange.Caller caller, List<Request> requests, int bytes) {
    Request first = requests.getFirst();
    if (first.isControl()) {
      control.add(caller, requests, bytes);
    } else if (!(first instanceof Request.Start)) {
      calls.add(caller, requests, bytes);
    } else if (inbox.excessMillis() > 0) {
      // Every saga needs its own shard's inbox, whatever else it needs.
      starts.refuse(caller, requests);
    } else {
      starts.add(caller, requests, bytes);
    }
  }

  void tick(long now) {
    all.forEach(queue -> queue.tick(now));
  }

  int size() {
    return all.stream().mapToInt(RequestQueue::size).sum();
  }

  /** The longest that any request now queued has waited. */
  long delayMillis(long now) {
    return all.stream().mapToLong(queue -> queue.delayMillis(now)).max().orElseThrow();
  }

  void close(int nextLeader) {
    all.forEach(queue -> queue.close(nextLeader));
  }
}
