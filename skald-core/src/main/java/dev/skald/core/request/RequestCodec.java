package dev.skald.core.request;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.SinkMarks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes requests into the frames that a gateway sends to a leader, and reads them back. */
public final class RequestCodec {
  /** Sent by position: add only at the end. */
  private enum Tag {
    CALL,
    READ,
    JOURNAL,
    START,
    INSPECT,
    SIGNAL,
    CANCEL,
    PURGE,
    RETRY,
    PAUSE,
    RESOLVE,
    LIST_RUNNING,
    LIST_STALLED,
    CLUSTER,
    LIST_NEEDS,
    DISMISS,
    FIND,
    CUT,
    RELEASE_CALLS,
    LIFT,
    CANCEL_AT,
    HOLD,
    KEYED_RETRY,
    END_RECOVERY,
    STALLED_CALLS,
    CHOICES,
    CALL_REFUSING_INVALID,
    OFFERED_CALL,
    STORED_SIGNAL,
    OPEN_EVENT,
    SETTLE_OFFER,
    RETIRED,
    KEYED_START,
    SAME_COURSE,
    ARM,
    WATCH,
    CHECK_OFFER,
    SINK_LIST,
    TIME
  }

  private static final Tag[] TAGS = Tag.values();

  private RequestCodec() {}

  public static Output write(Request request, Output out) {
    return switch (request) {
      case Request.Start r when r.key().isEmpty() -> writeStart(Tag.START, r, out);
      case Request.Start r ->
          writeStart(Tag.KEYED_START, r, out).string(r.key()).bool(r.refuseInvalid());
      case Request.Invoke r ->
          beginCall(r, out)
              .string(r.handler())
              .bytes(r.body())
              .string(r.idempotencyKey())
              .string(r.after())
              .string(r.trace())
              .string(r.caller());
      case Request.Read r -> begin(Tag.READ, r, out).string(r.caller());
      case Request.Journal r -> begin(Tag.JOURNAL, r, out).string(r.cursor()).varint(r.limit());
      case Request.Inspect r ->
          begin(Tag.INSPECT, r, out).varint(r.waitMillis()).string(r.caller());
      case Request.Watch r ->
          begin(Tag.WATCH, r, out)
              .bool(r.saga())
              .string(r.after())
              .varint(r.waitMillis())
              .string(r.caller());
      case Request.Signal r ->
          beginSignal(r, out)
              .string(r.name())
              .bytes(r.body())
              .string(r.caller())
              .bool(r.mayBeEarly());
      case Request.OpenEvent r -> {
        out.u8(Tag.OPEN_EVENT.ordinal()).string(r.eventId()).string(r.route());
        yield r.itinerary().writeTo(strings(r.others(), out)).varint(r.settledBelow());
      }
      case Request.CheckOffer r ->
          r.offer().writeTo(out.u8(Tag.CHECK_OFFER.ordinal()).i32(r.hash()));
      case Request.Time r -> out.u8(Tag.TIME.ordinal()).i32(r.hash());
      case Request.SettleOffer r ->
          r.offer().writeTo(out.u8(Tag.SETTLE_OFFER.ordinal()).i32(r.hash())).bool(r.taken());
      case Request.Cancel r -> begin(Tag.CANCEL, r, out).string(r.caller()).bool(r.operator());
      case Request.Dismiss r -> begin(Tag.DISMISS, r, out).string(r.id());
      case Request.Purge r -> begin(Tag.PURGE, r, out).string(r.caller());
      case Request.Lift r -> begin(Tag.LIFT, r, out);
      case Request.CancelAt r -> begin(Tag.CANCEL_AT, r, out).string(r.caller()).string(r.step());
      case Request.Retry r ->
          r.idempotencyKey().isEmpty()
              ? begin(Tag.RETRY, r, out)
              : begin(Tag.KEYED_RETRY, r, out).string(r.idempotencyKey());
      case Request.Pause r ->
          out.u8(Tag.PAUSE.ordinal())
              .i32(r.hash())
              .u8(r.verb().ordinal())
              .string(r.type())
              .string(r.handler());
      case Request.Resolve r ->
          begin(Tag.RESOLVE, r, out).string(r.callKey()).bytes(r.body()).string(r.idempotencyKey());
      case Request.StalledCalls r ->
          begin(Tag.STALLED_CALLS, r, out).string(r.cursor()).varint(r.limit());
      case Request.Choices r -> begin(Tag.CHOICES, r, out).string(r.callKey());
      case Request.ListRunning r -> listing(Tag.LIST_RUNNING, r, out);
      case Request.ListNeeds r -> listing(Tag.LIST_NEEDS, r, out);
      case Request.Cut r -> out.u8(Tag.CUT.ordinal()).i32(r.hash()).varint(r.number());
      case Request.Arm r ->
          out.u8(Tag.ARM.ordinal())
              .i32(r.hash())
              .fields(Fields.NONE.with(Field.CUT_WINDOW, r.window(), (to, own) -> own.writeTo(to)))
              .varint(r.number())
              .varint(r.cut());
      case Request.ReleaseCalls r when r.sameCourse() ->
          out.u8(Tag.SAME_COURSE.ordinal()).i32(r.hash()).bool(r.despiteChanges());
      case Request.ReleaseCalls r -> out.u8(Tag.RELEASE_CALLS.ordinal()).i32(r.hash());
      case Request.EndRecovery r ->
          out.u8(Tag.END_RECOVERY.ordinal()).i32(r.hash()).varint(r.epoch()).bool(r.all());
      case Request.SinkList r ->
          marks(r.marks(), out.u8(Tag.SINK_LIST.ordinal()).i32(r.hash()).string(r.list()));
      case Request.ListStalled r -> listing(Tag.LIST_STALLED, r, out);
      case Request.Find r -> r.search().writeTo(listing(Tag.FIND, r, out));
      case Request.Cluster r ->
          out.u8(Tag.CLUSTER.ordinal()).string(r.verb()).string(r.subject()).bytes(r.body());
    };
  }

