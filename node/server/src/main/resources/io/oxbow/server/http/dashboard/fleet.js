// A commit node's view: the commit group, and every site's link, backlog and snapshot.
import {
  createBadge,
  createElement,
  createNotice,
  createPanel,
  createTable,
  createTiles,
  formatBytes,
  formatCount,
  formatDuration,
  updateChildren,
} from "./elements.js";

/** How long a refresh waits for the other members. A later answer shows in the next one. */
const MEMBER_WAIT_MILLIS = 500;

/** A site has the first state that matches. The table lists them in this order. */
const SITE_STATES = [
  { label: "Receiving snapshot", tone: "busy", matches: (site) => site.snapshot_bytes !== undefined },
  { label: "Disconnected", tone: "bad", matches: (site) => !site.connected },
  { label: "Draining backlog", tone: "warning", matches: (site) => site.lane === "backlog" },
  { label: "Connected", tone: "good", matches: () => true },
];

function findState(site) {
  return SITE_STATES.find((state) => state.matches(site));
}

function compareByUrgency(left, right) {
  const state = findState(left);
  const byBacklog = state.tone === "good" ? 0 : (right.tentative_count ?? 0) - (left.tentative_count ?? 0);
  return SITE_STATES.indexOf(state) - SITE_STATES.indexOf(findState(right)) || byBacklog;
}

function findMaximum(sites, field) {
  const values = sites.map((site) => site[field]).filter((value) => value !== undefined);
  return values.length === 0 ? undefined : Math.max(...values);
}

export class FleetView {
  #summary = createElement("div", {});
  #group = createElement("div", {});
  #siteMap = createElement("div", {});
  #siteTable = createElement("div", {});
  #filter = createElement("input", { type: "search", placeholder: "Filter by name", ariaLabel: "Filter sites" });
  #sitesPanel = createPanel("Sites", this.#siteMap, createElement("div", { className: "toolbar" }, this.#filter), this.#siteTable);
  #callApi;
  /** The latest status of each other member, or null if it did not answer. */
  #otherStatuses = new Map();
  #polledMembers = new Set();
  #sites = [];
  #previousSample = null;

