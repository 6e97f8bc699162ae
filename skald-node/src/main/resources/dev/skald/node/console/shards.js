// The nodes, and the replicas on them.

import { may, request } from "./api.js";
import { badge, button, card, el, meter, muted, table } from "./dom.js";
import { count, duration } from "./format.js";
import { leads } from "./rates.js";

/** Each shard once, with its replicas on reachable nodes and its leader's view, if it has one. */
export function shardsOf(cluster) {
  const replicas = cluster.nodes.flatMap((node) => node.shards.map((shard) => ({ node, shard })));
  const reported = Map.groupBy(replicas, ({ shard }) => shard.shard);
  // The map lists even a shard whose nodes are all unreachable.
  return cluster.shards
    .map(({ shard, nodes }) => [shard, nodes, reported.get(shard) ?? []])
    .map(([id, names, copies]) => ({
      id,
      names,
      copies,
      leader: copies
        .filter(({ node, shard }) => leads(node, shard))
        .sort((a, b) => b.shard.term - a.shard.term)[0],
    }));
}

/** The whole cluster: from the directory's summary if there is one, and else from the nodes' views. */
export function totalsOf(cluster) {
  const { summary, nodes } = cluster;
  if (summary) return { ...summary, steady: summary.unwell.length === 0, led: [summary.activity] };
  const shards = shardsOf(cluster);
  return {
    nodes: nodes.length,
    healthy: nodes.filter((node) => node.healthy).length,
    steady: nodes.every((node) => node.steady),
    shards: shards.length,
    leaderless: shards.filter(({ leader }) => !leader).map(({ id }) => id),
    led: shards.flatMap(({ leader }) => leader?.shard ?? []),
  };
}

/** What is left of a rebalancing, what each drain waits for, and which nodes were too slow. */
export function rebalancingNotices({ directory, directorySilent }) {
  if (!directory) {
    return directorySilent && el("p.banner.warn", el("strong", "The directory did not answer. "), "Any drain or rebalancing is not shown.");
  }
  const { movesLeft, splitsLeft, orders, nodes, replicas, resizing } = directory;
  const notices = [
    movesLeft + splitsLeft > 0 && el("p.banner.second", el("strong", "Rebalancing. "),
      `About ${count(movesLeft)} move(s) and ${count(splitsLeft)} split(s) are left, with ${count(orders.length)} under way.`),
    resizing > 0 && el("p.banner.second", el("strong", `Going to ${replicas} replicas. `),
      `${count(resizing)} shard(s) have another number for now.`),
    ...nodes.map(({ name, state, waitsFor }) =>
      waitsFor && el("p.banner.warn", el("strong", `${name} is ${state}, but has to wait. `), waitsFor)),
    ...nodes.map(({ relief }) => relief && el("p.banner.warn", el("strong", "A node was too slow. "), relief)),
  ].filter(Boolean);
  return notices.length > 0 && el("div.stack", notices);
}

/** The nodes of a large cluster that are not in the table, and the way to them. */
function otherNodes(state) {
  const { page, pages, summary, nodes } = state.cluster;
  if (!pages) return false;
  const unwell = (summary?.unwell ?? []).filter(({ name }) => !nodes.some((node) => node.name === name));
  const turn = (label, to) =>
    to >= 0 && to < pages && button(label, `page ${to}`, async () => {
      state.page = to;
      return "";
    });
  return [
    unwell.length > 0 && el("p.banner.warn", `Also unwell: ${unwell.map((node) => `${node.name} (${node.state})`).join(", ")}`),
    el("div.row.more", turn("Earlier nodes", page - 1), muted(`Page ${page + 1} of ${pages}, and nodes that are unwell`),
      el("span.end"), turn("Later nodes", page + 1)),
  ];
}

function condition(node, shard) {
  if (shard.trouble) return ["bad", shard.trouble];
  if (shard.leader < 0) return ["warn", "no leader"];
  if (!shard.caughtUp) return ["warn", "catching up"];
  return leads(node, shard) ? ["accent.leads", "leader"] : ["accent", "follower"];
}

function nodeState(node) {
  if (!node.reachable) return badge("bad", "unreachable");
  if (node.slow) return badge("warn", "slow");
  if (!node.healthy) return badge("warn", "not ready");
  return node.steady ? badge("good", "healthy") : badge("warn", "unsteady");
}

