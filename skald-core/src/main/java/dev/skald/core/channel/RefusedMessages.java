package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.Failure;
import dev.skald.core.context.StalledWork;
import dev.skald.core.json.Migrations;
import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's dead letters: messages from handlers that were refused with no callback to hear of it.
 * The sender's turn has committed, and may have given up money on the strength of the message. So
 * each is kept, and listed as stalled, until an operator has it delivered or dismisses it.
 */
public final class RefusedMessages {
  /** A larger body is left out of the list, whose pages must stay small. */
  private static final int LARGEST_LISTED_BODY = 2048;

  private final BatchContext context;

  /** The entry whose message is being delivered again, so that another refusal keeps its id. */
  private StalledWork.@Nullable Item retrying;

  public RefusedMessages(BatchContext context) {
    this.context = context;
  }

  /** {@code what} names the message and its sender. */
  public void keep(Address receiver, Envelope message, String what, byte[] body, String reason) {
    StalledWork.Item earlier = retrying;
    retrying = null;
    String id =
        earlier != null
            ? earlier.name()
            : HexFormat.of().toHexDigits(context.loop.random().nextLong());
    Output stored = new Output(body.length + 128);
    message.writeTo(stored);
    context.rows.put(key(receiver, id), new Row.Raw(stored.toBytes()));
    context.stalledWork.report(
        receiver,
        StalledWork.Kind.REFUSED,
        id,
        what + ": " + Failure.shorten(reason),
        earlier == null ? 1 : earlier.failures() + 1,
        body.length <= LARGEST_LISTED_BODY ? Migrations.untagged(body) : Bytes.EMPTY);
  }

  /** Hands the message to {@code deliver}, and forgets it unless it is refused again. */
  public void retry(StalledWork.Item item, Consumer<Envelope> deliver) {
    byte[] stored = context.rows.require(key(item.owner(), item.name()), Row.Raw::read).bytes();
    retrying = item;
    try {
      deliver.accept(Envelope.read(new Input(stored)));
      if (retrying != null) {
        dismiss(item.owner(), item.name());
      }
    } finally {
      retrying = null;
    }
  }

  /** Returns whether there was such a message. */
  public boolean dismiss(Address receiver, String id) {
    if (context.stalledWork.find(receiver, StalledWork.Kind.REFUSED, id) == null) {
      return false;
    }
    context.stalledWork.clear(receiver, StalledWork.Kind.REFUSED, id);
    context.rows.delete(key(receiver, id));
    return true;
  }

  private static Key key(Address receiver, String id) {
    return Key.of(Table.REFUSED_MESSAGE.key(receiver).string(id));
  }
}
