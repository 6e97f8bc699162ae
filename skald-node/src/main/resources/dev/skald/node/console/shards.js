// The nodes, and the replicas on them.

import { badge, card, el, meter, muted, table } from "./dom.js";
import { count, duration } from "./format.js";
import { leads } from "./rates.js";

/** Each shard once, with its replicas on reachable nodes and its leader's view, if it has one. */
export function shardsOf(cluster) {
  const replicas = cluster.nodes.flatMap((node) => node.shards.map((shard) => ({ node, shard })));
  return [...Map.groupBy(replicas, ({ shard }) => shard.shard)]
    .sort(([a], [b]) => a - b)
    .map(([id, copies]) => ({
      id,
      copies,
      leader: copies
        .filter(({ node, shard }) => leads(node, shard))
        .sort((a, b) => b.shard.term - a.shard.term)[0],
    }));
}

function condition(node, shard) {
  if (shard.trouble) return ["bad", shard.trouble];
  if (shard.leader < 0) return ["warn", "no leader"];
  if (!shard.caughtUp) return ["warn", "catching up"];
  return leads(node, shard) ? ["accent.leads", "leader"] : ["accent", "follower"];
}

function nodeState(node) {
  if (!node.reachable) return badge("bad", "unreachable");
  if (!node.healthy) return badge("warn", "not ready");
  return node.steady ? badge("good", "healthy") : badge("warn", "unsteady");
}

export function nodesCard(cluster, history) {
  const replicas = (node) =>
    el("div.replicas", node.shards.map((shard) => {
      const [tone, text] = condition(node, shard);
      return el(`span.replica.${tone}`, { title: `Shard ${shard.shard}: ${text}` });
    }));
  const rates = (node) => history.nodes.get(node.name);
  const key = [["accent.leads", "leader"], ["accent", "follower"], ["warn", "not ready"]].map(
    ([tone, text]) => [el(`span.replica.${tone}`), muted(text)]);
  return card("Nodes", key, table([
    ["Node", (node) => [el("strong", node.name), " ", muted(new URL(node.http).host)]],
    ["State", nodeState],
    ["Shards", replicas],
    ["Turns/s", (node) => count(rates(node)?.turns), "number"],
    ["Cores busy", (node) => rates(node)?.cores.toFixed(1) ?? "–", "number"],
    ["Heap", (node) => node.stats && meter(node.stats.heapBytes / node.stats.maxHeapBytes)],
    ["Up", (node) => duration(node.stats?.uptimeMillis), "number"],
  ], cluster.nodes));
}

export function shardsPage({ cluster, history }) {
  const replicas = ({ copies }) =>
    el("div.row", copies[0].shard.nodes.map((number) => {
      const name = cluster.nodes[number].name;
      const copy = copies.find(({ node }) => node.node === number);
      const [tone, text] = copy ? condition(copy.node, copy.shard) : ["bad", "unreachable"];
      return badge(tone === "accent" ? "plain" : tone, `${name} ${text}`);
    }));
  const fromLeader = (valueOf) => (row) => count(row.leader && valueOf(row.leader.shard));
  const lag = ({ copies }) => {
    const applied = copies.map(({ shard }) => shard.applied);
    return count(Math.max(...applied) - Math.min(...applied));
  };
  return [
    nodesCard(cluster, history),
    card("Shards", muted("A shard is named after the first hash of its range"), table([
      ["Shard", (row) => el("code", String(row.id))],
      ["Replicas", replicas],
      ["Term", fromLeader((shard) => shard.term), "number"],
      ["Applied", fromLeader((shard) => shard.applied), "number"],
      ["Spread", lag, "number"],
      ["Checkpointed", fromLeader((shard) => shard.checkpointed), "number"],
      ["Queued requests", fromLeader((shard) => shard.gauges.queuedRequests), "number"],
      ["Inbox bytes", fromLeader((shard) => shard.gauges.inboxBytes), "number"],
      ["Outbox bytes", fromLeader((shard) => shard.gauges.outboxBytes), "number"],
    ], shardsOf(cluster), "No node has reported a shard.")),
  ];
}
