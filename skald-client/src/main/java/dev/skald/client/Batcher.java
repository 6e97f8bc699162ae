package dev.skald.client;

import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gathers calls into batches. It never waits for a batch to fill: calls go at once while their node
 * has a free slot, and pile up into the next batch while it has none.
 */
final class Batcher {
  private static final int BATCHES_IN_FLIGHT = 4;

  private final Transport transport;
  private final Router router;
  private final Budget budget;
  private final Map<Address, Line> lines = new HashMap<>();
  private final List<Deque<Line>> readyByNode = new ArrayList<>();
  private final int[] inFlight;

  Batcher(Transport transport, Budget budget) {
    this.transport = transport;
    this.router = transport.router();
    this.budget = budget;
    inFlight = new int[router.size()];
    for (int node = 0; node < router.size(); node++) {
      readyByNode.add(new ArrayDeque<>());
    }
  }

  /** Queues a call, first waiting for room if there is none. */
  void submit(Call call) {
    if (!budget.tryTake(call.size())) {
      awaitRoom(call);
    }
    change(
        settled -> {
          Line line = lines.computeIfAbsent(call.address, Line::new);
          line.add(call);
          offer(line);
        });
  }

  /**
   * The caller can't have seen a failure that is reported during this wait, so that holds its call.
   */
  private void awaitRoom(Call call) {
    Line line;
    long stops;
    synchronized (this) {
      line = lines.get(call.address);
      stops = line == null ? 0 : line.stops();
      call.held = line != null && line.wouldHold(call);
    }
    budget.take(call.size());
    synchronized (this) {
      call.held |= line != null && line.stops() != stops;
    }
  }

  /** Changes the lines under the lock, then sends and completes outside it. */
  private void change(Consumer<List<Call>> change) {
    List<Call> settled = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    synchronized (this) {
      change.accept(settled);
      for (int node = 0; node < inFlight.length; node++) {
        gather(node, batches, settled);
      }
    }
    for (Batch batch : batches) {
      router.refreshIfDue();
      transport.attempt(batch.node, batch.request()).thenAccept(answer -> answered(batch, answer));
    }
    if (!settled.isEmpty()) {
      int bytes = settled.stream().mapToInt(Call::size).sum();
      budget.finish(settled.size(), bytes, () -> settled.forEach(Call::complete));
      settled.stream()
          .filter(call -> call.inDoubt() || call.awaitsRepeat() || call.held)
          .forEach(call -> forgetIfEmpty(call.address));
    }
  }

  /** A line outlives a failed call until its future has failed, to stop later calls till then. */
  private synchronized void forgetIfEmpty(Address address) {
    lines.computeIfPresent(address, (unused, line) -> line.isEmpty() ? null : line);
  }

  private void gather(int node, List<Batch> batches, List<Call> settled) {
    Deque<Line> ready = readyByNode.get(node);
    while (!ready.isEmpty() && inFlight[node] < BATCHES_IN_FLIGHT) {
      Batch batch = new Batch(node);
      long now = System.nanoTime();
      while (!ready.isEmpty() && !batch.full()) {
        Line line = ready.removeFirst();
        line.queued = false;
        line.expire(now, settled);
        if (line.canSend()) {
          line.fill(batch);
        }
        offer(line);
      }
      if (!batch.calls.isEmpty()) {
        inFlight[node]++;
        batches.add(batch);
      }
    }
  }

  private void answered(Batch batch, Answer whole) {
    List<Answer> answers = batch.split(whole);
    change(
        settled -> {
          inFlight[batch.node]--;
          for (int i = 0; i < answers.size(); i++) {
            Call call = batch.calls.get(i);
            if (batch.mustBeHalved(whole)) {
              call.halveBatch(answers.size());
            }
            batch.lines.get(i).heard(call, answers.get(i));
            if (call.settled()) {
              settled.add(call);
            }
          }
          long now = System.nanoTime();
          for (Line line : new LinkedHashSet<>(batch.lines)) {
            long rest = line.rewind(now);
            line.expire(now, settled);
            if (rest > 0) {
              transport.sleep(rest).thenRun(() -> wake(line));
            }
            offer(line);
          }
          if (answers.getFirst().worthRetrying()) {
            reroute(batch.node);
          }
        });
  }

  private void wake(Line line) {
    change(
        settled -> {
          line.wake();
          line.expire(System.nanoTime(), settled);
          offer(line);
        });
  }

  /** Lets the lines that wait for a troubled node choose again. */
  private void reroute(int node) {
    for (Line line : readyByNode.set(node, new ArrayDeque<>())) {
      line.queued = false;
      offer(line);
    }
  }

  private void offer(Line line) {
    if (line.isEmpty()) {
      lines.remove(line.address, line);
    } else if (!line.queued && line.canSend()) {
      line.queued = true;
      readyByNode.get(router.pick(line.address.hash(), line.failures())).add(line);
    }
  }
}
