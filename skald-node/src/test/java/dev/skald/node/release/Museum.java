package dev.skald.node.release;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Keyed;
import dev.skald.api.Recurrence;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;

/** The application of the releases' data folders. Add to it, but change nothing that is stored. */
final class Museum {
  /** Every time limit is this far off, so that the folders don't age. */
  static final Duration CENTURY = Duration.ofDays(36_500);

  static final Instant JUBILEE = Instant.parse("2125-01-01T00:00:00Z");

  /** While it is shut, rings and charges fail, and so stay pending. */
  static volatile boolean open;

  private static final Keyed<String> LABELS = new Keyed<>("labels", String.class);

  /** Books a room, waits to be told whether to go on, and pays. */
  private static final Saga<String, String> VISIT =
      Saga.of(
          "visit",
          String.class,
          plan -> {
            plan.deadline(CENTURY);
            plan.step("book", (room, done) -> new Room.Book().to(room));
            var go = plan.awaitSignal("go", Boolean.class, CENTURY);
            plan.require("wanted", (room, done) -> done.get(go), "not wanted");
            return plan.step("pay", (room, done) -> new Till.Charge(done.id()));
          });

  private Museum() {}

  static App app(Till till) {
    return App.named("museum")
        .object("room", new Room(0, 0, 0))
        .saga(VISIT)
        .service(Service.of("till", Till.class, till).withKeyLifetime(CENTURY));
  }

  record Room(int furnished, int booked, int rings) {
    @Exposed
    record Furnish(String label) implements Command<Room, Integer> {
      @Override
      public Reply<Room, Integer> apply(Room room, Turn<Room> turn) {
        turn.put(LABELS, "door", label);
        turn.schedule("soon", turn.now(), new Ring());
        turn.schedule("jubilee", JUBILEE, new Ring());
        turn.schedule("leap", Recurrence.cron("0 9 29 2 *", ZoneId.of("Europe/Oslo")), new Dust());
        turn.send(new Ring(), turn.key());
        return turn.reply(
            new Room(room.furnished + 1, room.booked, room.rings), room.furnished + 1);
      }
    }

    /** Cancels the recurring schedule, which reads its row. */
    @Exposed
    record Clear() implements Command<Room, List<String>> {
      @Override
      public Reply<Room, List<String>> apply(Room room, Turn<Room> turn) {
        turn.cancel("leap");
        return turn.reply(
            room, turn.page(LABELS, "", 10).stream().map(Map.Entry::getValue).toList());
      }
    }

    record Dust() implements Event<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        return room;
      }
    }

    record Ring() implements Event<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        if (!open) {
          throw new IllegalStateException("the museum is shut");
        }
        return new Room(room.furnished, room.booked, room.rings + 1);
      }
    }

    record Book() implements Step<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        return new Room(room.furnished, room.booked + 1, room.rings);
      }

      @Override
      public Room undo(Room room, Turn<Room> turn) {
        return new Room(room.furnished, room.booked - 1, room.rings);
      }
    }
  }

  static final class Till {
    /** The idempotency key of each visit's latest attempt. */
    final Map<String, String> keys = new ConcurrentHashMap<>();

    record Charge(String visit) implements ExternalStep<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.keys.put(visit, attempt.idempotencyKey());
        return open || visit.endsWith("ended")
            ? CompletableFuture.completedFuture("paid for " + visit)
            : CompletableFuture.failedFuture(new IOException("no answer"));
      }

      @Override
      public CompletionStage<?> undo(Till till, String result, Attempt attempt) {
        return CompletableFuture.failedFuture(new IOException("no charge should be undone"));
      }
    }
  }
}
