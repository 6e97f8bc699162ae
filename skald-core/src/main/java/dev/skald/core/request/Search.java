package dev.skald.core.request;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;

/** What a {@link Request.Find} looks for in one shard. */
public sealed interface Search {
  /** The type of the objects or sagas. */
  String type();

  Output writeTo(Output out);

  /** Throws IllegalArgumentException if a part of it is beyond the limits. */
  default void check() {}

  /** It goes to the shard of one object. */
  sealed interface OfObject extends Search {
    String key();
  }

  /**
   * Gives {@code {"objects": [{"key", "number", "state"?, "error"?, "entries"?, "more"?}],
   * "next"}}.
   */
  record Objects(String type, String prefix, boolean withState, boolean withCollections)
      implements Search {
    @Override
    public Output writeTo(Output out) {
      return out.u8(0).string(type).string(prefix).bool(withState).bool(withCollections);
    }

    @Override
    public void check() {
      checkPrefix(prefix);
    }
  }

  /**
   * Gives {@code {"sagas": [...], "next"}}, for those that started from {@code from} up to but not
   * including {@code to}.
   *
   * @param status one of {@link #STATUSES}, or empty for any
   */
  record Sagas(String type, String prefix, String status, long from, long to) implements Search {
    public static final List<String> STATUSES = IndexModel.STATUSES;

    public boolean onlyUnfinished() {
      return status.equals("running") || status.equals("compensating");
    }

    public boolean names(Address saga) {
      return saga.type().equals(type) && saga.key().startsWith(prefix);
    }

    /** {@code startedAt} is 0 if it is not known, which matches no bound on the time. */
    public boolean matches(String actualStatus, long startedAt) {
      boolean anyTime = from == Long.MIN_VALUE && to == Long.MAX_VALUE;
      return (status.isEmpty() || status.equals(actualStatus))
          && (anyTime || (startedAt != 0 && startedAt >= from && startedAt < to));
    }

    @Override
    public Output writeTo(Output out) {
      return out.u8(1).string(type).string(prefix).string(status).i64(from).i64(to);
    }

    @Override
    public void check() {
      checkPrefix(prefix);
      if (!status.isEmpty() && !STATUSES.contains(status)) {
        throw new IllegalArgumentException("The status must be one of " + STATUSES);
      }
    }
  }

  /** Gives {@code {"entries": [{"collection", "key", "value"}], "next"}} for one object. */
  record Collections(String type, String key) implements OfObject {
    @Override
    public Output writeTo(Output out) {
      return out.u8(4).string(type).string(key);
    }

    @Override
    public void check() {
      Address.checkKey("The key", key);
    }
  }

  /** Gives {@code {"schedules": [...], "next"}} for one object. */
  record Schedules(String type, String key) implements OfObject {
    @Override
    public Output writeTo(Output out) {
      return out.u8(2).string(type).string(key);
    }

    @Override
    public void check() {
      Address.checkKey("The key", key);
    }
  }

  /**
   * Gives {@code {"entries": [...], "next": [cursor], "caughtUp"}}, from a {@link FeedCursor}: what
   * has happened to the type's objects, or how its sagas have ended, oldest first.
   */
  record Changes(String type) implements Search {
    @Override
    public Output writeTo(Output out) {
      return out.u8(3).string(type);
    }
  }

  /**
   * Gives {@code {"entries": [{"key"}], "next"}} for one of a term's buckets. Each key is a place.
   */
  record Entries(String type, Term term) implements Search {
    @Override
    public Output writeTo(Output out) {
      return term.writeTo(out.u8(10).string(type));
    }
  }

  /**
   * Gives the row of an object or a saga if it has a term with that {@link Term#claim} now, and
   * otherwise no body.
   */
  record Match(String type, String key, Term term, boolean withState) implements Search {
    @Override
    public Output writeTo(Output out) {
      return term.writeTo(out.u8(11).string(type).string(key)).bool(withState);
    }
  }

  /** Gives {@code {"count", "sum"}} for one of a term's buckets. */
  record Total(String type, Term term) implements Search {
    @Override
    public Output writeTo(Output out) {
      return term.writeTo(out.u8(12).string(type));
    }
  }

  static Search read(Input in) {
    return switch (in.u8()) {
      case 0 -> new Objects(in.string(), in.string(), in.bool(), in.bool());
      case 1 -> new Sagas(in.string(), in.string(), in.string(), in.i64(), in.i64());
      case 2 -> new Schedules(in.string(), in.string());
      case 3 -> new Changes(in.string());
      case 4 -> new Collections(in.string(), in.string());
      case 10 -> new Entries(in.string(), Term.read(in));
      case 11 -> new Match(in.string(), in.string(), Term.read(in), in.bool());
      case 12 -> new Total(in.string(), Term.read(in));
      default -> throw new MalformedException("unknown kind of search");
    };
  }

  private static void checkPrefix(String prefix) {
    if (!prefix.isEmpty()) {
      Address.checkKey("The prefix", prefix);
    }
  }
}
