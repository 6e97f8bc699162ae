package dev.skald.core.routing;

import dev.skald.core.port.Loop;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/** The frames between a gateway and a leader: a group of requests, and what comes back. */
public final class Exchange {
  /** What became of a group. Sent by position: add only at the end. */
  public enum Fate {
    /** Its responses follow. */
    ANSWERED,
    /** Nothing was done. The leader, if known, and any trouble at this node follow. */
    NOT_LEADER,
    /** The leadership ended, and any of it may have been done. */
    UNKNOWN
  }

  private static final Fate[] FATES = Fate.values();

  /** Where a group's answer goes. */
  public record Caller(int node, int loop, long id) {
    /**
     * Reads the start of a request frame, up to the end of the range that the gateway had in mind.
     */
    public static Caller read(int node, Input frame) {
      return new Caller(node, frame.varint(), frame.varlong());
    }

    public void answer(Loop from, List<Response> responses) {
      Output frame = start(Fate.ANSWERED).varint(responses.size());
      responses.forEach(response -> response.writeTo(frame));
      from.send(node, frame.toBytes());
    }

    public void notLeader(Loop from, int leader, String trouble) {
      from.send(node, start(Fate.NOT_LEADER).varint(leader + 1L).string(trouble).toBytes());
    }

    public void unknown(Loop from) {
      from.send(node, start(Fate.UNKNOWN).toBytes());
    }

    private Output start(Fate fate) {
      return Frames.start(Frames.Kind.RESPONSE, loop, 48).varint(id).u8(fate.ordinal());
    }
  }

  private Exchange() {}

  static byte[] requestFrame(
      ShardSpec shard, int loop, long id, List<Request> requests, int bytes) {
    Output frame =
        Frames.start(Frames.Kind.REQUEST, shard.id(), bytes)
            .varint(loop)
            .varint(id)
            .i32(shard.end())
            .varint(requests.size());
    requests.forEach(request -> request.writeTo(frame));
    return frame.toBytes();
  }

  public static List<Request> readRequests(Input frame) {
    return frame.list(Request::read);
  }

  static Fate readFate(Input frame) {
    return frame.oneOf(FATES);
  }

  static List<Response> readResponses(Input frame) {
    return frame.list(Response::read);
  }
}
