package dev.skald.core.channel;

import dev.skald.core.request.Offer;
import dev.skald.core.state.Row;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between objects and sagas. Each kind is stored under the number that it writes first.
 * One that leads to more work carries its epoch, which {@code Restores} explains.
 */
public sealed interface Envelope {
  /** A byte that means nothing, of which any number may come before a message. */
  int PADDING = 16;

  /** The hash that says which shard it goes to. */
  int destination();

  /** No kind overrides this or {@link #awaited}, which lets the compiler inline them. */
  default Lane lane() {
    return this instanceof StepReply
            || this instanceof Undo
            || this instanceof Waiting
            || this instanceof Congested
        ? Lane.URGENT
        : this instanceof Step || this instanceof FreeKey ? Lane.STEPS : Lane.EVENTS;
  }

  /** Whether anybody waits for it. If not, it hurries no commit, and leaves with other messages. */
  default boolean awaited() {
    return !(this instanceof FreeKey);
  }

  void writeTo(Output out);

  static Envelope read(Input in) {
    int kind = in.u8();
    while (kind == PADDING) {
      kind = in.u8();
    }
    int epoch = 0;
    if (kind == 15) {
      epoch = Epochs.read(in);
      kind = in.u8();
    }
    return switch (kind) {
      case 0 ->
          new Event(
              Address.read(in),
              Address.read(in),
              in.name(),
              in.bytes(),
              in.bool(),
              in.bytes(),
              epoch);
      case 34 ->
          new Event(
              Address.read(in),
              Address.read(in),
              in.name(),
              in.bytes(),
              false,
              Bytes.EMPTY,
              epoch,
              Offer.read(in));
      case 1 ->
          new Step(
              Address.read(in),
              Address.read(in),
              StepKey.read(in),
              in.name(),
              in.bytes(),
              in.bool(),
              epoch);
      case 2 -> new Undo(Address.read(in), Address.read(in), StepKey.read(in), epoch);
      case 3 -> new FreeKey(in.i32(), StepKey.read(in));
      case 4 ->
          new StepReply(
              Address.read(in), StepKey.read(in), in.oneOf(StepReply.KINDS), in.name(), in.bytes());
      case 5 ->
          new Start(
              Address.read(in),
              Address.read(in),
              SagaModel.Terms.read(in),
              in.bytes(),
              ReplyTo.read(in),
              epoch);
      case 6 -> new Congested(in.i32(), Address.read(in));
      case 7 -> new Waiting(in.i32(), StepKey.read(in));
      case 8 ->
          new Signal(
              Address.read(in),
              Address.read(in),
              in.varint(),
              in.name(),
              in.bytes(),
              ReplyTo.read(in));
      case 9 -> new Cancel(Address.read(in), Address.read(in), ReplyTo.read(in));
      case 17 ->
          new ChildStart(
              ChildKey.read(in),
              in.varint(),
              in.varint(),
              Address.read(in),
              SagaModel.Terms.read(in),
              in.bytes(),
              in.string(),
              epoch);
      case 18 -> new ChildOrder(ChildKey.read(in), Address.read(in), in.oneOf(ChildOrder.VERBS));
      case 19 -> new ChildReport(ChildKey.read(in), in.oneOf(ChildReport.NEWS), in.bytes());
      case 22 -> new LossNotice(in.i32(), Loss.read(in));
      case 23 -> new StepFound(Loss.read(in), Address.read(in), Address.read(in), in.varlong());
      case 24 ->
          new Surveyed(in.i32(), Loss.read(in), in.i32(), in.i32(), in.oneOf(Surveyed.PARTS));
      case 26 -> new PurgeCopy(in.i32(), in.i32(), Address.read(in), in.varlong());
      case 30, 32 ->
          new IndexEntry(
              in.i32(),
              Term.read(in),
              in.string(),
              in.bool(),
              in.varint(),
              kind == 32 ? in.varlong() : 0);
      case 33 ->
          new IndexEntry(
              in.i32(), Term.read(in), in.string(), in.bool(), in.varint(), in.varlong(), in.i64());
      case 31 -> new IndexCoverage(in.i32(), in.i32(), in.i32(), in.varint(), in.list(Input::i64));
      default -> throw new MalformedException("unknown kind of message " + kind);
    };
  }