  public static Request read(Input in) {
    return switch (in.oneOf(TAGS)) {
      case START ->
          new Request.Start(Address.read(in), in.bytes(), in.varint(), in.string(), in.string());
      case KEYED_START ->
          new Request.Start(
              Address.read(in),
              in.bytes(),
              in.varint(),
              in.string(),
              in.string(),
              in.string(),
              in.bool());
      case CALL -> readCall(in, false);
      case CALL_REFUSING_INVALID -> readCall(in, true);
      case READ -> new Request.Read(Address.read(in), in.string());
      case JOURNAL -> new Request.Journal(Address.read(in), in.string(), in.varint());
      case INSPECT -> new Request.Inspect(Address.read(in), in.varint(), in.string());
      case WATCH ->
          new Request.Watch(Address.read(in), in.bool(), in.string(), in.varint(), in.string());
      case SIGNAL -> readSignal(0, null, null, in);
      case STORED_SIGNAL ->
          readSignal(
              in.varint(),
              in.bool() ? Offer.read(in) : null,
              in.bool() ? Fallback.read(in) : null,
              in);
      case OFFERED_CALL -> {
        Offer offer = Offer.read(in);
        yield readCall(in, false).with(offer);
      }
      case OPEN_EVENT ->
          new Request.OpenEvent(
              in.string(), in.string(), in.list(Input::string), Itinerary.read(in), in.varint());
      case CHECK_OFFER -> new Request.CheckOffer(in.i32(), Offer.read(in));
      case TIME -> new Request.Time(in.i32());
      case SETTLE_OFFER -> new Request.SettleOffer(in.i32(), Offer.read(in), in.bool());
      case HOLD, RETIRED -> throw new MalformedException("that request is no longer sent");
      case CANCEL -> new Request.Cancel(Address.read(in), in.string(), in.bool());
      case DISMISS -> new Request.Dismiss(Address.read(in), in.string());
      case PURGE -> new Request.Purge(Address.read(in), in.string());
      case LIFT -> new Request.Lift(Address.read(in));
      case CANCEL_AT -> new Request.CancelAt(Address.read(in), in.string(), in.string());
      case RETRY -> new Request.Retry(Address.read(in));
      case KEYED_RETRY -> new Request.Retry(Address.read(in), in.string());
      case PAUSE ->
          new Request.Pause(
              in.i32(), in.oneOf(Request.Pause.Verb.values()), in.string(), in.string());
      case RESOLVE -> new Request.Resolve(Address.read(in), in.string(), in.bytes(), in.string());
      case STALLED_CALLS -> new Request.StalledCalls(Address.read(in), in.string(), in.varint());
      case CHOICES -> new Request.Choices(Address.read(in), in.string());
      case LIST_RUNNING -> new Request.ListRunning(in.i32(), in.string(), in.varint());
      case LIST_NEEDS -> new Request.ListNeeds(in.i32(), in.string(), in.varint());
      case CUT -> new Request.Cut(in.i32(), in.varlong());
      case ARM -> {
        int hash = in.i32();
        Request.Arm.Window window = in.fields().get(Field.CUT_WINDOW, Request.Arm.Window::read);
        yield new Request.Arm(hash, in.varlong(), in.varlong(), window);
      }
      case RELEASE_CALLS -> new Request.ReleaseCalls(in.i32(), false);
      case SAME_COURSE -> new Request.ReleaseCalls(in.i32(), true, in.bool());
      case END_RECOVERY -> new Request.EndRecovery(in.i32(), in.varint(), in.bool());
      case SINK_LIST -> new Request.SinkList(in.i32(), in.string(), marks(in));
      case LIST_STALLED -> new Request.ListStalled(in.i32(), in.string(), in.varint());
      case FIND -> {
        int hash = in.i32();
        String cursor = in.string();
        int limit = in.varint();
        yield new Request.Find(hash, Search.read(in), cursor, limit);
      }
      case CLUSTER -> new Request.Cluster(in.string(), in.string(), in.bytes());
    };
  }

