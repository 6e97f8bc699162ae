package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;

/** For {@code bin/fuzz}: bytes are malformed, or give a message that survives being sent on. */
public final class CodecFuzz {
  private CodecFuzz() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    Message message;
    try {
      message = Codec.read(new Input(bytes));
    } catch (MalformedException expected) {
      return;
    }
    byte[] written = write(message);
    assertThat(write(Codec.read(new Input(written)))).isEqualTo(written);
    if (message instanceof Message.Append) {
      assertThat(written).isEqualTo(bytes).hasSize(Codec.size(message));
    }
  }

  private static byte[] write(Message message) {
    Output out = new Output(64);
    Codec.write(message, out);
    return out.toBytes();
  }
}
