package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.frame.Frames;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Network;
import java.util.Arrays;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A frame that can't be read is as good as lost: it halts nobody, and its sender repeats it. */
class MalformedFramesTest {
  private static final int SPOILED = 6;

  /** No heartbeat is this long, and every append with a batch of events is. */
  private static final int BATCH_FRAME_BYTES = 120;

  @ParameterizedTest
  @EnumSource(
      names = {
        "REPLICATION",
        "PARCEL",
        "RECEIPT",
        "REQUEST",
        "RESPONSE",
        "HEARTBEAT",
        "HEARTBEAT_REPLY"
      })
  void framesCutShortLoseNothing(Frames.Kind kind) {
    exchangeEvents(kind, 0, frame -> Arrays.copyOf(frame, frame.length - 1));
  }

  @Test
  void aGarbledBatchNeverReachesALog() {
    exchangeEvents(
        Frames.Kind.REPLICATION,
        BATCH_FRAME_BYTES,
        frame -> {
          byte[] garbled = frame.clone();
          Arrays.fill(garbled, frame.length - 40, frame.length, (byte) 0xFF);
          return garbled;
        });
  }

  @Test
  void aReceiptForNoRangeIsDropped() {
    exchangeEvents(
        Frames.Kind.RECEIPT,
        0,
        frame -> {
          byte[] empty = frame.clone();
          System.arraycopy(frame, 5, empty, 9, Integer.BYTES);
          return empty;
        });
  }

  @Test
  void aReplyToAStepThatWasNeverSentIsDropped() {
    Stage.play(
        2,
        stage -> {
          String id = stage.keyOn(0, "trip");
          String account = stage.keyOn(1, "account");
          Network.Trap replies = stage.trap(1, 0, Lane.URGENT);
          stage.startTrip(id, account);
          stage.await(() -> !replies.caught().isEmpty());
          Network.Frame reply = replies.caught().getFirst();
          byte[] edited = reply.bytes().clone();
          // The saga's id is followed by its nonce, and then by the step's place.
          edited[new String(edited, ISO_8859_1).indexOf(id) + id.length() + Long.BYTES] = 99;
          stage.network.deliver(new Network.Frame(reply.from(), reply.to(), reply.kind(), edited));
          stage.time.runFor(20);
          replies.open();

          assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("completed");
          assertThat(stage.trace).anyMatch(line -> line.contains("never sent"));
          stage.finish();
        });
  }

  /** Sends events between two shards, while the first frames of a kind are replaced. */
  private static void exchangeEvents(
      Frames.Kind kind, int longerThan, UnaryOperator<byte[]> spoil) {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          String hearer = stage.keyOn(1, "relay");
          int[] left = {SPOILED};
          stage.network.trap(
              frame -> {
                boolean chosen =
                    frame.kind() == kind && frame.bytes().length > longerThan && left[0] > 0;
                if (chosen) {
                  left[0]--;
                  stage.network.deliver(
                      new Network.Frame(
                          frame.from(), frame.to(), kind, spoil.apply(frame.bytes())));
                }
                return chosen;
              });
          int sent = 0;
          for (; left[0] > 0; sent += 3) {
            stage.call("relay", sender, new Relay.Emit(hearer, 3, Flaw.NONE, 0));
            stage.time.runFor(200);
          }
          stage.finish();

          Relay relay = stage.client.state("relay", hearer, Relay.class);
          assertThat(relay.heard()).isEqualTo(Map.of(sender, sent));
          assertThat(relay.wrong()).isEmpty();
          assertThat(stage.trace).anyMatch(line -> line.contains("Dropped a"));
        });
  }
}
