package dev.skald.core.routing;

import dev.skald.core.scheduler.Congestion;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How many requests each token, and each of its keys, has lately had admitted to something crowded.
 * When that has no room, it says whose place a newcomer may take.
 */
public final class Shares<T> {
  /** An admission counts for this long, which outlasts any wait in a queue, and any hold. */
  public static final long MEMORY_MILLIS = 2 * Congestion.LIMIT_MILLIS;

  /** One admission. */
  public static final class Place<T> {
    /** The work, for as long as it can still be refused. */
    public @Nullable T holder;

    private final Share share;
    private final long at;
    private int requests;

    private Place(Share share, int requests, long at) {
      this.share = share;
      this.requests = requests;
      this.at = at;
    }
  }

  /** The whole, whose parts are tokens; a token, whose parts are keys; or a key. */
  private final class Part implements Comparable<Part> {
    final long number = partsMade++;
    final Map<Object, Part> parts = new HashMap<>();
    final TreeSet<Part> bySize = new TreeSet<>();
    final ArrayDeque<Place<T>> places = new ArrayDeque<>(1);
    int size;

    /** Gives the part whose size it has changed. */
    Part resize(Object name, int change) {
      Part part = parts.computeIfAbsent(name, any -> new Part());
      bySize.remove(part);
      part.size += change;
      if (part.size > 0) {
        bySize.add(part);
      } else {
        parts.remove(name);
      }
      return part;
    }

    /** The largest part, if it would still be larger once the one named had grown so much. */
    @Nullable Part largerThan(Object name, int growth) {
      Part own = parts.get(name);
      int grown = (own == null ? 0 : own.size) + growth;
      return !bySize.isEmpty() && bySize.last().size > grown ? bySize.last() : null;
    }

    @Override
    public int compareTo(Part other) {
      return size != other.size
          ? Integer.compare(size, other.size)
          : Long.compare(number, other.number);
    }
  }

  private long partsMade;
  private final Part all = new Part();
  private final ArrayDeque<Place<T>> byAge = new ArrayDeque<>(0);

  public Place<T> add(Share share, int requests, long now) {
    Place<T> place = new Place<>(share, requests, now);
    all.resize(share.token(), requests).resize(share.key(), requests).places.add(place);
    byAge.add(place);
    return place;
  }

  /**
   * The newest place of the largest key of a token that has had more than the newcomer's, or else
   * of a key of its own token that has had more. Null if the newcomer should be refused itself.
   */
  public @Nullable Place<T> owedTo(Share newcomer, int requests) {
    Part token = all.largerThan(newcomer.token(), requests);
    if (token != null) {
      return token.bySize.last().places.getLast();
    }
    Part own = all.parts.get(newcomer.token());
    Part key = own == null ? null : own.largerThan(newcomer.key(), requests);
    return key == null ? null : key.places.getLast();
  }

  /** Uses the place that {@link #owedTo} has just given: all of it, if its holder is to go. */
  public void take(Place<T> place, int requests) {
    ArrayDeque<Place<T>> ofKey =
        shrink(place, place.holder == null ? Math.min(requests, place.requests) : place.requests);
    if (place.requests == 0) {
      ofKey.removeLast();
    }
  }

  public void forgetOld(long now) {
    while (!byAge.isEmpty() && now - byAge.element().at > MEMORY_MILLIS) {
      Place<T> place = byAge.remove();
      if (place.requests > 0) {
        shrink(place, place.requests).removeFirst();
      }
    }
  }

  /** Gives the places of its key. */
  private ArrayDeque<Place<T>> shrink(Place<T> place, int requests) {
    place.requests -= requests;
    return all.resize(place.share.token(), -requests).resize(place.share.key(), -requests).places;
  }

  /** Whether this token has had the most by the number of its keys, and not by any one of them. */
  public boolean owesNothingTo(String token) {
    Part own = all.parts.get(token);
    return own != null
        && own.parts.size() > 1
        && own.bySize.last().size == 1
        && all.largerThan(token, 1) == null;
  }
}