/** What the directory says of a node that is joining or being emptied. */
function membership(listed) {
  if (!listed || listed.state === "active") return null;
  const emptying = listed.state === "draining" || listed.state === "leaving";
  const progress = listed.replicas ? `${listed.state}, ${listed.replicas} replicas left` : "drained";
  return badge("second", emptying ? progress : listed.state);
}

function drainButton(listed) {
  if (!listed || !may("admin")) return null;
  const order = (label, verb, question) =>
    button(label, `${verb} ${listed.name}`, async () => {
      if (!confirm(question)) return "";
      const { nodes } = await request("POST", ["admin", "nodes", listed.name, verb]);
      return `${listed.name} is ${nodes.find((node) => node.id === listed.id).state}.`;
    });
  const [all, work] = listed.router ? ["all traffic", "carry traffic"] : ["every replica", "hold replicas"];
  if (listed.state === "active") return order("Drain", "drain", `Move ${all} off ${listed.name}?`);
  return listed.state === "draining" && order("Activate", "activate", `Let ${listed.name} ${work} again?`);
}

export function nodesCard(state, withActions = false) {
  const { cluster, history, directory } = state;
  const listed = (node) => directory?.nodes.find(({ id }) => id === node.node);
  const replicas = (node) =>
    node.router ? badge("plain", "router") : el("div.replicas", node.shards.map((shard) => {
      const [tone, text] = condition(node, shard);
      return el(`span.replica.${tone}`, { title: `Shard ${shard.shard}: ${text}` });
    }));
  const rates = (node) => history.nodes.get(node.name);
  const key = [["accent.leads", "leader"], ["accent", "follower"], ["warn", "not ready"]].map(
    ([tone, text]) => [el(`span.replica.${tone}`), muted(text)]);
  return card("Nodes", key, table([
    ["Node", (node) => [el("strong", node.name), " ", muted(new URL(node.http).host)]],
    ["State", (node) => el("div.row", nodeState(node), membership(listed(node)))],
    ["Shards", replicas],
    ["Turns/s", (node) => count(rates(node)?.turns), "number"],
    ["Cores busy", (node) => rates(node)?.cores.toFixed(1) ?? "–", "number"],
    ["Heap", (node) => node.stats && meter(node.stats.heapBytes / node.stats.maxHeapBytes)],
    ["Up", (node) => duration(node.stats?.uptimeMillis), "number"],
    ...(withActions ? [["", (node) => el("div.row", el("span.end"), drainButton(listed(node)))]] : []),
  ], cluster.nodes, (node) => node.name), otherNodes(state));
}

export function shardsPage(state) {
  const { cluster, directory } = state;
  const replicas = ({ names, copies }) =>
    el("div.row", names.map((name) => {
      const copy = copies.find(({ node }) => node.name === name);
      const asked = cluster.nodes.find((node) => node.name === name);
      if (!asked && cluster.pages) return badge("plain", name);
      const absence = asked?.reachable ? ["warn", "starting"] : ["bad", "unreachable"];
      const [tone, text] = copy ? condition(copy.node, copy.shard) : absence;
      return badge(tone === "accent" ? "plain" : tone, `${name} ${text}`);
    }));
  const home = directory?.home?.length ? `. Leaders are at home in ${directory.home.join(", or else ")}` : "";
  const fromLeader = (valueOf) => (row) => count(row.leader && valueOf(row.leader.shard));
  const lag = ({ copies }) => {
    const applied = copies.map(({ shard }) => shard.applied);
    return count(applied.length ? Math.max(...applied) - Math.min(...applied) : undefined);
  };
  return [
    rebalancingNotices(state),
    nodesCard(state, true),
    card("Shards", muted(`A shard is named after the first hash of its range${home}`), table([
      ["Shard", (row) => el("code", String(row.id))],
      ["Replicas", replicas],
      ["Term", fromLeader((shard) => shard.term), "number"],
      ["Applied", fromLeader((shard) => shard.applied), "number"],
      ["Spread", lag, "number"],
      ["Checkpointed", fromLeader((shard) => shard.checkpointed), "number"],
      ["Queued requests", fromLeader((shard) => shard.gauges.queuedRequests), "number"],
      ["Inbox bytes", fromLeader((shard) => shard.gauges.inboxBytes), "number"],
      ["Outbox bytes", fromLeader((shard) => shard.gauges.outboxBytes), "number"],
    ], shardsOf(cluster), (row) => row.id)),
  ];
}
