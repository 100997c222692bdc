// The health of nodes and partitions.

import { get } from "./api.js";
import { backupCard } from "./backup.js";
import { card, empty, h, region, table } from "./dom.js";
import { erasuresCard } from "./erasures.js";
import { badge, count, duration, plural } from "./format.js";
import { liveTraffic, millis } from "./live.js";
import { webhooksCard } from "./webhooks.js";

function verdict(down, leaderless, troubled, nodeCount) {
  if (leaderless.length > 0)
    return h(
      "p.banner.bad",
      {},
      `No leader for ${leaderless.join(", ")}. Writes there wait, and so may a repair.`,
    );
  if (down.length > 0)
    return h("p.banner.warn", {}, `Down: ${down.join(", ")}. Every partition still has a leader.`);
  if (troubled.length > 0)
    return h("p.banner.warn", {}, `Replicas need attention in ${troubled.join(", ")}.`);
  return h(
    "p.banner.good",
    {},
    `${plural(nodeCount, "node")} up, none down. Every partition has a leader.`,
  );
}

function groupTable(groups, down) {
  const replica = (group, name) =>
    name === group.leader
      ? badge("up", `${name} leads`)
      : down.includes(name)
        ? badge("down", `${name} is down`)
        : badge("pending", name);
  const row = (group) =>
    h(
      "tr",
      {},
      h("td", {}, group.name),
      h(
        "td.wide",
        {},
        h(
          "div.chips",
          {},
          group.replicas.map((name) => replica(group, name)),
          !group.leader && badge("down", "no leader"),
        ),
        group.troubles.map((trouble) => h("p.holdup", {}, trouble)),
      ),
    );
  return table(["Partition", "Replicas"], groups.map(row));
}

function diskText({ totalBytes, freeBytes, fullInSeconds }) {
  const used = `${100 - Math.floor((100 * freeBytes) / Math.max(1, totalBytes))}%`;
  return fullInSeconds == null ? used : `${used}, full in ${duration(fullInSeconds * 1e6)}`;
}

function nodeTable({ nodes, groups }) {
  const row = ({ name, url, up, slow, traffic, disk }) =>
    h(
      "tr",
      {},
      h("td", { title: url }, name),
      h("td", {}, badge(!up ? "down" : slow ? "slow" : "up")),
      h("td.number", {}, count(groups.filter((group) => group.leader === name).length)),
      h("td.number", {}, traffic && count(traffic.writesPerSecond)),
      h("td.number", {}, traffic?.writesPerSecond > 0 && millis(traffic.p99Millis)),
      h("td.number", {}, disk && diskText(disk)),
    );
  return table(
    ["Node", "State", "#Leads", "#Writes/s", "#p99", "#Disk"],
    nodes.toSorted((a, b) => a.up - b.up).map(row),
  );
}

function warnings({ name, trouble, traffic }) {
  const throttled = (traffic?.throttled ?? []).map(
    (principal) => `${name} throttles ${principal}, which delays the others. Revoke it if it has run away.`,
  );
  return trouble ? [`${name}: ${trouble}`, ...throttled] : throttled;
}

function topologyView({ nodes, moves, troubles, upgrade }) {
  const tones = { up: "up", silent: "slow", dead: "down", unknown: "pending" };
  const node = ({ name, address, zone, health, state, replicas, deadInSeconds, deployment }) =>
    h(
      "tr",
      {},
      h("td", { title: address }, name),
      h("td", {}, zone),
      h("td", {}, badge(tones[health], deadInSeconds ? `silent, dead in ${deadInSeconds} s` : health)),
      h("td", {}, deployment ? `${state} (deployment: ${deployment})` : state),
      h("td.number", {}, count(replicas)),
    );
  const move = ({ group, from, to, reason }) =>
    h(
      "tr",
      {},
      [group, from.join(", "), to.join(", "), reason].map((text) => h("td", {}, text)),
    );
  return [
    upgrade ? h(upgrade.open ? "p.banner.warn" : "p", {}, upgrade.text) : [],
    troubles.map((trouble) => h("p.holdup", {}, trouble)),
    table(["Node", "Zone", "Health", "State", "#Replicas"], nodes.map(node)),
    moves.length > 0 ? table(["Moving", "From", "To", "Why"], moves.map(move)) : empty("No replica is moving."),
  ];
}

export function clusterPage(page) {
  const [name, health, groups, nodes] = [
    region("h1", (text) => `Cluster ${text}`),
    region("div", verdict),
    region("div", groupTable),
    region("div", nodeTable),
  ];
  const banners = (troubles) => troubles.map((trouble) => h("p.banner.warn", {}, trouble));
  const [secrets, waiting] = [region("div.stack", banners), region("div.stack", banners)];
  const traffic = liveTraffic(page, (status) => {
    const down = status.nodes.filter((node) => !node.up).map((node) => node.name);
    name.show(status.cluster);
    health.show(
      down,
      status.groups.filter((group) => !group.leader).map((group) => group.name),
      status.groups.filter((group) => group.troubles.length > 0).map((group) => group.name),
      status.nodes.length,
    );
    groups.show(status.groups, down);
    nodes.show(status);
    secrets.show(status.nodes.flatMap(warnings));
  });
  page.every(5000, async () => waiting.show((await get("backlogs")).troubles));
  const topology = region("div.stack", topologyView);
  page.every(2000, async () => topology.show(await get("nodes")));
  name.show("");
  return [
    name,
    health,
    secrets,
    waiting,
    traffic,
    h("div.pair", {}, card("Partitions", groups), card("Nodes", nodes)),
    card("Placement", topology),
    backupCard(page),
    webhooksCard(page),
    erasuresCard(page),
  ];
}
