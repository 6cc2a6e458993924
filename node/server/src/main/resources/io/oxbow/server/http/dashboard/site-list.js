// The fleet view's map and table of sites.
import {
  createBadge,
  createElement,
  createPanel,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  updateChildren,
} from "./elements.js";

/** A connected site whose oldest pending write is older than this is not healthy. */
export const MAX_VERDICT_WAIT_MILLIS = 10_000;

/** Writes that are merely in flight are fewer and younger than this. */
const MIN_BACKLOG_COUNT = 500;
const MIN_BACKLOG_AGE_MILLIS = 3000;

function hasBacklog({ tentative_count: count, backlog_age_ms: ageMillis }) {
  return count >= MIN_BACKLOG_COUNT || (count > 0 && ageMillis >= MIN_BACKLOG_AGE_MILLIS);
}

const countReadyNodes = (site) => site.nodes.filter((node) => node.ready).length;

/** A site has the first state that matches, and the table lists the sites in this order. */
const SITE_STATES = [
  { label: "Disconnected", tone: "bad", matches: (site) => !site.connected && site.snapshot_bytes === undefined },
  { label: "On one node", tone: "bad", matches: (site) => site.connected && countReadyNodes(site) <= 1 },
  { label: "Receiving snapshot", tone: "busy", matches: (site) => site.snapshot_bytes !== undefined },
  { label: "Draining backlog", tone: "warning", matches: (site) => site.lane === "backlog" && site.tentative_count > 0 },
  { label: "Verdicts delayed", tone: "warning", matches: (site) => site.verdict_wait_ms > MAX_VERDICT_WAIT_MILLIS },
  { label: "Node down", tone: "warning", matches: (site) => countReadyNodes(site) < site.nodes.length },
  { label: "Has a backlog", tone: "warning", matches: hasBacklog },
  { label: "Healthy", tone: "good", matches: () => true },
];

/** Returns the sites of `group.source` with their `state`. Any member may be sending a snapshot. */
export function assessSites({ members, source, hasLeader }) {
  const snapshotBytesBySite = new Map(
    members
      .flatMap(({ status }) => status?.details.sites ?? [])
      .filter((site) => site.snapshot_bytes !== undefined)
      .map((site) => [site.name, site.snapshot_bytes]),
  );
  return source.details.sites
    .map((site) => ({
      nodes: [],
      ...site,
      connected: site.connected && hasLeader,
      snapshot_bytes: snapshotBytesBySite.get(site.name),
    }))
    .map((site) => ({ ...site, state: SITE_STATES.find((state) => state.matches(site)) }));
}

export function formatSiteNames(sites) {
  const maxNameCount = 5;
  const names = sites.slice(0, maxNameCount).map((site) => site.name);
  return names.join(", ") + (sites.length > maxNameCount ? ` and ${sites.length - maxNameCount} more` : "");
}

/** Returns a {tone, text} for each state that some site is in, apart from the healthy one. */
export function listSiteProblems(sites) {
  return SITE_STATES.filter(({ tone }) => tone !== "good").flatMap((state) => {
    const matchingSites = sites.filter((site) => site.state === state);
    return matchingSites.length === 0 ? [] : [{ tone: state.tone, text: `${state.label}: ${formatSiteNames(matchingSites)}.` }];
  });
}

function compareByUrgency(left, right) {
  const byBacklog = left.state.tone === "good" ? 0 : (right.tentative_count ?? 0) - (left.tentative_count ?? 0);
  return SITE_STATES.indexOf(left.state) - SITE_STATES.indexOf(right.state) || byBacklog;
}

function formatLastReport({ connected, report_age_ms: ageMillis }) {
  if (ageMillis === undefined) return "None since the group started";
  if (connected) return `${formatDuration(ageMillis)} ago`;
  const time = new Date(Date.now() - ageMillis).toLocaleString("en-GB", {
    day: "numeric",
    month: "short",
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
  });
  return `${formatDuration(ageMillis)} ago (${time})`;
}

function formatBacklog({ connected, tentative_count: count }) {
  if (connected) return formatCount(count);
  return count > 0 ? `Unknown, was ${formatCount(count)}` : "Unknown";
}

export class SiteList {
  #map = createElement("div", {});
  #table = createElement("div", { id: "sites", className: "stacked" });
  #filter = createElement("input", { type: "search", placeholder: "Filter by name", ariaLabel: "Filter sites" });
  #sites = [];
  #urlsByNode = {};
  element = createPanel("Sites", this.#map, createElement("div", { className: "toolbar" }, this.#filter), this.#table);

  constructor() {
    this.#filter.addEventListener("input", () => this.#renderTable());
  }

  renderSites(sites, urlsByNode) {
    this.#sites = sites;
    this.#urlsByNode = urlsByNode;
    this.#renderMap();
    this.#renderTable();
  }

  /** A node that the topology file lacks has no address, and so no link. */
  #createLink(nodeName, properties, text) {
    const href = Object.hasOwn(this.#urlsByNode, nodeName) ? { href: this.#urlsByNode[nodeName] } : {};
    return createElement("a", { ...properties, ...href }, text);
  }

  #createSiteLink(site, properties, text) {
    return this.#createLink((site.nodes.find((node) => node.ready) ?? site.nodes[0])?.name, properties, text);
  }

  #createNodes(site) {
    const createNode = ({ name, ready, software_version: version = "version unknown" }) =>
      this.#createLink(
        name,
        { className: `badge ${!site.connected ? "neutral" : ready ? "good" : "bad"}`, title: name },
        `${name.replace(`${site.name}-`, "")} · ${site.connected && !ready ? "down" : version}`,
      );
    const nodes = site.nodes.toSorted((left, right) => left.name.localeCompare(right.name));
    return createElement("span", { className: "nodes" }, ...nodes.map(createNode));
  }

  #renderMap() {
    const legend = SITE_STATES.flatMap((state) => {
      const count = this.#sites.filter((site) => site.state === state).length;
      return count === 0 ? [] : createBadge(state.tone, `${state.label}: ${count}`);
    });
    const createCell = (site) =>
      this.#createSiteLink(site, { className: site.state.tone, title: `${site.name}: ${site.state.label}` }, site.name.split("-").at(-1));
    updateChildren(
      this.#map,
      createElement("div", { className: "toolbar" }, ...legend),
      createElement("div", { className: "site-map" }, ...this.#sites.map(createCell)),
    );
  }

  #renderTable() {
    const filter = this.#filter.value.trim().toLowerCase();
    const sites = this.#sites.filter((site) => site.name.toLowerCase().includes(filter)).sort(compareByUrgency);
    const columns = [
      { title: "Site", renderCell: (site) => this.#createSiteLink(site, {}, site.name) },
      { title: "State", renderCell: ({ state }) => createBadge(state.tone, state.label) },
      { title: "Nodes", renderCell: (site) => this.#createNodes(site) },
      { title: "Last report", isNumber: true, renderCell: formatLastReport },
      { title: "Backlog", isNumber: true, renderCell: formatBacklog },
      { title: "Oldest pending", isNumber: true, renderCell: (site) => formatDuration(site.backlog_age_ms) },
      { title: "Drains in", isNumber: true, renderCell: (site) => formatDuration(site.drain_estimate_ms) },
      { title: "Snapshot sent", isNumber: true, renderCell: (site) => formatBytes(site.snapshot_bytes) },
      { title: "CSN", isNumber: true, renderCell: (site) => formatCount(site.csn) },
    ];
    updateChildren(this.#table, createTable(columns, sites));
  }
}
