package dev.skald.node.api;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.node.http.Answer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import tools.jackson.databind.JsonNode;

/**
 * The time by which watch tokens begin and end. It is that of their key's shard, so that no one
 * clock can lengthen a token's life.
 *
 * @param format the format that the cluster has agreed on
 */
record TokenClock(Core core, IntSupplier format) {
  /** Bounds on the true time at some moment after {@link System#nanoTime} gave {@code askedAt}. */
  record Reading(long earliest, long latest, long askedAt) {
    boolean mayHaveCome(long time) {
      return latest + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedAt) >= time;
    }
  }

  void read(Address key, Consumer<Reading> done, Consumer<Answer> failed) {
    long askedAt = System.nanoTime();
    if (format.getAsInt() < Format.V7) {
      long own = System.currentTimeMillis();
      done.accept(new Reading(own, own, askedAt));
      return;
    }
    core.submit(
        List.of(new Request.Time(key.hash())),
        responses -> {
          Response response = responses.getFirst();
          if (response.code() != ResultCode.OK) {
            failed.accept(Answer.of(response));
            return;
          }
          JsonNode time = Json.tree(response.body());
          done.accept(
              new Reading(time.path("earliest").asLong(), time.path("latest").asLong(), askedAt));
        });
  }
}
