package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Detour;
import dev.skald.core.replication.RaftMessage.Found;
import dev.skald.core.replication.RaftMessage.Lagging;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.SteppedDown;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.core.replication.RaftMessage.Vote;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Messages as bytes. {@code Frames.VERSION} covers this format. */
final class MessageCodec {
  /** Sent by position. */
  private static final List<Lag> LAGS = List.of(Lag.SOME, Lag.MUCH, Lag.MUCH_BESIDE_BUSY);

  /** The most entries in an {@link AppendEntries}. */
  static final int MAX_ENTRIES = 1024;

  /** Far beyond any real term or index, and far enough from overflow to add to. */
  private static final int MAX_TERM = 1 << 30;

  private static final long MAX_NUMBER = 1L << 62;
  private static final int APPEND_HEADER_BYTES = 38;
  private static final int ENTRY_HEADER_BYTES = 8;
  private static final int SMALL_MESSAGE_BYTES = 40;

  /** Sent by position: add only at the end. */
  private enum Kind {
    APPEND,
    ACCEPTED,
    REJECTED,
    REQUEST_VOTE,
    VOTE,
    TIMEOUT_NOW,
    STEPPED_DOWN,
    PROBE,
    REPORT,
    OFFER,
    PULL,
    CHUNK,
    LAGGING,
    SEEK,
    FOUND,
    TAIL,
    TAIL_ANSWER,
    RUN_REPORT,
    DETOUR
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Readiness[] READINESSES = Readiness.values();

  private MessageCodec() {}

  /** The encoded size: exact for an {@link AppendEntries}, and a guess for the rest. */
  static int size(RaftMessage message) {
    if (message instanceof AppendEntries append) {
      int size = APPEND_HEADER_BYTES;
      for (Log.Entry entry : append.entries()) {
        size += ENTRY_HEADER_BYTES + entry.payload().length;
      }
      return size;
    }
    return SMALL_MESSAGE_BYTES + (message instanceof Chunk chunk ? chunk.bytes().length : 0);
  }

  static void write(RaftMessage message, Output out) {
    switch (message) {
      case AppendEntries m -> put(start(out, Kind.APPEND), m);
      case AppendAccepted m ->
          start(out, Kind.ACCEPTED)
              .i32(m.term())
              .i64(m.round())
              .i64(m.index())
              .u8(m.readiness().ordinal());
      case AppendRejected m -> start(out, Kind.REJECTED).i32(m.term()).i64(m.round()).i64(m.hint());
      case RequestVote m ->
          put(start(out, Kind.REQUEST_VOTE).i32(m.term()), m.last())
              .bool(m.preVote())
              .bool(m.sticky());
      case Vote m -> start(out, Kind.VOTE).i32(m.term()).bool(m.preVote()).bool(m.granted());
      case TimeoutNow m -> put(start(out, Kind.TIMEOUT_NOW).i32(m.term()), m.last());
      case SteppedDown m -> start(out, Kind.STEPPED_DOWN).i32(m.term());
      case Probe m -> start(out, Kind.PROBE).i64(m.nonce());
      case Report m -> put(out, m);
      case Detour m -> write(m.message(), start(out, Kind.DETOUR).varint(m.from()).varint(m.to()));
      case Lagging m -> start(out, Kind.LAGGING).i32(m.term()).u8(LAGS.indexOf(m.lag()));
      case Seek m -> start(out, Kind.SEEK).varint(m.member());
      case Found m -> start(out, Kind.FOUND).varint(m.member());
      case Tail m -> put(start(out, Kind.TAIL).i64(m.nonce()), m.append());
      case TailAnswer m -> start(out, Kind.TAIL_ANSWER).i64(m.nonce()).bool(m.taken());
      case Offer m -> {
        put(start(out, Kind.OFFER).i32(m.term()).i64(m.id()), m.position());
        out.varint(m.parts().size());
        m.parts().forEach(part -> out.string(part.name()).i64(part.size()));
      }
      case Pull m -> put(start(out, Kind.PULL), m);
      case Chunk m ->
          put(start(out, Kind.CHUNK), m.pull()).i32(checksum(m.bytes())).bytes(m.bytes());
    }
  }

  /** Reads all that is left of {@code in}, or throws {@link MalformedException}. */
  static RaftMessage read(Input in) {
    return read(in.oneOf(KINDS), in);
  }

