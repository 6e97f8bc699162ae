package dev.skald.core.legacy;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the messages of formats 1 to 3, and rewrites those that wait in the rows of one table. */
record OldMessages(Table table) implements Migration.Step {
  /** A key in {@link Table#SAGA_DETAIL} has its kind after a hash and a nonce. */
  private static final int DETAIL_KIND_AT = 1 + Integer.BYTES + Long.BYTES;

  private static final int DEFERRED_MESSAGE = 2;

  @Override
  public void convert(Migration batch, Key key) {
    if (table == Table.SAGA_INPUT) {
      rewriteCallback(batch, key);
    } else if (table != Table.SAGA_DETAIL || key.from(DETAIL_KIND_AT).u8() == DEFERRED_MESSAGE) {
      rewriteRow(batch, key);
    }
  }

  /** It follows a saga's input. */
  private static void rewriteCallback(Migration batch, Key key) {
    Input old = new Input(batch.rows.require(key, Row.Raw::read).bytes());
    byte[] input = old.bytes();
    ReplyTo callback = readReplyTo(old);
    if (callback != null) {
      Output origin = new Output(old.position()).bytes(input);
      ReplyTo.write(callback, origin);
      batch.rows.put(key, new Row.Raw(origin.finish()));
    }
  }

  static void rewriteRow(Migration batch, Key key) {
    byte[] old = batch.rows.require(key, Row.Raw::read).bytes();
    byte[] messages = rewrite(old);
    if (!Arrays.equals(messages, old)) {
      batch.rows.put(key, new Row.Raw(messages));
    }
  }

  /**
   * Each message is padded to end where it did. A receiver that has handled part of a parcel knows
   * that part by its bytes.
   */
  static byte[] rewrite(byte[] old) {
    Output messages = new Output(old.length);
    Output message = new Output(256);
    for (Input in = new Input(old); in.remaining() > 0; ) {
      read(in).writeTo(message.clear());
      while (messages.size() + message.size() < in.position()) {
        messages.u8(Envelope.PADDING);
      }
      if (messages.raw(message.array(), 0, message.size()).size() != in.position()) {
        throw new IllegalStateException("A message is longer than it was in an earlier format");
      }
    }
    return messages.finish();
  }

  /** Format 3 had the kinds from 10 on, whose last field is no longer needed. */
  private static Envelope read(Input in) {
    int kind = in.u8();
    int epoch = 0;
    if (kind == 13) {
      epoch = OldKeys.readMark(in);
      kind = in.u8();
    }
    Envelope message = readFields(kind, epoch, in);
    switch (kind) {
      case 10, 14 -> in.skip(Long.BYTES);
      case 11, 12 -> in.varlong();
      default -> {}
    }
    return message;
  }

  private static Envelope readFields(int kind, int epoch, Input in) {
    return switch (kind) {
      case 0, 10 ->
          new Envelope.Event(
              Address.read(in),
              Address.read(in),
              in.name(),
              in.bytes(),
              in.bool(),
              in.bytes(),
              epoch);
      case 1, 11 ->
          new Envelope.Step(
              Address.read(in),
              Address.read(in),
              StepKey.read(in),
              in.name(),
              in.bytes(),
              in.bool(),
              epoch);
      case 2, 12 -> new Envelope.Undo(Address.read(in), Address.read(in), StepKey.read(in), epoch);
      case 3 -> new Envelope.FreeKey(in.i32(), StepKey.read(in));
      case 4 ->
          new Envelope.StepReply(
              Address.read(in),
              StepKey.read(in),
              in.oneOf(Envelope.StepReply.Kind.values()),
              in.name(),
              in.bytes());
      case 5, 14 ->
          new Envelope.Start(
              Address.read(in),
              Address.read(in),
              SagaModel.Terms.read(in),
              in.bytes(),
              readReplyTo(in),
              epoch);
      case 6 -> new Envelope.Congested(in.i32(), Address.read(in));
      case 7 -> new Envelope.Waiting(in.i32(), StepKey.read(in));
      case 8 ->
          new Envelope.Signal(
              Address.read(in),
              Address.read(in),
              in.varint(),
              in.name(),
              in.bytes(),
              readReplyTo(in));
      case 9 -> new Envelope.Cancel(Address.read(in), Address.read(in), readReplyTo(in));
      default -> throw new MalformedException("unknown kind of message " + kind);
    };
  }

  static @Nullable ReplyTo readReplyTo(Input in) {
    int kind = in.u8();
    if (kind == 0) {
      return null;
    }
    Address object = Address.read(in);
    String handler = in.string();
    byte[] body = in.bytes();
    in.skip(kind == 1 ? 0 : Long.BYTES);
    return new ReplyTo(object, handler, body, kind == 3 ? OldKeys.readMark(in) : 0);
  }
}
