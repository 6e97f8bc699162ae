package dev.skald.core.frame;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The header of everything that nodes send each other: a byte for the kind, and four for the shard
 * or the loop that it is for.
 */
public final class Frames {
  /** The most bytes in a frame. */
  public static final int MAX_BYTES = 32 << 20;

  /** Stored by position: add only at the end. */
  public enum Kind {
    /** Between the replicas of a shard. */
    REPLICATION,
    /** Messages on a channel. */
    PARCEL,
    /** A channel's high-water mark. */
    RECEIPT,
    /** Who leads a shard, for a node that guessed wrong. */
    REDIRECT,
    /** Clients' requests, for the leader. */
    REQUEST,
    /** The answers, for the loop that asked. */
    RESPONSE,
    /** Part of the cluster's map, for any node. */
    MAP_UPDATE,
    /** A leader asks a node to take a copy of its shard. */
    ADD_LEARNER,
    /** A node's report to the directory. */
    HEARTBEAT,
    /** The directory's answer. */
    HEARTBEAT_REPLY,
    /** A leader is about to split its shard, which is quicker after a checkpoint. */
    SPLIT_NOTICE,
    /** A replica asks a member of its shard's next group how it stands, or to announce it. */
    MOVE_POLL,
    /** The answer. */
    MOVE_STATUS,
    /** A follower is ready to lead its shard. */
    CLAIM,
    /** A frame of a relayed kind, for a loop to take or to pass on. */
    RELAY,
    /** A ping from a node's failure detector, or the answer to one. */
    PROBE,
    /** A leader asks for permits to call a service that has limits. */
    PERMIT_REQUEST,
    /** The answer. */
    PERMIT,
    /** The sender's history and address, which a node of any history takes. */
    GREETING,
    /** A leader asks a node whether it still runs a call's blocking code. */
    RUNNER_QUESTION,
    /** The answer. */
    RUNNER_ANSWER,
    /** Frames of any kinds and origins, on their way to a router or from one. */
    BUNDLE,
    /** A leader with too much to do invites its followers to claim the shard. */
    OFFER,
    /** A former leader tells its successor how a call has ended, or that some have yet to. */
    LATE_ANSWER,
    /** A replica tells another in what work its process has ended. Since format 7. */
    SUSPECTS;

    /** Whether it goes from one shard to another's leader, and begins with its source. */
    public boolean isRedirected() {
      return this == PARCEL || this == PERMIT_REQUEST;
    }

    /** Whether any node may have these for any other, so that they may go through a third. */
    public boolean relayed() {
      return switch (this) {
        case REPLICATION, ADD_LEARNER, SPLIT_NOTICE, RELAY, PROBE -> false;
        case MOVE_POLL, MOVE_STATUS, CLAIM, OFFER, LATE_ANSWER, SUSPECTS, GREETING, BUNDLE -> false;
        default -> true;
      };
    }

    /** Whether it goes to a shard's leader, which owes an answer. */
    public boolean isQuestion() {
      return isRedirected() || this == REQUEST || this == HEARTBEAT;
    }

    /** Whether it answers a question, and so shows that frames get to its sender and back. */
    public boolean isAnswer() {
      return this == RESPONSE
          || this == RECEIPT
          || this == REDIRECT
          || this == PERMIT
          || this == HEARTBEAT_REPLY;
    }

    /** Whether the target is a loop, rather than a shard. */
    public boolean forLoop() {
      return this == RESPONSE
          || this == RELAY
          || this == BUNDLE
          || this == PROBE
          || this == GREETING
          || this == RUNNER_QUESTION;
    }
  }

  /** A first byte that is no kind. The id of the sender's history follows, and then the frame. */
  private static final int STAMP = 0x80;

  private static final int STAMP_BYTES = 1 + Long.BYTES;

  private static final Kind[] KINDS = Kind.values();

  private Frames() {}

  public static Output start(Kind kind, int target, int capacity) {
    return start(kind, target, new Output(capacity + 16));
  }

  public static Output start(Kind kind, int target, Output empty) {
    return empty.u8(kind.ordinal()).i32(target);
  }

  /** Tells the shard {@code source} who leads {@code shard}, or -1 if that is not known. */
  public static byte[] redirect(int source, int shard, int leader) {
    return start(Kind.REDIRECT, source, 8).i32(shard).varint(leader + 1L).toBytes();
  }

  /** Names the sender's history. That of a cluster's first, 0, is left out and costs nothing. */
  public static byte[] stamped(long history, byte[] frame) {
    return history == 0
        ? frame
        : new Output(STAMP_BYTES + frame.length).u8(STAMP).i64(history).raw(frame).finish();
  }

  /** The id of the history of a frame's sender. */
  public static long stampOf(byte[] frame) {
    return isStamped(frame) ? Bytes.getLong(frame, 1) : 0;
  }

  /** Reads a frame as it has arrived, from its kind on. */
  public static Input open(byte[] frame) {
    return new Input(frame, isStamped(frame) ? STAMP_BYTES : 0, frame.length);
  }

  private static boolean isStamped(byte[] frame) {
    return frame.length >= STAMP_BYTES && frame[0] == (byte) STAMP;
  }

  /** Reads the kind, and leaves {@code frame} at the target. */
  public static Kind kind(Input frame) {
    return frame.oneOf(KINDS);
  }

  /**
   * Whether the network may deliver this frame twice. A request, as on TCP, arrives at most once,
   * and a relay frame or a bundle may hold one.
   */
  public static boolean mayRepeat(byte[] frame) {
    Kind kind = kind(open(frame));
    return kind != Kind.REQUEST && kind != Kind.RELAY && kind != Kind.BUNDLE;
  }
}
