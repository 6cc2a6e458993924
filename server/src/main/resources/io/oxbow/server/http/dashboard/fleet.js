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
  #status = null;
  #statusMillis = 0;

  constructor(container) {
    this.#filter.addEventListener("input", () => this.#renderSiteTable());
    container.replaceChildren(this.#summary, this.#group, this.#sitesPanel);
  }

  renderStatus(status) {
    const now = performance.now();
    const verdictsPerSecond = this.#status
      ? (Math.max(0, status.csn - this.#status.csn) * 1000) / (now - this.#statusMillis)
      : undefined;
    this.#status = status;
    this.#statusMillis = now;
    this.#renderSummary(verdictsPerSecond);
    this.#renderGroup();
    // Sites report to the leader only, so a follower would show them all as disconnected.
    this.#sitesPanel.hidden = !status.leader;
    this.#renderSiteMap();
    this.#renderSiteTable();
  }

  #renderSummary(verdictsPerSecond) {
    const { leader, csn, details, commit_urls: urls } = this.#status;
    const { sites, group } = details;
    const tiles = [
      ["Verdicts per second", formatCount(verdictsPerSecond)],
      ["Committed through CSN", formatCount(csn)],
    ];
    let notice = null;
    if (leader) {
      tiles.unshift(
        ["Sites connected", `${sites.filter((site) => site.connected).length} of ${sites.length}`],
        ["Reported backlog", formatCount(sites.reduce((sum, site) => sum + (site.tentative_count ?? 0), 0))],
        ["Oldest pending write", formatDuration(findMaximum(sites, "backlog_age_ms"))],
        ["Longest drain estimate", formatDuration(findMaximum(sites, "drain_estimate_ms"))],
      );
    } else if (group.leader) {
      const link = createElement("a", { href: urls[group.leader] ?? "" }, group.leader);
      notice = createNotice("busy", "Sites report to the leader. See them on ", link, ".");
    } else {
      notice = createNotice("bad", "This member knows no leader. Sites stay writable, and their verdicts wait.");
    }
    updateChildren(this.#summary, notice, createTiles(tiles));
  }

  #renderGroup() {
    const { details, ready, commit_urls: urls } = this.#status;
    const { group } = details;
    const createMember = (name, role) =>
      createBadge(role === "leader" ? "good" : "neutral", createElement("a", { href: urls[name] ?? "" }, `${name} ${role}`));
    const members = createElement(
      "div",
      { className: "toolbar" },
      ...group.voters.map((name) => createMember(name, name === group.leader ? "leader" : "voter")),
      ...group.learners.map((name) => createMember(name, "learner")),
    );
    const columns = [
      { title: "This member", renderCell: () => createBadge(ready ? "good" : "warning", group.phase.replaceAll("_", " ")) },
      { title: "History", renderCell: () => group.history_id },
      { title: "Term", isNumber: true, renderCell: () => formatCount(group.term) },
      { title: "Commit index", isNumber: true, renderCell: () => formatCount(group.commit_index) },
      { title: "Applied index", isNumber: true, renderCell: () => formatCount(group.applied_index) },
      { title: "Log starts after CSN", isNumber: true, renderCell: () => formatCount(details.log_start_csn) },
      { title: "Log size", isNumber: true, renderCell: () => formatBytes(details.log_bytes) },
    ];
    updateChildren(this.#group, createPanel("Commit group", members, createTable(columns, [group])));
  }

  #renderSiteMap() {
    const { sites } = this.#status.details;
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
    const sites = this.#status.details.sites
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
