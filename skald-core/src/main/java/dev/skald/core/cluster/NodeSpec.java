package dev.skald.core.cluster;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node, as the directory lists it.
 *
 * @param id never given to another node
 * @param peer the host and port that other nodes dial
 * @param http the URL for clients
 * @param machine nodes that share one are lost together
 * @param zone likewise, or empty
 * @param rack likewise within its zone, or empty
 * @param revision grows with every change, from 0
 * @param leadsNothing whether an operator has told it to hand over all that it leads
 * @param router whether it holds no replicas, and carries other nodes' frames. It never changes.
 * @param home its zone's place among those that should lead, from 1, or 0 if it is not among them
 * @param relief what has been done about its being too slow for its load
 */
public record NodeSpec(
    int id,
    String name,
    String peer,
    String http,
    String machine,
    String zone,
    String rack,
    State state,
    int revision,
    boolean leadsNothing,
    boolean router,
    int home,
    Relief relief) {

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
    REMOVED,
    /** Silent, and its replicas are rebuilt at an operator's word. It is active once it reports. */
    ABSENT
  }

  private static final State[] STATES = State.values();

  /** Stored as the top bit of the state's byte. */
  private static final int LEADS_NOTHING = 0x80;

  /** The next bit says that the rack follows that byte. */
  private static final int HAS_RACK = 0x40;

  /** A node that may hold replicas, and lead. */
  public NodeSpec(
      int id,
      String name,
      String peer,
      String http,
      String machine,
      String zone,
      String rack,
      State state,
      int revision) {
    this(id, name, peer, http, machine, zone, rack, state, revision, false, false, 0, Relief.NONE);
  }

  public static NodeSpec read(Input in) {
    Fields fields = in.fields();
    int id = in.varint();
    String name = in.string();
    String peer = in.string();
    String http = in.string();
    String machine = in.string();
    String zone = in.string();
    int flags = in.u8();
    int state = flags & ~(LEADS_NOTHING | HAS_RACK);
    String rack = (flags & HAS_RACK) == 0 ? "" : in.string();
    if (state >= STATES.length) {
      throw new MalformedException("a node is in an unknown state");
    }
    return new NodeSpec(
        id,
        name,
        peer,
        http,
        machine,
        zone,
        rack,
        STATES[state],
        in.varint(),
        (flags & LEADS_NOTHING) != 0,
        fields.has(Field.ROUTER),
        (int) fields.number(Field.HOME),
        Objects.requireNonNullElse(fields.get(Field.RELIEF, Relief::read), Relief.NONE));
  }

  public void writeTo(Output out) {
    Fields fields = Fields.NONE.with(Field.ROUTER, router).with(Field.HOME, home);
    out.fields(
            relief.equals(Relief.NONE)
                ? fields
                : fields.with(Field.RELIEF, relief, (to, value) -> value.writeTo(to)))
        .varint(id);
    out.string(name).string(peer).string(http).string(machine).string(zone);
    out.u8(state.ordinal() | (leadsNothing ? LEADS_NOTHING : 0) | (rack.isEmpty() ? 0 : HAS_RACK));
    (rack.isEmpty() ? out : out.string(rack)).varint(revision);
  }

  /** Whether placement counts on it: it is active, and no router. */
  public boolean takesReplicas() {
    return state == State.ACTIVE && !router;
  }

  /** Whether an operator or the directory has told it to hand over all that it leads. */
  public boolean barred() {
    return leadsNothing || relief.resting();
  }

  /** The next revision, in another state. */
  public NodeSpec in(State next) {
    return revised(next, leadsNothing, home, relief);
  }

  /** The next revision, told to lead nothing or allowed to lead again. */
  public NodeSpec leadingNothing(boolean nothing) {
    return revised(state, nothing, home, relief);
  }

  /** The next revision, with another place in the order of homes. */
  public NodeSpec atHome(int place) {
    return revised(state, leadsNothing, place, relief);
  }

  /** The next revision, with another relief. */
  public NodeSpec with(Relief next) {
    return revised(state, leadsNothing, home, next);
  }

  private NodeSpec revised(State next, boolean nothing, int place, Relief given) {
    return new NodeSpec(
        id,
        name,
        peer,
        http,
        machine,
        zone,
        rack,
        next,
        revision + 1,
        nothing,
        router,
        place,
        given);
  }

  /** Nodes with a lesser value lead in preference to it. */
  public int remoteness() {
    return home == 0 ? Integer.MAX_VALUE : home;
  }

  /** Why leaders can't be at home in these zones, in this order, or null if they can. */
  public static @Nullable String objectionToHome(List<String> zones, List<NodeSpec> nodes) {
    List<String> known =
        nodes.stream()
            .filter(node -> !node.router && node.state != State.REMOVED && !node.zone.isEmpty())
            .map(NodeSpec::zone)
            .distinct()
            .toList();
    if (known.containsAll(zones) && zones.stream().distinct().count() == zones.size()) {
      return null;
    }
    return known.isEmpty()
        ? "a home is a zone, and no node has one"
        : "a home names each zone at most once, and only these: " + String.join(", ", known);
  }
}
