package dev.skald.core.routing;

import dev.skald.core.wire.Input;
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
 */
public record NodeSpec(
    int id,
    String name,
    String peer,
    String http,
    String machine,
    String zone,
    State state,
    int revision) {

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

  public static NodeSpec read(Input in) {
    return new NodeSpec(
        in.varint(),
        in.string(),
        in.string(),
        in.string(),
        in.string(),
        in.string(),
        in.oneOf(STATES),
        in.varint());
  }

  public void writeTo(Output out) {
    out.varint(id).string(name).string(peer).string(http).string(machine).string(zone);
    out.u8(state.ordinal()).varint(revision);
  }

  /** The next revision, in another state. */
  public NodeSpec in(State next) {
    return new NodeSpec(id, name, peer, http, machine, zone, next, revision + 1);
  }
}