  private static RaftMessage read(Kind kind, Input in) {
    RaftMessage message =
        switch (kind) {
          case APPEND -> append(in);
          case ACCEPTED ->
              new AppendAccepted(term(in), number(in), number(in), in.oneOf(READINESSES));
          case REJECTED -> new AppendRejected(term(in), number(in), number(in));
          case REQUEST_VOTE -> new RequestVote(term(in), position(in), in.bool(), in.bool());
          case VOTE -> new Vote(term(in), in.bool(), in.bool());
          case TIMEOUT_NOW -> new TimeoutNow(term(in), position(in));
          case STEPPED_DOWN -> new SteppedDown(term(in));
          case PROBE -> new Probe(in.i64());
          case REPORT ->
              new Report(in.i64(), term(in), position(in), anyOne(in), in.bool(), in.bool(), null);
          case RUN_REPORT ->
              new Report(
                  in.i64(),
                  term(in),
                  position(in),
                  members(in),
                  in.bool(),
                  in.bool(),
                  new Report.Run(in.i64(), in.bool(), in.bool()));
          case DETOUR -> detour(in);
          case LAGGING -> new Lagging(term(in), LAGS.get(Math.min(in.u8(), LAGS.size() - 1)));
          case SEEK -> new Seek(in.varint());
          case FOUND -> new Found(in.varint());
          case TAIL -> tail(in);
          case TAIL_ANSWER -> new TailAnswer(in.i64(), in.bool());
          case OFFER -> new Offer(term(in), number(in), position(in), parts(in));
          case PULL -> pull(in);
          case CHUNK -> chunk(in);
        };
    require(in.remaining() == 0, "bytes follow the message");
    return message;
  }

  private static Detour detour(Input in) {
    int from = in.varint();
    int to = in.varint();
    Kind kind = in.oneOf(KINDS);
    require(
        kind == Kind.PROBE || kind == Kind.REPORT || kind == Kind.RUN_REPORT,
        "only probes and reports take a detour");
    return new Detour(from, to, read(kind, in));
  }

  private static AppendEntries append(Input in) {
    int term = term(in);
    long round = number(in);
    Position previous = position(in);
    long committed = number(in);
    boolean allInSync = in.bool();
    int count = in.i32();
    require(count >= 0 && count <= MAX_ENTRIES, "the number of entries is out of range");
    List<Log.Entry> entries = new ArrayList<>(count);
    int previousTerm = previous.term();
    for (int i = 1; i <= count; i++) {
      int entryTerm = term(in);
      require(entryTerm >= previousTerm && entryTerm <= term, "an entry's term is out of order");
      int length = in.i32();
      require(length <= Log.MAX_PAYLOAD, "an entry is too large");
      entries.add(new Log.Entry(previous.index() + i, entryTerm, previousTerm, in.raw(length)));
      previousTerm = entryTerm;
    }
    return new AppendEntries(term, round, previous, committed, allInSync, entries);
  }

  private static List<Integer> anyOne(Input in) {
    int member = in.varint() - 1;
    return member == Replica.NOBODY ? List.of() : List.of(member);
  }

  static List<Integer> members(Input in) {
    return in.list(Input::varint);
  }

  private static Tail tail(Input in) {
    Tail tail = new Tail(in.i64(), append(in));
    require(!tail.append().entries().isEmpty(), "a tail has no entries");
    return tail;
  }

  private static List<Store.Part> parts(Input in) {
    List<Store.Part> parts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      parts.add(new Store.Part(in.string(), number(in)));
    }
    return parts;
  }

  private static Pull pull(Input in) {
    return new Pull(term(in), number(in), in.varint(), number(in));
  }

  private static Chunk chunk(Input in) {
    Pull pull = pull(in);
    int checksum = in.i32();
    byte[] bytes = in.bytes();
    require(checksum == checksum(bytes), "a snapshot's chunk fails its checksum");
    return new Chunk(pull, bytes);
  }

  private static Position position(Input in) {
    return new Position(term(in), number(in));
  }

  private static int term(Input in) {
    int term = in.i32();
    require(term >= 0 && term <= MAX_TERM, "a term is out of range");
    return term;
  }

  private static long number(Input in) {
    long number = in.i64();
    require(number >= 0 && number <= MAX_NUMBER, "a number is out of range");
    return number;
  }

  private static Output start(Output out, Kind kind) {
    return out.u8(kind.ordinal());
  }

  private static void put(Output out, AppendEntries append) {
    put(out.i32(append.term()).i64(append.round()), append.previous());
    out.i64(append.committed()).bool(append.allInSync()).i32(append.entries().size());
    for (Log.Entry entry : append.entries()) {
      out.i32(entry.term()).i32(entry.payload().length).raw(entry.payload());
    }
  }

  private static void put(Output out, Report report) {
    Report.Run run = report.run();
    List<Integer> proof = report.provenOut();
    start(out, run == null ? Kind.REPORT : Kind.RUN_REPORT).i64(report.nonce()).i32(report.term());
    put(out, report.last());
    if (run == null) {
      out.varint(proof.isEmpty() ? 0 : proof.getFirst() + 1);
      out.bool(report.sound()).bool(report.warm());
    } else {
      put(out, proof).bool(report.sound()).bool(report.warm());
      out.i64(run.id()).bool(run.caughtUp()).bool(run.storeless());
    }
  }

  static Output put(Output out, List<Integer> members) {
    out.varint(members.size());
    members.forEach(out::varint);
    return out;
  }

  private static Output put(Output out, Position position) {
    return out.i32(position.term()).i64(position.index());
  }

  private static Output put(Output out, Pull pull) {
    return out.i32(pull.term()).i64(pull.id()).varint(pull.part()).i64(pull.offset());
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }
}