  /** Writes a message's kind, after its epoch if that is not 0, as it is until a restore. */
  private static Output begin(Output out, int kind, int epoch) {
    return (epoch == 0 ? out : Epochs.write(epoch, out.u8(15))).u8(kind);
  }

  /** A message that every shard which gets it takes, whatever its destination. */
  sealed interface ForShard extends Envelope {}

  /** A message for one of an object's handlers, which can be parked there until its turn. */
  sealed interface ForHandler extends Envelope, Row {
    Address from();

    Address to();

    String handler();

    static ForHandler read(Input in) {
      return (ForHandler) Envelope.read(in);
    }
  }

  /** A saga's step or undo. */
  sealed interface OfSaga extends ForHandler {
    Address saga();

    StepKey key();

    @Override
    default Address from() {
      return saga();
    }
  }

  /**
   * An event, or a callback whose {@code outcome} is a result or, if {@code refused}, a reason.
   *
   * @param offer what its receiver takes with it, if it is a webhook's fallback. Since format 7.
   */
  record Event(
      Address from,
      Address to,
      String handler,
      byte[] body,
      boolean refused,
      byte[] outcome,
      int epoch,
      @Nullable Offer offer)
      implements ForHandler {
    public Event(
        Address from,
        Address to,
        String handler,
        byte[] body,
        boolean refused,
        byte[] outcome,
        int epoch) {
      this(from, to, handler, body, refused, outcome, epoch, null);
    }

    @Override
    public int destination() {
      return to.hash();
    }

    @Override
    public void writeTo(Output out) {
      begin(out, offer == null ? 0 : 34, epoch);
      to.writeTo(from.writeTo(out)).string(handler).bytes(body);
      if (offer == null) {
        out.bool(refused).bytes(outcome);
      } else {
        offer.writeTo(out);
      }
    }
  }

  /** A saga's forward step, which is {@code undoable} unless it is past the point of no return. */
  record Step(
      Address saga,
      Address to,
      StepKey key,
      String handler,
      byte[] body,
      boolean undoable,
      int epoch)
      implements OfSaga {
    @Override
    public int destination() {
      return to.hash();
    }

    @Override
    public void writeTo(Output out) {
      begin(out, 1, epoch);
      key.writeTo(to.writeTo(saga.writeTo(out))).string(handler).bytes(body).bool(undoable);
    }
  }

  /**
   * Undoes a step if it was applied, and fences it if it has not arrived. It may be parked from
   * format 6 on.
   */
  record Undo(Address saga, Address to, StepKey key, int epoch) implements OfSaga {
    /** Empty, since only its step's record names that. */
    @Override
    public String handler() {
      return "";
    }

    @Override
    public int destination() {
      return to.hash();
    }

    @Override
    public void writeTo(Output out) {
      key.writeTo(to.writeTo(saga.writeTo(begin(out, 2, epoch))));
    }
  }

  /** Format 5 sent it to order undos that deleted their objects. It is read, and ignored. */
  record Waiting(int destination, StepKey key) implements Envelope {
    @Override
    public void writeTo(Output out) {
      key.writeTo(out.u8(7).i32(destination));
    }
  }

  /**
   * Frees a step's key or fence. It follows the step on the same lane, and is sent once any undo
   * has been answered or none will be sent, which proves that neither can still arrive.
   */
  record FreeKey(int destination, StepKey key) implements Envelope {
    @Override
    public void writeTo(Output out) {
      key.writeTo(out.u8(3).i32(destination));
    }
  }

