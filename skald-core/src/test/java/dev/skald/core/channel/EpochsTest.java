package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.Restores;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every epoch that a message can be written with can be read. */
class EpochsTest {
  private static final Address DOOR = new Address("door", "front");
  private static final Address SAGA = new Address("buy", "17");
  private static final byte[] BODY = {1, 2};

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, Restores.RENAMED, -1, 0, 1, Integer.MAX_VALUE})
  void aMessageIsReadAsItWasWritten(int epoch) {
    ReplyTo callback = new ReplyTo(DOOR, "rung", BODY, epoch);
    StepKey key = new StepKey(7, 0);
    SagaModel.Terms terms = new SagaModel.Terms(1, 2, 3, false);
    for (Envelope message :
        List.of(
            callback.done(SAGA, BODY),
            new Envelope.Step(SAGA, DOOR, key, "knock", BODY, true, epoch),
            new Envelope.Undo(SAGA, DOOR, key, epoch),
            new Envelope.Start(DOOR, SAGA, terms, BODY, callback, epoch),
            new Envelope.Signal(DOOR, SAGA, 1, "go", BODY, callback),
            new Envelope.Cancel(DOOR, SAGA, callback))) {
      Output out = new Output(64);
      message.writeTo(out);

      assertThat(Envelope.read(new Input(out.toBytes())))
          .usingRecursiveComparison()
          .withEqualsForType(Address::equals, Address.class)
          .isEqualTo(message);
    }
  }

  @Test
  void whatFormat4StoredForRenamedWorkIsRead() {
    Output callback = DOOR.writeTo(new Output(64).u8(4)).string("rung").bytes(BODY).varint(-1);
    Output undo = DOOR.writeTo(SAGA.writeTo(new Output(64).u8(15).varint(-1).u8(2)));
    StepKey key = new StepKey(7, 0);

    assertThat(ReplyTo.read(new Input(callback.toBytes())))
        .extracting(ReplyTo::epoch)
        .isEqualTo(Restores.RENAMED);
    assertThat(Envelope.read(new Input(key.writeTo(undo).toBytes())))
        .isEqualTo(new Envelope.Undo(SAGA, DOOR, key, Restores.RENAMED));
  }
}
