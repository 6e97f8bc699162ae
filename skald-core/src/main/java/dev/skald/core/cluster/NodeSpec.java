package dev.skald.core.cluster;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;

/**
 * A node, as the directory lists it.
 *
 * @param id never given to another node
 * @param peer the host and port that other nodes dial
 * @param http the URL for clients
 * @param machine nodes that share one are lost together
 * @param zone likewise, or empty
 * @param revision grows with every change, from 0
 * @param leadsNothing whether an operator has told it to hand over all that it leads
 */
public record NodeSpec(
    int id,
    String name,
    String peer,
    String http,
    String machine,
    String zone,
    State state,
    int revision,
    boolean leadsNothing) {

  /** Stored by position: add only at the end. */
  public enum State {
    /** Listed, but not yet heard from. */
    JOINING,
    ACTIVE,
    /** Gives up its replicas, and takes no others. */
    DRAINING,
    /** Drains, and is then removed. */
    LEAVING,
    /** Gone for good, and turned away. */
    REMOVED
  }

  private static final State[] STATES = State.values();

  /** Stored as the top bit of the state's byte. */
  private static final int LEADS_NOTHING = 0x80;

  /** A node that may lead. */
  public NodeSpec(
      int id,
      String name,
      String peer,
      String http,
      String machine,
      String zone,
      State state,
      int revision) {
    this(id, name, peer, http, machine, zone, state, revision, false);
  }

  public static NodeSpec read(Input in) {
    int id = in.varint();
    String name = in.string();
    String peer = in.string();
    String http = in.string();
    String machine = in.string();
    String zone = in.string();
    int flags = in.u8();
    int state = flags & ~LEADS_NOTHING;
    if (state >= STATES.length) {
      throw new MalformedException("a node is in an unknown state");
    }
    return new NodeSpec(
        id, name, peer, http, machine, zone, STATES[state], in.varint(), flags != state);
  }

  public void writeTo(Output out) {
    out.varint(id).string(name).string(peer).string(http).string(machine).string(zone);
    out.u8(state.ordinal() | (leadsNothing ? LEADS_NOTHING : 0)).varint(revision);
  }

  /** The next revision, in another state. */
  public NodeSpec in(State next) {
    return new NodeSpec(id, name, peer, http, machine, zone, next, revision + 1, leadsNothing);
  }

  /** The next revision, told to lead nothing or allowed to lead again. */
  public NodeSpec leadingNothing(boolean nothing) {
    return new NodeSpec(id, name, peer, http, machine, zone, state, revision + 1, nothing);
  }
}