  /**
   * What became of a step or its undo. {@code detail} is a reason as text, or the result of {@code
   * handler} as JSON.
   */
  record StepReply(Address saga, StepKey key, Kind kind, String handler, byte[] detail)
      implements Envelope {
    private static final Kind[] KINDS = Kind.values();

    /** The handler is needed only to read the detail, which most replies lack. */
    public StepReply {
      handler = detail.length == 0 ? "" : handler;
    }

    /** Stored by position: add only at the end. */
    public enum Kind {
      APPLIED,
      REFUSED,
      UNDONE,
      UNDO_FAILED,
      /** Format 5 sent it for an undo that waited to delete. It is read as UNDO_FAILED. */
      UNDO_WAITS,
      /**
       * The step needs another build, and must be sent again. Nothing was recorded under its key.
       * {@code detail} is the reason and then the step's message, each after its length.
       */
      DEFERRED,
      /** As REFUSED, but not by its handler's choice, so no fallback or round follows. */
      FAILED
    }

    @Override
    public int destination() {
      return saga.hash();
    }

    @Override
    public void writeTo(Output out) {
      key.writeTo(saga.writeTo(out.u8(4))).u8(kind.ordinal()).string(handler).bytes(detail);
    }
  }

  /** A handler's signal to a saga, written for that {@code version} of its plan. */
  record Signal(
      Address from, Address saga, int version, String name, byte[] value, @Nullable ReplyTo replyTo)
      implements Envelope {
    @Override
    public int destination() {
      return saga.hash();
    }

    @Override
    public void writeTo(Output out) {
      saga.writeTo(from.writeTo(out.u8(8))).varint(version).string(name).bytes(value);
      ReplyTo.write(replyTo, out);
    }
  }

  /**
   * A handler's request to undo a saga. It shares a lane with starts, so that it follows its own.
   */
  record Cancel(Address from, Address saga, @Nullable ReplyTo replyTo) implements Envelope {
    @Override
    public int destination() {
      return saga.hash();
    }

    @Override
    public void writeTo(Output out) {
      ReplyTo.write(replyTo, saga.writeTo(from.writeTo(out.u8(9))));
    }
  }

  /** A handler's start of a saga. */
  record Start(
      Address from,
      Address saga,
      SagaModel.Terms terms,
      byte[] input,
      @Nullable ReplyTo replyTo,
      int epoch)
      implements Envelope {
    @Override
    public int destination() {
      return saga.hash();
    }

    @Override
    public void writeTo(Output out) {
      terms.writeTo(saga.writeTo(from.writeTo(begin(out, 5, epoch))));
      ReplyTo.write(replyTo, out.bytes(input));
    }
  }

  /** A message between a saga and one of its children. Its sender chooses its lane. */
  sealed interface OfFamily extends Envelope {}

  /** Starts a child, whose {@code terms} have the time that its parent has left. */
  record ChildStart(
      ChildKey key,
      int parentVersion,
      int parentStep,
      Address child,
      SagaModel.Terms terms,
      byte[] input,
      String trace,
      int epoch)
      implements OfFamily {
    @Override
    public int destination() {
      return child.hash();
    }

    @Override
    public void writeTo(Output out) {
      key.writeTo(begin(out, 17, epoch)).varint(parentVersion).varint(parentStep);
      terms.writeTo(child.writeTo(out));
      out.bytes(input).string(trace);
    }
  }

  /** What a parent tells a child that it has started. */
  record ChildOrder(ChildKey key, Address child, Verb verb) implements OfFamily {
    private static final Verb[] VERBS = Verb.values();

    /** Stored by position: add only at the end. */
    public enum Verb {
      FINISH,
      UNDO,
      /** It is ignored, as {@link Waiting} is. */
      UNDO_WAITS
    }

    @Override
    public int destination() {
      return child.hash();
    }

    @Override
    public void writeTo(Output out) {
      child.writeTo(key.writeTo(out.u8(18))).u8(verb.ordinal());
    }
  }

  /** What a child tells its parent. */
  record ChildReport(ChildKey key, News news, byte[] detail) implements OfFamily {
    private static final News[] NEWS = News.values();

