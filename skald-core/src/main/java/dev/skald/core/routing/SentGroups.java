package dev.skald.core.routing;

import org.jspecify.annotations.Nullable;

/**
 * A gateway's unanswered groups, by the consecutive ids of their latest attempts. It is a ring, so
 * finding one after a wait costs one cache miss, where a linked map costs four.
 */
final class SentGroups {
  private static final int LEAST_SLOTS = 256;

  private @Nullable RequestGroup[] ring = new RequestGroup[LEAST_SLOTS];
  private long oldestId;
  private long nextId;

  SentGroups(long firstId) {
    oldestId = nextId = firstId;
  }

  /** Gives the id of this attempt. */
  long add(RequestGroup group) {
    if (nextId - oldestId == ring.length) {
      trim();
    }
    ring[slot(nextId, ring)] = group;
    return nextId++;
  }

  @Nullable RequestGroup get(long id) {
    return id >= oldestId && id < nextId ? ring[slot(id, ring)] : null;
  }

  void remove(long id) {
    ring[slot(id, ring)] = null;
  }

  /** No group has a lower id. */
  long oldestId() {
    return oldestId;
  }

  /** All groups have lower ids. */
  long nextId() {
    return nextId;
  }

  /** Passes over the ids that have been answered, and fits the ring to those that are left. */
  void trim() {
    while (oldestId < nextId && ring[slot(oldestId, ring)] == null) {
      oldestId++;
    }
    int span = (int) (nextId - oldestId);
    if (2 * span > ring.length) {
      resize(2 * ring.length);
    } else if (16 * span < ring.length && ring.length > LEAST_SLOTS) {
      resize(ring.length / 2);
    }
  }

  private void resize(int slots) {
    @Nullable RequestGroup[] next = new RequestGroup[slots];
    for (long id = oldestId; id < nextId; id++) {
      next[slot(id, next)] = ring[slot(id, ring)];
    }
    ring = next;
  }

  private static int slot(long id, @Nullable RequestGroup[] in) {
    return (int) id & (in.length - 1);
  }
}
