package dev.skald.core.shard;

import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.leader.Leader;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.shard.Proposer.Speculation;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes on the frames that are for a shard's leader, or tells their senders where else to try. */
final class LeaderFrames {
  private final Environment env;
  private final Loop loop;
  private final int shard;
  private final IntSupplier referral;
  private final Supplier<String> trouble;

  /** Whether this replica has lost its leader. One that has just started knows nothing yet. */
  private boolean leaderless;

  private long ledUntil;

  /** Refusals name the node that {@code referral} gives, and any {@code trouble} with the disk. */
  LeaderFrames(
      Environment env, Loop loop, int shard, IntSupplier referral, Supplier<String> trouble) {
    this.env = env;
    this.loop = loop;
    this.shard = shard;
    this.referral = referral;
    this.trouble = trouble;
  }

  /** {@code speculation} is null unless this replica leads. */
  void receive(@Nullable Speculation speculation, int node, Frames.Kind kind, Input frame) {
    Leader leader = speculation == null ? null : speculation.leader();
    switch (kind) {
      case REQUEST -> receiveRequests(speculation, node, frame);
      case PARCEL, PERMIT_REQUEST -> {
        if (leader == null) {
          loop.send(node, Frames.redirect(frame.i32(), shard, referral.getAsInt()));
        } else if (kind == Frames.Kind.PARCEL) {
          leader.receiveParcel(node, frame);
        } else {
          leader.receivePermitRequest(node, frame);
        }
      }
      case RUNNER_ANSWER -> {
        if (leader != null) {
          leader.receiveRunnerAnswer(node, frame);
        }
      }
      case RECEIPT -> {
        if (leader != null) {
          leader.receiveReceipt(node, frame);
        }
      }
      case REDIRECT -> {
        int other = frame.i32();
        env.leaders().doubt(other, node, frame.varint() - 1);
        if (leader != null) {
          leader.redirected(other, node);
        }
      }
      default -> throw new MalformedException("a frame of kind " + kind + " is not for a shard");
    }
  }

  private void receiveRequests(@Nullable Speculation speculation, int node, Input frame) {
    RequestFrames.Caller caller = RequestFrames.Caller.read(node, frame);
    int end = frame.i32();
    if (speculation != null && end == RequestFrames.INQUIRY) {
      RequestFrames.Inquiry inquiry = RequestFrames.readInquiry(frame);
      speculation.openRequests().answerInquiry(loop, caller, inquiry.open());
      speculation.leader().hurry(inquiry.hurried());
      return;
    }
    if (speculation != null && end <= speculation.rangeEnd()) {
      speculation.leader().receiveRequests(speculation.openRequests().hold(caller), frame);
      return;
    }
    if (speculation != null) {
      // The gateway has not heard of a split.
      loop.send(node, env.clusterMap().about(shard).toFrame());
    }

    caller.notLeader(
        loop, referral.getAsInt(), trouble.get(), leaderless ? loop.millis() - ledUntil : 0);
  }

  void leaderChanged(int node) {
    ledUntil = leaderless ? ledUntil : loop.millis();
    leaderless = node == Leaders.NOBODY;
  }
}