    /** Stored by position: add only at the end. */
    public enum News {
      /** It waits for a signal, or has stalled. */
      HELD_UP,
      /** It will do as its parent decides. {@code detail} is its result. */
      PREPARED,
      /** It has decided to undo, for the reason in {@code detail}. */
      REFUSED,
      /** It is ignored, as {@link Waiting} is. */
      UNDO_WAITS,
      ENDED,
      /** One of its steps waits for an upgrade. {@code detail} is the time of its next attempt. */
      AWAITS_UPGRADE,
      /** It takes back {@link #HELD_UP}. */
      RESUMED
    }

    @Override
    public int destination() {
      return key.parent().hash();
    }

    @Override
    public void writeTo(Output out) {
      key.writeTo(out.u8(19)).u8(news.ordinal()).bytes(detail);
    }
  }

  /**
   * Asks a sender's shard to refuse, for a moment, calls that would send more to {@code object}.
   */
  record Congested(int destination, Address object) implements Envelope {
    @Override
    public void writeTo(Output out) {
      object.writeTo(out.u8(6).i32(destination));
    }
  }

  /**
   * Says that the object or saga with that key has gained a term, or has lost it. {@code history}
   * is the depth of the history in which its shard last began to fill its indexes. {@code
   * deletedAt} is when it lost the term, or 0 for a gain, and before format 5.
   */
  record IndexEntry(
      int destination,
      Term term,
      String key,
      boolean present,
      int history,
      long deletedAt,
      @Nullable Long amount)
      implements Envelope {
    /** One that counts towards no total. */
    public IndexEntry(
        int destination, Term term, String key, boolean present, int history, long deletedAt) {
      this(destination, term, key, present, history, deletedAt, null);
    }

    @Override
    public void writeTo(Output out) {
      out.u8(amount != null ? 33 : deletedAt == 0 ? 30 : 32).i32(destination);
      term.writeTo(out).string(key).bool(present).varint(history);
      if (amount != null) {
        out.varint(deletedAt).i64(amount);
      } else if (deletedAt != 0) {
        out.varint(deletedAt);
      }
    }
  }

  /**
   * Says that the owners with hashes {@code from} up to {@code to} have posted all their entries in
   * these indexes, and in no others.
   */
  record IndexCoverage(int destination, int from, int to, int history, List<Long> whole)
      implements ForShard {
    @Override
    public void writeTo(Output out) {
      out.u8(31).i32(destination).i32(from).i32(to).varint(history).list(whole, out::i64);
    }
  }

  /** A part of the search for the sagas that a loss has torn. */
  sealed interface OfLoss extends Envelope {}

  /** Asks every shard that gets it to search. */
  record LossNotice(int destination, Loss loss) implements OfLoss, ForShard {
    @Override
    public void writeTo(Output out) {
      loss.writeTo(out.u8(22).i32(destination));
    }
  }

  /**
   * Says that an object applied one of that saga's steps, about the time of its shard's loss. If a
   * child of it began instead, {@code object} is the saga itself.
   */
  record StepFound(Loss loss, Address saga, Address object, long time) implements OfLoss {
    @Override
    public int destination() {
      return saga.hash();
    }

    @Override
    public void writeTo(Output out) {
      object.writeTo(saga.writeTo(loss.writeTo(out.u8(23)))).varint(time);
    }
  }

  /** Says that one part of the search has ended, for the hashes {@code from} up to {@code to}. */
  record Surveyed(int destination, Loss loss, int from, int to, Part part)
      implements OfLoss, ForShard {
    private static final Part[] PARTS = Part.values();

    /** Stored by position: add only at the end. */
    public enum Part {
      STEPS,
      SAGAS
    }

    @Override
    public void writeTo(Output out) {
      loss.writeTo(out.u8(24).i32(destination)).i32(from).i32(to).u8(part.ordinal());
    }
  }

  /** Has each shard from {@code destination} up to {@code end} erase its copy of a purged saga. */
  record PurgeCopy(int destination, int end, Address saga, long purgedAt) implements Envelope {
    @Override
    public void writeTo(Output out) {
      saga.writeTo(out.u8(26).i32(destination).i32(end)).varint(purgedAt);
    }
  }
}