  private static Request.Invoke readCall(Input in, boolean refuseInvalid) {
    return new Request.Invoke(
        Address.read(in),
        in.name(),
        in.bytes(),
        in.string(),
        in.string(),
        in.string(),
        in.name(),
        refuseInvalid);
  }

  private static Request.Signal readSignal(
      int version, @Nullable Offer offer, @Nullable Fallback fallback, Input in) {
    return new Request.Signal(
        Address.read(in),
        in.string(),
        in.bytes(),
        in.string(),
        in.bool(),
        version,
        offer,
        fallback);
  }

  private static Output strings(List<String> all, Output out) {
    out.list(all, out::string);
    return out;
  }

  private static Output writeStart(Tag tag, Request.Start start, Output out) {
    return begin(tag, start, out)
        .bytes(start.body())
        .varint(start.waitMillis())
        .string(start.trace())
        .string(start.caller());
  }

  private static Output beginCall(Request.Invoke call, Output out) {
    Offer offer = call.offer();
    return offer == null
        ? begin(call.refuseInvalid() ? Tag.CALL_REFUSING_INVALID : Tag.CALL, call, out)
        : call.address().writeTo(offer.writeTo(out.u8(Tag.OFFERED_CALL.ordinal())));
  }

  private static Output beginSignal(Request.Signal signal, Output out) {
    if (signal.planVersion() == 0) {
      return begin(Tag.SIGNAL, signal, out);
    }
    Offer offer = signal.offer();
    out.u8(Tag.STORED_SIGNAL.ordinal()).varint(signal.planVersion()).bool(offer != null);
    Fallback fallback = signal.fallback();
    (offer == null ? out : offer.writeTo(out)).bool(fallback != null);
    return signal.address().writeTo(fallback == null ? out : fallback.writeTo(out));
  }

  private static Output begin(Tag tag, Request.Addressed request, Output out) {
    return request.address().writeTo(out.u8(tag.ordinal()));
  }

  private static Output listing(Tag tag, Request.ShardListing request, Output out) {
    return out.u8(tag.ordinal())
        .i32(request.hash())
        .string(request.cursor())
        .varint(request.limit());
  }

  private static Output marks(Map<String, SinkMarks.Mark> marks, Output out) {
    out.varint(marks.size());
    marks.forEach(
        (partition, mark) ->
            out.string(partition).i64(mark.from()).i64(mark.offset()).i64(mark.time()));
    return out;
  }

  private static Map<String, SinkMarks.Mark> marks(Input in) {
    Map<String, SinkMarks.Mark> marks = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      marks.put(in.string(), new SinkMarks.Mark(in.i64(), in.i64(), in.i64()));
    }
    return marks;
  }
}
