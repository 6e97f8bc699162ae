package dev.skald.core.routing;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.request.Request;
import dev.skald.core.request.RequestCodec;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.Congestion;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.function.LongConsumer;

/** The frames between a gateway and a leader: a group of requests, and what comes back. */
public final class RequestFrames {
  /** What became of a group. Sent by position: add only at the end. */
  public enum Fate {
    /** Its responses follow. */
    ANSWERED,
    /** Nothing was done. The leader, if known, and any trouble at this node follow. */
    NOT_LEADER,
    /** The leadership ended, and any of it may have been done. */
    UNKNOWN,
    /** For an inquiry. The ids follow of those groups that the leader does not hold. */
    MISSING,
    /** Nothing was done, because its queue is crowded. A {@link Hold} follows. */
    CROWDED
  }

  /** In place of the end of a range, it marks a request frame as an inquiry. */
  public static final int INQUIRY = 0;

  private static final Fate[] FATES = Fate.values();

  /**
   * Where a group's answer goes.
   *
   * @param repeat whether an earlier copy of the group may have run, or may yet
   * @param onAnswer is given the id when the answer is sent
   */
  public record Caller(int node, int loop, long id, boolean repeat, LongConsumer onAnswer) {
    /**
     * Reads the start of a request frame, up to the end of the range that the gateway had in mind.
     */
    public static Caller read(int node, Input frame) {
      return new Caller(node, frame.varint(), frame.varlong(), frame.u8() != 0, id -> {});
    }

    public void answer(Loop from, List<Response> responses) {
      Output frame = start(Fate.ANSWERED).varint(responses.size());
      for (int i = 0; i < responses.size(); i++) {
        responses.get(i).writeTo(frame);
      }
      from.send(node, frame.toBytes());
    }

    public void notLeader(Loop from, int leader, String trouble) {
      notLeader(from, leader, trouble, 0);
    }

    /** {@code leaderlessMillis} must be 0 until the cluster writes format 6. */
    public void notLeader(Loop from, int leader, String trouble, long leaderlessMillis) {
      Output frame = start(Fate.NOT_LEADER).varint(leader + 1L);
      frame.fields(Fields.NONE.with(Field.LEADERLESS, leaderlessMillis)).string(trouble);
      from.send(node, frame.toBytes());
    }

    public void crowded(Loop from, Hold hold) {
      from.send(node, start(Fate.CROWDED).varint(hold.millis).bool(hold.wholeToken).toBytes());
    }

    public void unknown(Loop from) {
      from.send(node, start(Fate.UNKNOWN).toBytes());
    }

    void missing(Loop from, List<Long> groups) {
      from.send(node, writeIds(start(Fate.MISSING), groups).toBytes());
    }

    private Output start(Fate fate) {
      onAnswer.accept(id);
      return Frames.start(Frames.Kind.RESPONSE, loop, 48).varint(id).u8(fate.ordinal());
    }
  }

  /**
   * What a gateway asks a leader about its groups, by their ids.
   *
   * @param open those that may have been lost
   * @param hurried those that should be answered now, and wait no longer for their sagas
   */
  public record Inquiry(List<Long> open, List<Long> hurried) {}

  /**
   * Asks a gateway to refuse requests that have the same {@link Share} as a refused group.
   *
   * @param millis how long after that group's arrival the queue will have room
   * @param wholeToken whether it is for every key of the group's token
   */
  public record Hold(long millis, boolean wholeToken) {
    static Hold read(Input frame) {
      return new Hold(Math.min(frame.varint(), Congestion.LIMIT_MILLIS), frame.bool());
    }
  }

  private RequestFrames() {}

  static byte[] requestFrame(
      ShardSpec shard, int loop, long id, boolean repeat, List<Request> requests, int bytes) {
    return writeRequests(shard.id(), shard.end(), loop, id, repeat, requests, bytes).toBytes();
  }

  /** It begins as a group of no requests, and so is routed as any other. */
  static byte[] inquiryFrame(int shard, int loop, long id, Inquiry inquiry) {
    Output frame = writeRequests(shard, INQUIRY, loop, id, false, List.of(), 32);
    return writeIds(writeIds(frame, inquiry.open), inquiry.hurried).toBytes();
  }

  private static Output writeRequests(
      int shard, int end, int loop, long id, boolean repeat, List<Request> requests, int bytes) {
    Output frame = Frames.start(Frames.Kind.REQUEST, shard, bytes);
    frame.varint(loop).varint(id).u8(repeat ? 1 : 0).i32(end).varint(requests.size());
    requests.forEach(request -> RequestCodec.write(request, frame));
    return frame;
  }

  private static Output writeIds(Output frame, List<Long> ids) {
    frame.varint(ids.size());
    ids.forEach(frame::varint);
    return frame;
  }

  public static Inquiry readInquiry(Input frame) {
    readRequests(frame);
    return new Inquiry(readIds(frame), readIds(frame));
  }

  static List<Long> readIds(Input frame) {
    return frame.list(Input::varlong);
  }

  public static List<Request> readRequests(Input frame) {
    return frame.list(RequestCodec::read);
  }

  static Fate readFate(Input frame) {
    return frame.oneOf(FATES);
  }

  static List<Response> readResponses(Input frame) {
    return frame.list(Response::read);
  }
}
