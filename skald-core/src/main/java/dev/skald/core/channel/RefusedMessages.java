package dev.skald.core.channel;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's dead letters: messages from handlers that were refused with no callback to hear of it.
 * The sender's turn has committed, and may have given up money on the strength of the message. So
 * each is kept, and listed as stalled, until an operator has it delivered or dismisses it.
 *
 * <p>When a receiver is deleted or purged, the messages that it had refused are erased with it.
 * Their entries stay in the list, with nothing but the sender, the handler and the time.
 */
public final class RefusedMessages {
  /** A larger body is left out of the list, whose pages must stay small. */
  private static final int LARGEST_LISTED_BODY = 2048;

  /** An id is a batch's number, followed by this many bits that count within the batch. */
  private static final int COUNT_BITS = 20;

  /** Keys sort by length first, so this puts an id after the random ones of release 0.2.0. */
  private static final String ORDERED = "r";

  private static final int ERASED_AT_ONCE = 64;

  private final BatchContext context;

  /** Each key ends in a receiver, and the first id that came after its deletion. */
  private final DueQueue erasures;

  /** The erasure that is being worked on, and the first of its rows that is left. */
  private @Nullable Key erasing;

  private @Nullable Key erasingFrom;
  private long lastId;

  /** The entry whose message is being delivered again, so that another refusal keeps its id. */
  private StalledWork.@Nullable Item retrying;

  public RefusedMessages(BatchContext context) {
    this.context = context;
    erasures = context.newQueue(Table.REFUSAL_ERASURE.key());
  }

  /** Ids sort in the order in which they were given, under any leader. */
  private String nextId() {
    lastId = Math.max(lastId + 1, context.rows.batch() << COUNT_BITS);
    return ORDERED + HexFormat.of().toHexDigits(lastId);
  }

  /** Whether only its time says when it was refused. Such ids sort before all others. */
  public static boolean hasRandomId(StalledWork.Item item) {
    return item.kind() == StalledWork.Kind.REFUSED && !item.name().startsWith(ORDERED);
  }

  /** {@code what} names the message and its sender. */
  public void keep(Address receiver, Envelope message, String what, byte[] body, String reason) {
    StalledWork.Item earlier = retrying;
    retrying = null;
    String id = earlier != null ? earlier.name() : nextId();
    Output stored = new Output(body.length + 128);
    message.writeTo(stored);
    context.rows.put(key(receiver, id), new Row.Raw(stored.toBytes()));
    context.stalledWork.report(
        receiver,
        StalledWork.Kind.REFUSED,
        id,
        what + ": " + Failure.shorten(reason),
        earlier == null ? 1 : earlier.failures() + 1,
        body.length <= LARGEST_LISTED_BODY ? Stored.json(body) : Bytes.EMPTY);
  }

  /**
   * Hands the message to {@code deliver}, and forgets it unless it is refused again. Gives the
   * reason if it can't be delivered.
   */
  public @Nullable String retry(StalledWork.Item item, Consumer<Envelope> deliver) {
    Row.Raw stored = context.rows.get(key(item.owner(), item.name()), Row.Raw::read);
    if (stored == null) {
      return "it was erased with its receiver: settle the matter with its sender, and dismiss it";
    }
    retrying = item;
    try {
      deliver.accept(Envelope.read(new Input(stored.bytes())));
      if (retrying != null) {
        dismiss(item.owner(), item.name());
      }
    } finally {
      retrying = null;
    }
    return null;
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

  /** Has the messages that {@code receiver} has refused so far erased, but none that come later. */
  public void erase(Address receiver) {

    if (mayHaveRefused(receiver)) {
      erasures.add(Key.of(receiver.writeTo(erasures.key(0)).string(nextId())), Row.Raw.EMPTY);
    }
  }

  /** One page may end among the tombstones of messages that have gone. */
  private boolean mayHaveRefused(Address receiver) {
    Key first = Key.of(Table.REFUSED_MESSAGE.key(receiver));
    KeyPage page = context.rows.page(first, first.endOfPrefix(), 1);
    return !page.keys().isEmpty() || page.next() != null;
  }

  public boolean anyToErase() {
    return erasures.firstDue(0) != null;
  }

  public long nextErasureDue() {
    return erasures.nextDue();
  }

  /** Erases messages while there is room. */
  public void eraseSome() {
    for (Key next; (next = erasures.firstDue(0)) != null && context.hasRoom(); ) {
      Input in = erasures.rest(next);
      Address receiver = Address.read(in);
      Key first = Key.of(Table.REFUSED_MESSAGE.key(receiver));
      Key from = next.equals(erasing) && erasingFrom != null ? erasingFrom : first;
      KeyPage page = context.rows.page(from, key(receiver, in.string()), ERASED_AT_ONCE);
      page.keys().forEach(row -> eraseOne(receiver, row.from(first.bytes().length).string()));
      erasing = next;
      erasingFrom = page.next();
      if (erasingFrom == null) {
        erasures.remove(next);
      }
    }
  }

  /** The reason goes too, since the handler may have quoted the message or the state in it. */
  private void eraseOne(Address receiver, String id) {
    StalledWork.Item item =
        requireNonNull(context.stalledWork.find(receiver, StalledWork.Kind.REFUSED, id));
    Row.Raw stored = requireNonNull(context.rows.get(key(receiver, id), Row.Raw::read));
    String what = whatOf(item.reason(), Envelope.read(new Input(stored.bytes())));
    context.rows.delete(key(receiver, id));
    context.stalledWork.report(
        receiver,
        StalledWork.Kind.REFUSED,
        id,
        what + ": it was refused, and has been erased with its receiver",
        item.failures(),
        Bytes.EMPTY);
  }

  /** The start of an entry, as {@link #keep} was given it. A sender's key may hold any text. */
  private static String whatOf(String entry, Envelope message) {
    String sender =
        switch (message) {
          case Envelope.Event event -> " from " + event.from();
          case Envelope.Signal signal -> " from " + signal.from();
          case Envelope.Cancel cancel -> " from " + cancel.from();
          case Envelope.Start start -> " from " + start.from();
          default -> "";
        };
    int named = entry.indexOf(sender);
    int colon = entry.indexOf(": ");
    return entry.substring(0, named > 0 && named < colon ? named + sender.length() : colon);
  }

  private static Key key(Address receiver, String id) {
    return Key.of(Table.REFUSED_MESSAGE.key(receiver).string(id));
  }
}
