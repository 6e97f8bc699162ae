package dev.skald.core.legacy;

import dev.skald.core.call.AskedWait;
import dev.skald.core.call.AttemptStats;
import dev.skald.core.call.Call;
import dev.skald.core.call.outgoing.BlockingWork;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Scope;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.List;

/** Rewrites the calls of formats 1 to 3, each in its own row. A call keeps its key. */
final class OldCalls implements Migration.Step {
  // A saved request's flags.
  private static final int DIGESTED = 1;
  private static final int HAS_BUILD = 4;

  @Override
  public Table table() {
    return Table.CALL;
  }

  @Override
  public void convert(Migration batch, Key key) {
    batch.rows.put(key, batch.rows.require(key, OldCalls::read));
  }

  /** Each format added fields at the end, and left out those that had nothing to say. */
  static Call read(Input in) {
    Address owner = Address.read(in);
    StepKey key = StepKey.read(in);
    Call.Purpose purpose = in.oneOf(Call.Purpose.values());
    String action = in.name();
    byte[] body = in.bytes();
    byte[] result = in.bytes();
    ReplyTo replyTo = OldMessages.readReplyTo(in);
    AttemptStats stats = stats(in, body);
    String trace = in.remaining() == 0 ? "" : in.string();
    CallKey id = OldKeys.readKey(in, owner, key.nonce(), key.branch());
    boolean leftOpen = in.remaining() > 0 && in.bool();
    long mark = in.remaining() == 0 ? 0 : in.varlong();
    boolean held = mark > 0 && stats.attempts() == 0 && stats.newKeys() == 0;
    return new Call(
        owner,
        key,
        purpose,
        action,
        body,
        result,
        replyTo,
        trace,
        leftOpen ? stats.withLeftOpen() : stats,
        held ? id.with(CallKey.Status.MAY_HAVE_ANOTHER) : id,
        mark == 0 ? 0 : OldKeys.DOUBTED,
        in.remaining() > 0 ? AskedWait.read(in) : null);
  }

  private static AttemptStats stats(Input in, byte[] actionBody) {
    long firstAt = in.varlong();
    int failures = in.varint();
    if (in.remaining() == 0) { // Format 1 ends here.
      int attempts = firstAt == 0 ? 0 : failures + 1;
      return new AttemptStats(
          firstAt, failures, attempts, 0, 0, "", progressOf(List.of(), firstAt), false, 0);
    }
    return new AttemptStats(
        firstAt,
        failures,
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        progressOf(in.list(item -> request(item, actionBody)), firstAt),
        false,
        0);
  }

  private static SavedRequest request(Input in, byte[] actionBody) {
    String key = in.string();
    String method = in.string();
    String path = in.string();
    String contentType = in.string();
    byte[] body = in.bool() ? actionBody : in.bytes();
    int flags = in.u8();
    if ((flags & HAS_BUILD) != 0) {
      in.i64();
    }
    // Format 3 set other flags on any request that was not all that its action did.
    boolean sole = (flags & ~DIGESTED) == 0;
    return new SavedRequest(
        key,
        "Idempotency-Key",
        "",
        method,
        path,
        contentType,
        body,
        (flags & DIGESTED) != 0,
        sole,
        Scope.UNKNOWN);
  }

  /** A call that is in doubt with no saved request may be so by its blocking work. */
  private static CallProgress progressOf(List<SavedRequest> requests, long firstAt) {
    return new CallProgress(
        null,
        requests,
        List.of(),
        firstAt != 0 && requests.isEmpty() ? BlockingWork.UNCOUNTED : BlockingWork.NONE);
  }
}