  constructor(container, callApi) {
    this.#callApi = callApi;
    this.#filter.addEventListener("input", () => this.#renderSiteTable());
    container.replaceChildren(this.#summary, this.#group, this.#sitesPanel);
  }

  /** Sites report to the leader, and any member may send a snapshot, so this merges all members. */
  async renderStatus(status) {
    const polls = Object.entries(status.commit_urls)
      .filter(([name]) => name !== status.name && !this.#polledMembers.has(name))
      .map(([name, url]) => this.#pollMember(name, url));
    await Promise.race([Promise.all(polls), new Promise((resolve) => setTimeout(resolve, MEMBER_WAIT_MILLIS))]);

    const members = Object.entries(status.commit_urls).map(([name, url]) => ({
      name,
      url,
      status: name === status.name ? status : this.#otherStatuses.get(name),
    }));
    const statuses = members.map((member) => member.status).filter(Boolean);
    const leader = statuses
      .filter((candidate) => candidate.leader)
      .sort((left, right) => right.details.group.term - left.details.group.term)[0];
    const snapshotBytesBySite = new Map(
      statuses
        .flatMap((member) => member.details.sites)
        .filter((site) => site.snapshot_bytes !== undefined)
        .map((site) => [site.name, site.snapshot_bytes]),
    );
    this.#sites = (leader?.details.sites ?? []).map((site) => ({ ...site, snapshot_bytes: snapshotBytesBySite.get(site.name) }));
    this.#sitesPanel.hidden = !leader;
    this.#renderSummary(status, leader);
    this.#renderGroup(members);
    this.#renderSiteMap();
    this.#renderSiteTable();
  }

  async #pollMember(name, url) {
    this.#polledMembers.add(name);
    this.#otherStatuses.set(name, await this.#callApi(`${url}/v1/status`).catch(() => null));
    this.#polledMembers.delete(name);
  }

  #measureVerdictRate(csn) {
    const previous = this.#previousSample;
    const millis = performance.now();
    this.#previousSample = { csn, millis };
    return previous ? (Math.max(0, csn - previous.csn) * 1000) / (millis - previous.millis) : undefined;
  }

  #renderSummary(status, leader) {
    const sites = this.#sites;
    const tiles = [
      ["Verdicts per second", formatCount(this.#measureVerdictRate(status.csn))],
      ["Committed CSN", formatCount(status.csn)],
    ];
    let notice = null;
    if (leader) {
      tiles.unshift(
        ["Sites connected", `${sites.filter((site) => site.connected).length} of ${sites.length}`],
        ["Reported backlog", formatCount(sites.reduce((sum, site) => sum + (site.tentative_count ?? 0), 0))],
        ["Oldest pending write", formatDuration(findMaximum(sites, "backlog_age_ms"))],
        ["Longest drain estimate", formatDuration(findMaximum(sites, "drain_estimate_ms"))],
      );
    } else if (status.details.group.leader) {
      notice = createNotice("warning", `Sites report to the leader, ${status.details.group.leader}, which this browser cannot reach.`);
    } else {
      notice = createNotice("bad", "This member knows no leader. Sites stay writable, and their verdicts wait.");
    }
    updateChildren(this.#summary, notice, createTiles(tiles));
  }

  #renderGroup(members) {
    const createState = ({ status }) => {
      if (!status) return createBadge("bad", "Unreachable");
      if (!status.ready) return createBadge("warning", `Not ready: ${status.details.group.phase.replaceAll("_", " ")}`);
      if (status.leader) return createBadge("good", "Leader");
      return createBadge("neutral", status.details.group.learners.includes(status.name) ? "Learner" : "Follower");
    };
    const columns = [
      { title: "Member", renderCell: ({ name, url }) => createElement("a", { href: url }, name) },
      { title: "State", renderCell: createState },
      { title: "Term", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.term) },
      { title: "Commit index", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.commit_index) },
      { title: "Applied index", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.applied_index) },
      { title: "CSN", isNumber: true, renderCell: ({ status }) => formatCount(status?.csn) },
      { title: "Log starts after CSN", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.log_start_csn) },
      { title: "Log size", isNumber: true, renderCell: ({ status }) => formatBytes(status?.details.log_bytes) },
    ];
    updateChildren(this.#group, createPanel("Commit group", createTable(columns, members)));
  }

  #renderSiteMap() {
    const sites = this.#sites;
    const createLegend = (state) =>
      createBadge(state.tone, `${state.label}: ${sites.filter((site) => findState(site) === state).length}`);
    const createCell = (site) =>
      createElement(
        "span",
        { className: findState(site).tone, title: `${site.name}: ${findState(site).label}` },
        site.name.split("-").at(-1),
      );
    updateChildren(
      this.#siteMap,
      createElement("div", { className: "toolbar" }, ...SITE_STATES.map(createLegend)),
      createElement("div", { className: "site-map" }, ...sites.map(createCell)),
    );
  }

  #renderSiteTable() {
    const filter = this.#filter.value.trim().toLowerCase();
    const sites = this.#sites
      .filter((site) => site.name.toLowerCase().includes(filter))
      .sort(compareByUrgency);
    const formatReportAge = (site) =>
      site.report_age_ms === undefined ? "none to this leader" : `${formatDuration(site.report_age_ms)} ago`;
    const columns = [
      { title: "Site", renderCell: (site) => site.name },
      { title: "Link", renderCell: (site) => createBadge(findState(site).tone, findState(site).label) },
      { title: "Last report", isNumber: true, renderCell: formatReportAge },
      { title: "Backlog at last report", isNumber: true, renderCell: (site) => formatCount(site.tentative_count) },
      { title: "Oldest pending write", isNumber: true, renderCell: (site) => formatDuration(site.backlog_age_ms) },
      { title: "Drains in", isNumber: true, renderCell: (site) => formatDuration(site.drain_estimate_ms) },
      { title: "Snapshot sent", isNumber: true, renderCell: (site) => formatBytes(site.snapshot_bytes) },
      { title: "CSN", isNumber: true, renderCell: (site) => formatCount(site.csn) },
    ];
    updateChildren(this.#siteTable, createTable(columns, sites));
  }
}
