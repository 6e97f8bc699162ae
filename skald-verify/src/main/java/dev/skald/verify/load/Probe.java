package dev.skald.verify.load;

import dev.skald.verify.history.Entry.ProbeRead;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An object with one writer, which is read through every node, healthy or not. Its writes measure
 * gaps in service, and its reads test linearizability.
 */
final class Probe {
  /** A write that has had no success for this long is sent through the next node too. */
  private static final long HEDGE_MICROS = 100_000;

  /** So that hedges can't pile up on a cluster that is only slow. */
  private static final int MAX_ATTEMPTS_A_NODE = 3;

  private static final int MAX_READS_A_NODE = 12;

  private final Lane lane;
  private final Engine.Flow flow;
  private final int number;
  private final long periodMicros;
  private final String key;

  // Those under way, by node.
  private final Map<Integer, Integer> attempts = new HashMap<>();
  private final Map<Integer, Integer> reads = new HashMap<>();

  private int written;

  Probe(Lane lane, Engine.Flow flow, int number, long periodMicros) {
    this.lane = lane;
    this.flow = flow;
    this.number = number;
    this.periodMicros = periodMicros;
    key = lane.names.probe(number);
  }

  void run(Runnable done) {
    write(done);
    read();
  }

  private void write(Runnable done) {
    if (flow.stopped()) {
      done.run();
    } else {
      // Some writes are batches to the one object, which must be handled in array order.
      new Write(lane.chance(0.25) ? 4 : 1, done).attempt();
    }
  }

  private final class Write {
    private final long began = lane.now();
    private final int count;
    private final Call request;
    private final Runnable done;
    private int node = lane.random.nextInt(lane.nodes());
    private @Nullable JsonNode firstAnswer;
    private boolean over;

    Write(int count, Runnable done) {
      this.count = count;
      this.done = done;
      request =
          Invocation.request(
                  IntStream.rangeClosed(written + 1, written + count)
                      .mapToObj(
                          seq -> Invocation.track(key, "{\"seq\":" + seq + "}", key + "-" + seq))
                      .toList())
              .timeout(1000);
      written += count;
    }

    void attempt() {
      if (over) {
        return;
      }
      if (lane.engine.givingUp()) {
        end(false);
        done.run();
        return;
      }
      node = (node + 1) % lane.nodes();
      int through = node;
      if (attempts.getOrDefault(through, 0) < MAX_ATTEMPTS_A_NODE) {
        attempts.merge(through, 1, Integer::sum);
        lane.engine.hold();
        lane.send(
            through,
            request,
            answer -> {
              attempts.merge(through, -1, Integer::sum);
              answered(answer);
              lane.engine.release();
            });
      }
      lane.after(HEDGE_MICROS, this::attempt);
    }

    private void answered(Answer answer) {
      boolean all = true;
      for (int status : Invocation.statuses(answer, count)) {
        all &= status == 200;
        if (status != 200 && !Answer.refused(status) && !Answer.unknown(status)) {
          lane.surprise(request, answer);
        }
      }
      if (!all) {
        return;
      }
      if (firstAnswer == null) {
        firstAnswer = answer.json();
      } else if (!firstAnswer.equals(answer.json())) {
        lane.surprise(request, "a repeat got " + answer + " after " + firstAnswer);
      }
      if (!over) {
        end(true);
        lane.after(periodMicros, () -> write(done));
      }
    }

    private void end(boolean acknowledged) {
      over = true;
      lane.record(new ProbeWrite(number, written, began, lane.now(), acknowledged));
    }
  }

  private void read() {
    if (flow.stopped()) {
      return;
    }
    lane.after(periodMicros, this::read);
    int node = lane.random.nextInt(lane.nodes());
    if (reads.getOrDefault(node, 0) == MAX_READS_A_NODE) {
      return;
    }
    reads.merge(node, 1, Integer::sum);
    long began = lane.now();
    Call read = Call.get(Names.customerPath(key));
    lane.engine.hold();
    lane.send(
        node,
        read,
        answer -> {
          reads.merge(node, -1, Integer::sum);
          if (answer.status() == 200) {
            JsonNode state = answer.json().path("state");
            long events = state.path("events").asLong(-1);
            long digest = state.path("digest").asLong(-1);
            lane.record(new ProbeRead(number, node, events, digest, began, lane.now()));
          } else if (!answer.passing()) {
            lane.surprise(read, answer);
          }
          lane.engine.release();
        });
  }
}
