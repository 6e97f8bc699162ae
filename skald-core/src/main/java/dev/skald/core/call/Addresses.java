package dev.skald.core.call;

import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's calls to a dead address out of the way of its service's others. An action that
 * has lately gone to more than one is <em>scattered</em>. Its failures then say nothing of the
 * service, so each address has a window of its own, and calls that find no room there are put off.
 */
final class Addresses {
  private static final long SCATTERED_MILLIS = 600_000;

  /** An address's first window. Overload halves it, and any other ending adds one. */
  private static final int WINDOW = 256;

  /** How many troubled addresses with no call in flight are remembered. */
  private static final int MOST_RESTING = 1024;

  private static final long LEAST_WAIT_MILLIS = 20;
  private static final long LONGEST_WAIT_MILLIS = 300_000;

  /** One host and port. */
  static final class Address {
    private final String name;
    private int limit = WINDOW;
    private int inFlight;

    /** Since when it has had calls and answered none. */
    private long silentSince;

    /** Since when calls have found no room, with no long break. */
    private long fullSince;

    private long fullAt;

    private Address(String name, long now) {
      this.name = name;
      silentSince = fullSince = fullAt = now;
    }

    /** Whether it has lately failed, or is not answering. */
    boolean troubled(long now) {
      return limit < WINDOW || now - silentSince > 1000;
    }

    /** Half of how long it has been full, so that a long queue is looked at only a few times. */
    long waitMillis(long now) {
      fullSince = now - fullAt > 1000 && !troubled(now) ? now : fullSince;
      fullAt = now;
      long since = troubled(now) ? silentSince : fullSince;
      return Math.clamp((now - since) / 2, LEAST_WAIT_MILLIS, LONGEST_WAIT_MILLIS);
    }
  }

  private record Code(String action, boolean undo) {}

  private final Map<String, Address> busy = new HashMap<>();
  private final SequencedMap<String, Address> resting = new LinkedHashMap<>();
  private final Map<Code, String> latest = new HashMap<>();

  /** By the number of an action's {@link CallLine}s. */
  private final Map<Integer, Long> scatteredUntil = new HashMap<>();

  static String of(URI uri) {
    return Objects.requireNonNullElse(uri.getRawAuthority(), "");
  }

  boolean anyScattered() {
    return !scatteredUntil.isEmpty();
  }

  boolean scattered(int line, long now) {
    return anyScattered() && now < scatteredUntil.getOrDefault(line, now);
  }

  /** A call of that line is for this address. */
  void seen(int line, ActionCode code, String name, long now) {
    String before = latest.put(new Code(code.name(), code.undoes()), name);
    if (before != null && !before.equals(name)) {
      scatteredUntil.put(line, now + SCATTERED_MILLIS);
    }
  }

  /** The address, if it has no room for another call. */
  @Nullable Address ifFull(String name) {
    Address address = busy.get(name);
    return address != null && address.inFlight >= address.limit ? address : null;
  }

  Address began(String name, long now) {
    Address address = busy.get(name);
    if (address == null) {
      address = resting.remove(name);
      address = address != null ? address : new Address(name, now);
      busy.put(name, address);
    }
    address.inFlight++;
    return address;
  }

  void ended(Address address, boolean overloaded, long now) {
    if (overloaded) {
      address.limit = Math.max(1, address.limit / 2);
    } else {
      address.limit = Math.min(address.limit + 1, Math.max(WINDOW, 4 * address.inFlight));
      address.silentSince = now;
    }
    if (--address.inFlight == 0) {
      busy.remove(address.name);
      if (address.limit < WINDOW) {
        resting.put(address.name, address);
      }
      if (resting.size() > MOST_RESTING) {
        resting.pollFirstEntry();
      }
    }
  }
}
