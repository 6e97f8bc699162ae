package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Append;
import dev.skald.core.replication.Message.TakeOver;
import dev.skald.core.replication.Message.Vote;
import dev.skald.core.replication.Message.VoteWanted;
import dev.skald.core.wire.Bytes;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds MicroRaft's objects from ours. */
final class Models {
  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** Matches none of MicroRaft's requests, so it goes on waiting and sends no appends itself. */
  private static final long NO_REQUEST = -1;

  /** A node. Its hash code is the same in every run, which keeps simulations repeatable. */
  record Endpoint(int node) implements RaftEndpoint {
    @Override
    public Object getId() {
      return node;
    }
  }

  /**
   * Carries a payload as far as the log. MicroRaft, which counts no bytes, keeps only the shell.
   */
  static final class Operation {
    private byte[] payload;

    Operation(byte[] payload) {
      this.payload = payload;
    }

    byte[] take() {
      byte[] taken = payload;
      payload = Bytes.EMPTY;
      return taken;
    }
  }

  private final Integer group;

  Models(int group) {
    this.group = group;
  }

  static int node(@Nullable RaftEndpoint endpoint, int otherwise) {
    return endpoint == null ? otherwise : ((Endpoint) endpoint).node();
  }

  /** A snapshot with no contents at {@code applied}, and the entries after it. */
  static RestoredRaftState restored(Seat seat, Position applied, List<Log.Entry> rest) {
    // A learner lists itself too. It is never asked for a vote, and never stands.
    List<RaftEndpoint> all =
        Stream.concat(seat.spec.nodes().stream(), Stream.of(seat.node))
            .distinct()
            .<RaftEndpoint>map(Endpoint::new)
            .toList();
    var members =
        FACTORY
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(all)
            .setVotingMembers(all)
            .build();
    int vote = seat.log.vote();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(seat.node))
            .setVoting(true)
            .build(),
        members,
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(seat.log.term())
            .setVotedFor(vote == Log.NO_VOTE ? null : new Endpoint(vote))
            .build(),
        FACTORY
            .createSnapshotEntryBuilder()
            .setTerm(applied.term())
            .setIndex(applied.index())
            .setGroupMembersView(members)
            .setSnapshotChunks(List.of())
            .build(),
        rest.stream().map(entry -> entry(entry, Bytes.EMPTY)).toList());
  }

  RaftMessage append(int from, Append append) {
    List<LogEntry> entries = new ArrayList<>(append.entries().size());
    for (Log.Entry entry : append.entries()) {
      entries.add(entry(entry, entry.payload()));
    }
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(group)
        .setSender(new Endpoint(from))
        .setTerm(append.term())
        .setPreviousLogTerm(append.previous().term())
        .setPreviousLogIndex(append.previous().index())
        .setCommitIndex(append.committed())
        .setLogEntries(entries)
        .build();
  }

  RaftMessage acknowledgement(int from, int term, long index) {
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(group)
        .setSender(new Endpoint(from))
        .setTerm(term)
        .setLastLogIndex(index)
        .setFlowControlSequenceNumber(NO_REQUEST)
        .build();
  }

  RaftMessage voteWanted(int from, VoteWanted request) {
    Position last = request.last();
    if (request.trial()) {
      return FACTORY
          .createPreVoteRequestBuilder()
          .setGroupId(group)
          .setSender(new Endpoint(from))
          .setTerm(request.term())
          .setLastLogTerm(last.term())
          .setLastLogIndex(last.index())
          .build();
    }
    return FACTORY
        .createVoteRequestBuilder()
        .setGroupId(group)
        .setSender(new Endpoint(from))
        .setTerm(request.term())
        .setLastLogTerm(last.term())
        .setLastLogIndex(last.index())
        .setSticky(request.sticky())
        .build();
  }

  RaftMessage grant(int from, Vote vote) {
    if (vote.trial()) {
      return FACTORY
          .createPreVoteResponseBuilder()
          .setGroupId(group)
          .setSender(new Endpoint(from))
          .setTerm(vote.term())
          .setGranted(true)
          .build();
    }
    return FACTORY
        .createVoteResponseBuilder()
        .setGroupId(group)
        .setSender(new Endpoint(from))
        .setTerm(vote.term())
        .setGranted(true)
        .build();
  }

  RaftMessage takeOver(int from, TakeOver request) {
    return FACTORY
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(group)
        .setSender(new Endpoint(from))
        .setTerm(request.term())
        .setLastLogTerm(request.last().term())
        .setLastLogIndex(request.last().index())
        .build();
  }

  private static LogEntry entry(Log.Entry entry, byte[] payload) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.term())
        .setOperation(new Operation(payload))
        .build();
  }
}
