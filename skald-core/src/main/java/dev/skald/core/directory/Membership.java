package dev.skald.core.directory;

import static java.util.stream.Collectors.partitioningBy;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.Relief;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** An operator's changes to the list of nodes. Each may be repeated. */
final class Membership {
  /** Removed nodes count, since they keep their ids. */
  private static final int MAX_NODES = 10_000;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,39}");
  private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9._:\\[\\]-]{1,253}");
  private static final String HOST_AND_PORT =
      "([A-Za-z0-9.-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}\\]):"
          + "([1-9]\\d{0,3}|[1-5]\\d{4}|6[0-4]\\d{3}|65[0-4]\\d{2}|655[0-2]\\d|6553[0-5])";
  private static final Pattern PEER = Pattern.compile(HOST_AND_PORT);
  private static final Pattern HTTP = Pattern.compile("https?://" + HOST_AND_PORT);

  private final MetadataStore metadata;
  private final Census census;
  private final Topology topology;

  private final Redundancy redundancy;

  Membership(MetadataStore metadata, Census census, Topology topology, Redundancy redundancy) {

    this.redundancy = redundancy;

    this.census = census;
    this.topology = topology;
    this.metadata = metadata;
  }

  void change(String verb, String name, byte[] body) throws Failure {
    if (metadata.nodes().isEmpty()) {
      throw new Failure(
          ResultCode.CONFLICT, "a cluster of one node can't grow; found one with three or more");
    }
    switch (verb) {
      case "list" -> {}
      case "add" -> add(name, body);
      case "drain" -> set(name, State.DRAINING);
      case "remove" -> set(name, State.LEAVING);
      case "activate" -> activate(name);
      case "replicas" -> redundancy.setCopies(name);
      case "home" -> redundancy.setHome(List.of(name.split(",", -1)));
      case "clear-home" -> redundancy.setHome(List.of());
      case "rebuild" -> rebuildSilent();
      case "lead-nothing" -> setLeadsNothing(name, true);
      case "lead" -> setLeadsNothing(name, false);
      default ->
          throw new Failure(
              ResultCode.NOT_FOUND,
              "a node can be told to drain, remove, activate, lead or lead-nothing");
    }
  }

  private void add(String name, byte[] body) throws Failure {
    if (!NAME.matcher(name).matches()) {
      throw new Failure(
          ResultCode.INVALID, "a node's name has up to 40 letters, digits, dots, _ and -");
    }
    JsonNode json;
    try {
      json = Json.tree(body);
    } catch (BadJsonException e) {
      throw new Failure(ResultCode.INVALID, "the body is not JSON");
    }
    String peer = field(json, "peer", PEER, "HOST:PORT");
    String http = field(json, "http", HTTP, "http://HOST:PORT or https://HOST:PORT");
    String machine = field(json, "machine", LABEL, "a name such as a host's");
    String zone = json.has("zone") ? field(json, "zone", LABEL, "a name such as a host's") : "";
    String rack = json.has("rack") ? field(json, "rack", LABEL, "a name such as a host's") : "";
    boolean router = asksForRouter(json);
    NodeSpec same = named(name).orElse(null);
    int id = same == null ? metadata.nodes().size() : same.id();
    int home =
        metadata.nodes().stream()
            .filter(other -> other.zone().equals(zone))
            .mapToInt(NodeSpec::home)
            .findFirst()
            .orElse(0);
    NodeSpec added =
        new NodeSpec(
            id,
            name,
            peer,
            http,
            machine,
            zone,
            rack,
            State.JOINING,
            1,
            false,
            router,
            home,
            Relief.NONE);
    // The node may have joined before a lost answer's repeat arrives.
    if (same != null
        && same.state() != State.REMOVED
        && same.equals(
            new NodeSpec(
                id,
                name,
                peer,
                http,
                machine,
                zone,
                rack,
                same.state(),
                same.revision(),
                same.leadsNothing(),
                router,
                home,
                same.relief()))) {
      return;
    }
    if (same != null) {
      throw new Failure(
          ResultCode.CONFLICT, "the name " + name + " is taken, and names are never used again");
    }
    for (NodeSpec other : metadata.nodes()) {
      if (other.peer().equals(peer)) {
        throw new Failure(ResultCode.CONFLICT, other.name() + " has or had the address " + peer);
      }
    }
    if (id >= MAX_NODES) {
      throw new Failure(
          ResultCode.CONFLICT, "a cluster can have " + MAX_NODES + " nodes in its life");
    }
    metadata.put(added);
  }

  private boolean asksForRouter(JsonNode json) throws Failure {
    JsonNode value = json.path("router");
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw new Failure(ResultCode.INVALID, "\"router\" must be true or false");
    }
    return value.asBoolean(false);
  }

  private static String field(JsonNode json, String name, Pattern form, String description)
      throws Failure {
    JsonNode value = json.path(name);
    if (!value.isString() || !form.matcher(value.asString()).matches()) {
      throw new Failure(ResultCode.INVALID, "\"" + name + "\" must be " + description);
    }
    return value.asString();
  }

  /** Gives up waiting for the nodes that nobody hears, however many they are. */
  private void rebuildSilent() throws Failure {
    if (!census.ready()) {
      throw new Failure(ResultCode.BUSY, "the directory has not yet found out who is silent");
    }
    Map<Boolean, List<NodeSpec>> bySilence =
        metadata.nodes().stream()
            .filter(NodeSpec::takesReplicas)
            .collect(partitioningBy(node -> census.silence(node.id()) >= Census.SILENCE_MILLIS));
    if (bySilence.getOrDefault(false, List.of()).size() < Topology.FEWEST_COPIES) {
      throw new Failure(
          ResultCode.CONFLICT, "three copies need three live nodes; add and start another first");
    }
    bySilence.getOrDefault(true, List.of()).forEach(node -> metadata.put(node.in(State.ABSENT)));
  }

  private void setLeadsNothing(String name, boolean nothing) throws Failure {
    NodeSpec node = require(name);
    if (!nothing && node.relief().resting()) {
      metadata.put(node.leadingNothing(false).with(node.relief().next()));
    } else if (node.leadsNothing() != nothing) {
      metadata.put(node.leadingNothing(nothing));
    }
  }

  private NodeSpec require(String name) throws Failure {
    return named(name)
        .orElseThrow(() -> new Failure(ResultCode.NOT_FOUND, "no node has that name"));
  }

  /** A node that may never have started must first show that it can take copies. */
  private void activate(String name) throws Failure {
    NodeSpec node = require(name);
    boolean unproven =
        census.ready() && !census.live(node.id()) && topology.shardsOn(node.id()).isEmpty();
    if (node.state() != State.ACTIVE && node.state() != State.JOINING) {
      set(name, unproven ? State.JOINING : State.ACTIVE);
    }
  }

  private void set(String name, State state) throws Failure {
    NodeSpec node = require(name);
    if (node.state() == state || (node.state() == State.REMOVED && state == State.LEAVING)) {
      return;
    }
    if (node.state() == State.REMOVED) {
      throw new Failure(
          ResultCode.CONFLICT, name + " has been removed for good; add a new node instead");
    }
    if (isLastRouter(node) && census.live(node.id())) {
      throw new Failure(
          ResultCode.CONFLICT,
          "a cluster of over %d nodes needs a router; add and start another first"
              .formatted(ClusterMap.MOST_NODES_DIRECT));
    }
    // A dead node is no home for a live one's copies.
    long active =
        metadata.nodes().stream()
            .filter(NodeSpec::takesReplicas)
            .filter(each -> census.dead(node.id()) || !census.dead(each.id()))
            .count();
    if (node.takesReplicas() && active <= redundancy.copies()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "%1$s copies need %1$s active nodes that are not dead; add and start another first"
              .formatted(redundancy.copies() == Topology.MOST_COPIES ? "five" : "three"));
    }
    metadata.put(node.in(state));
  }

  /** Whether it is the only working router of a cluster that needs one. */
  private boolean isLastRouter(NodeSpec node) {
    List<NodeSpec> others =
        metadata.nodes().stream()
            .filter(other -> other.id() != node.id() && other.state() != State.REMOVED)
            .toList();
    return node.router()
        && node.state() == State.ACTIVE
        && others.size() > ClusterMap.MOST_NODES_DIRECT
        && others.stream()
            .noneMatch(
                each -> each.router() && each.state() == State.ACTIVE && census.live(each.id()));
  }

  private Optional<NodeSpec> named(String name) {
    return metadata.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }
}
