package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Appends and reads, with and without keys, alone and in batches. A tape's final order shows
 * whether the history was linearizable.
 */
public final class TapeLoad implements Load {
  /** What clients have been told of one tape. */
  private static final class History {
    final String key;
    final List<Write> writes = new ArrayList<>();
    final List<List<Integer>> reads = new ArrayList<>();
    int knownLength;

    /** What its one watcher saw last. */
    String version = "";

    int watchedLength;
    boolean watched;

    History(String key) {
      this.key = key;
    }
  }

  /** One append, through all its attempts. */
  private static final class Write {
    final History tape;
    final Tape.Append append;
    Request.Invoke request;
    final int lengthBefore;
    @Nullable Write previousInBatch;
    boolean mayHaveApplied;
    boolean failed;
    int position;

    Write(History tape, Tape.Append append, String idempotencyKey) {
      this.tape = tape;
      this.append = append;
      request = Client.call("tape", tape.key, append, idempotencyKey);
      lengthBefore = tape.knownLength;
    }

    @Override
    public String toString() {
      return "mark " + append.mark() + " of tape/" + tape.key;
    }
  }

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Duration retention;
  private final List<History> tapes;
  private int marks;

  public TapeLoad(Client client, Dice dice, Timeline time, Duration retention) {
    this.time = time;
    this.retention = retention;
    this.client = client;
    this.dice = dice;
    tapes = dice.keys("t", 3).stream().map(History::new).toList();
  }

  @Override
  public void act() {
    if (dice.chance(0.2)) {
      watch(dice.pick(tapes));
    }
    if (dice.chance(0.5)) {
      read(dice.pick(tapes));
      return;
    }
    if (dice.chance(0.1)) {
      sendOutOfOrder();
      return;
    }
    boolean keyed = dice.chance(0.75);
    List<Write> batch = new ArrayList<>();
    for (int size = dice.chance(0.7) ? 1 : dice.between(2, 6); size > 0; size--) {
      Write write = newWrite(dice.pick(tapes), keyed);
      for (Write earlier : batch) {
        if (earlier.tape == write.tape && !earlier.append.refuse()) {
          write.previousInBatch = earlier;
        }
      }
      batch.add(write);
    }
    send(batch, keyed);
    if (keyed && dice.chance(0.2)) {
      client.later(dice.chance(0.5) ? 0 : dice.between(1, 3000), () -> send(batch, true));
    }
  }

  /** Sends a call before the one that it must follow, and gives it up if it is turned away. */
  private void sendOutOfOrder() {
    History tape = dice.pick(tapes);
    Write first = newWrite(tape, true);
    Write second = newWrite(tape, true);
    second.request = second.request.following(first.request.idempotencyKey());
    client.once(
        second.request,
        response -> {
          if (response.code() != ResultCode.OUT_OF_ORDER) {
            record(second, response);
          }
        });
    client.later(dice.between(0, 3000), () -> send(List.of(first), true));
  }

  private Write newWrite(History tape, boolean keyed) {
    String padding = Lab.padding(dice.padding());
    Tape.Append append = new Tape.Append(++marks, dice.chance(0.05), dice.flaw(), padding);
    Write write = new Write(tape, append, keyed ? client.newName("k") : "");
    write.tape.writes.add(write);
    return write;
  }

  private void send(List<Write> batch, boolean keyed) {
    client.once(
        batch.stream().<Request>map(write -> write.request).toList(),
        responses -> {
          for (int i = 0; i < batch.size(); i++) {
            record(batch.get(i), responses.get(i));
          }
          if (keyed && responses.stream().anyMatch(Client::worthRepeating) && dice.chance(0.8)) {
            client.soon(() -> send(batch, true));
          } else if (keyed && batch.getFirst().position > 0 && dice.chance(0.05)) {
            misuseKey(batch.getFirst());
          }
        });
  }

  private void record(Write write, Response response) {
    switch (response.status()) {
      case 200 -> {
        int position = Json.tree(response.body()).asInt();
        Invariant.REPEATS_ARE_HARMLESS.require(
            write.position == 0 || write.position == position,
            () -> write + " was answered " + write.position + ", then " + position);
        write.position = position;
        write.mayHaveApplied = true;
        write.tape.knownLength = Math.max(write.tape.knownLength, position);
      }
      case 503 -> write.mayHaveApplied |= !write.append.refuse();
      case 500 -> write.failed = true;
      case 429 -> {}
      default -> {
        if (response.status() != 422 || !write.append.refuse()) {
          throw Client.unexpected(write.request, response);
        }
      }
    }
  }

