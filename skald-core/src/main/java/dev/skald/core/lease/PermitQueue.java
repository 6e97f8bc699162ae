package dev.skald.core.lease;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Those who wait for permits. They take turns, and new calls go ahead of held-back ones. */
public final class PermitQueue<T extends PermitQueue.Member> {
  /** One permit in so many goes by turn alone, so that held-back calls never starve. */
  private static final int HELD_TURN = 6;

  /** A node at the server, or a shard at its node. */
  public static class Member {
    int wanted;
    int urgent;
    int inARow;
  }

  private final SequencedSet<T> all = new LinkedHashSet<>();
  private final SequencedSet<T> withNewCalls = new LinkedHashSet<>();
  private int wanted;
  private int urgent;
  private long dealt;

  /** The member waits for {@code permits}, of which {@code forNewCalls} are urgent. */
  public void set(T member, long permits, long forNewCalls) {
    wanted -= member.wanted;
    urgent -= member.urgent;
    member.wanted = Math.clamp(permits, 0, PermitReport.MOST_WANTED);
    member.urgent = Math.clamp(forNewCalls, 0, member.wanted);
    wanted += member.wanted;
    urgent += member.urgent;
    keep(all, member, member.wanted > 0);
    keep(withNewCalls, member, member.urgent > 0);
  }

  private void keep(SequencedSet<T> members, T member, boolean stays) {
    if (stays) {
      members.add(member);
    } else {
      members.remove(member);
    }
  }

  public int wanted() {
    return wanted;
  }

  public int urgent() {
    return urgent;
  }

  /** Who gets the next permit. A turn lasts for {@code block} of them. */
  public T serve(int block) {
    SequencedSet<T> turns = urgent == 0 || ++dealt % HELD_TURN == 0 ? all : withNewCalls;
    T member = turns.getFirst();
    if (++member.inARow >= block) {
      member.inARow = 0;
      turns.removeFirst();
    }
    set(member, member.wanted - 1L, member.urgent - 1L);
    return member;
  }
}
