package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/** For {@code bin/fuzz}: bytes are malformed, or give a message that survives being sent on. */
public final class CodecFuzz {
  private CodecFuzz() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    RaftMessage message;
    try {
      message = MessageCodec.read(new Input(bytes));
    } catch (MalformedException expected) {
      return;
    }
    byte[] written = write(message);
    assertThat(write(MessageCodec.read(new Input(written)))).isEqualTo(written);
    if (message instanceof RaftMessage.AppendEntries) {
      assertThat(written).isEqualTo(bytes).hasSize(MessageCodec.size(message));
    }
  }

  private static byte[] write(RaftMessage message) {
    Output out = new Output(64);
    MessageCodec.write(message, out);
    return out.toBytes();
  }
}
