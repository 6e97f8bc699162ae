package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.RequestCodec;
import dev.skald.core.request.Response;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** For {@code bin/fuzz}: bytes are malformed, or give a message that survives being sent on. */
public final class MessageFuzz {
  private MessageFuzz() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    check(bytes, Envelope::read, Envelope::writeTo);
    check(bytes, RequestCodec::read, RequestCodec::write);
    check(bytes, Response::read, Response::writeTo);
  }

  private static <T> void check(
      byte[] bytes, Function<Input, T> reader, BiConsumer<T, Output> writer) {
    T message;
    try {
      message = reader.apply(new Input(bytes));
    } catch (MalformedException expected) {
      return;
    }
    Output first = new Output(64);
    writer.accept(message, first);
    Input again = new Input(first.toBytes());
    Output second = new Output(64);
    writer.accept(reader.apply(again), second);
    assertThat(again.remaining()).isZero();
    assertThat(second.toBytes()).isEqualTo(first.toBytes());
  }
}