  private void misuseKey(Write write) {
    Tape.Append other = new Tape.Append(-write.append.mark(), false, Flaw.NONE, "");
    client.persist(
        Client.call("tape", write.tape.key, other, write.request.idempotencyKey()),
        response ->
            Invariant.REPEATS_ARE_HARMLESS.requireEqual(
                "The answer to another body under the key of " + write, response.status(), 409));
  }

  /** A watch is a read that may wait, and that owns up to every state which it passed over. */
  private void watch(History tape) {
    if (tape.watched) {
      return;
    }
    tape.watched = true;
    int known = tape.knownLength;
    Request request =
        new Request.Watch(
            new Address("tape", tape.key), false, tape.version, dice.between(0, 3000), "");
    client.once(
        request,
        response -> {
          tape.watched = false;
          if (Client.worthRepeating(response)) {
            return;
          }
          JsonNode answer = Json.tree(Client.requireSuccess(request, response).body());
          List<Integer> seen = Client.stateOf(response, Tape.class).marks();
          observe(tape, known, seen);
          int gained = seen.size() - tape.watchedLength;
          Invariant.FEED_HAS_NO_GAP.require(
              gained <= 1 || tape.version.isEmpty() || answer.has("skipped"),
              () -> "A watch of tape/" + tape.key + " passed " + gained + " marks in silence");
          tape.version = answer.path("version").asString();
          tape.watchedLength = seen.size();
          if (gained > 0) {
            watch(tape);
          }
        });
  }

  private static void observe(History tape, int known, List<Integer> seen) {
    Invariant.LINEARIZABLE_READS.require(
        seen.size() >= known,
        () -> "tape/" + tape.key + " showed " + seen.size() + " marks after " + known);
    tape.reads.add(seen);
    tape.knownLength = Math.max(tape.knownLength, seen.size());
  }

  private void read(History tape) {
    int known = tape.knownLength;
    boolean query = dice.chance(0.3);
    Request request =
        query ? Client.call("tape", tape.key, new Tape.Peek(), "") : Request.read("tape", tape.key);
    client.once(
        request,
        response -> {
          if (Client.worthRepeating(response)) {
            return;
          }
          Client.requireSuccess(request, response);
          List<Integer> seen =
              (query
                      ? Json.read(response.body(), Tape.class)
                      : Client.stateOf(response, Tape.class))
                  .marks();
          observe(tape, known, seen);
        });
  }

  @Override
  public void audit() {
    for (History tape : tapes) {
      List<Integer> all = client.state("tape", tape.key, Tape.class).marks();
      tape.writes.forEach(write -> audit(write, all));
      auditJournal(tape.key, all);
      for (List<Integer> seen : tape.reads) {
        Invariant.LINEARIZABLE_READS.require(
            seen.size() <= all.size() && all.subList(0, seen.size()).equals(seen),
            () -> "tape/" + tape.key + " showed " + seen + ", but ended as " + all);
      }
    }
  }

  /** The journal must tell the same story, as far back as it is kept. */
  private void auditJournal(String key, List<Integer> all) {
    List<Integer> told = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = client.askOk(Request.journal("tape", key, cursor, 20));
      for (JsonNode entry : page.path("entries")) {
        if (entry.path("outcome").asString().equals("applied")) {
          told.add(entry.path("body").path("mark").asInt());
        }
      }
      cursor = page.path("next").asString("");
    } while (!cursor.isEmpty());
    boolean allKept =
        time.trueMillis() - Timeline.START.toEpochMilli() < retention.toMillis() - 60_000;
    int forgotten = allKept ? 0 : Math.max(0, all.size() - told.size());
    Invariant.ACKNOWLEDGED_IS_DURABLE.requireEqual(
        "The journal of tape/" + key, told.reversed(), all.subList(forgotten, all.size()));
  }

  private static void audit(Write write, List<Integer> all) {
    int place = all.indexOf(write.append.mark()) + 1;
    Invariant.REPEATS_ARE_HARMLESS.require(
        all.lastIndexOf(write.append.mark()) + 1 == place, () -> write + " is twice in " + all);
    Invariant.ACKNOWLEDGED_IS_DURABLE.require(
        write.position == 0 || write.position == place,
        () -> write + " was acknowledged at " + write.position + " of " + all);
    if (place == 0) {
      return;
    }
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(write.mayHaveApplied, () -> write + " is in " + all);
    Invariant.LINEARIZABLE_READS.require(
        place > write.lengthBefore, () -> write + " went before what preceded it: " + all);
    Write previous = write.previousInBatch;
    // A call that fails is over, and an unknown outcome without a key may hide such a failure.
    if (previous != null && !previous.failed && previous.append.flaw().times() == 0) {
      Invariant.SENDER_ORDER.require(
          all.subList(0, place).contains(previous.append.mark()),
          () -> write + " overtook " + previous + " of its batch: " + all);
    }
  }
}
