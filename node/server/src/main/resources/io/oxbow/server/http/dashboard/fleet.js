// A commit node's view. It reads every member, so it keeps working when its own node fails.
import { TimeChart } from "./chart.js";
import { createElement, createNotice, createTiles, formatCount, formatDuration, updateChildren } from "./elements.js";
import { ExceptionList } from "./exceptions.js";
import { assessGroup, createGroupPanel, listGroupProblems, MemberPoller } from "./group.js";
import { RecordSearch } from "./record-search.js";
import { assessSites, listSiteProblems, SiteList } from "./site-list.js";
import { listUpgradeProblems } from "./upgrade.js";
import { createProtectionTile, createWitnessPanels, listProtectionProblems } from "./witnesses.js";

function findMaximum(sites, field) {
  const values = sites.map((site) => site[field]).filter((value) => value !== undefined);
  return values.length === 0 ? undefined : Math.max(...values);
}

function sumBacklogs(sites) {
  return sites.length === 0 ? undefined : sites.reduce((sum, site) => sum + site.tentative_count, 0);
}

function formatWait(millis) {
  return millis < 1000 ? `${millis} ms` : formatDuration(millis);
}

function createMarginTile({ hasLeader, margin, healthyCount, answeringCount, voterCount }) {
  const value = !hasLeader ? "No quorum" : margin < 0 ? "Unknown" : String(margin);
  return ["Quorum margin", value, hasLeader ? `${healthyCount} of ${voterCount} members healthy` : `${answeringCount} of ${voterCount} members answer`];
}

function createBacklogTile(sites, connectedSites) {
  const count = sumBacklogs(connectedSites);
  const unknownCount = sites.length - connectedSites.length;
  if (unknownCount === 0) return ["Backlog", formatCount(count), "writes"];
  return ["Backlog", count > 0 ? `${formatCount(count)}+` : "Unknown", `unknown at ${unknownCount} of ${sites.length} sites`];
}

export class FleetView {
  #problems = createElement("div", { id: "problems", role: "status" });
  #tiles = createElement("div", {});
  #group = createElement("div", { id: "members", className: "stacked" });
  #witnesses = createElement("div", { id: "witnesses", className: "stacked" });
  #siteList = new SiteList();
  #backlogChart = new TimeChart({ title: "Backlog", seriesNames: ["Writes at connected sites"], formatValue: formatCount });
  #waitChart = new TimeChart({
    title: "Wait for a verdict",
    seriesNames: ["Slowest site", "Median site"],
    formatValue: formatWait,
    isLogarithmic: true,
  });
  #poller;
  #exceptions;
  #isReadingExceptions = false;
  #sourceUrl = "";
  #previousSample = null;

  constructor(container, callApi, status, canChange) {
    this.#poller = new MemberPoller(status, callApi);
    const callSource = (path, ...request) => callApi(this.#sourceUrl + path, ...request);
    this.#exceptions = new ExceptionList(callSource, canChange);
    const search = new RecordSearch(callSource, null);
    const charts = createElement("div", { className: "charts" }, this.#backlogChart.element, this.#waitChart.element);
    container.replaceChildren(search.element, this.#problems, this.#tiles, charts, this.#group, this.#witnesses, this.#siteList.element, this.#exceptions.element);
  }

  async refreshView() {
    const group = assessGroup(await this.#poller.pollMembers());
    const sites = assessSites(group);
    const connectedSites = sites.filter((site) => site.connected);
    this.#sourceUrl = this.#poller.getBaseUrl(group.source.name);
    this.#renderProblems(group, sites);
    this.#renderTiles(group, sites, connectedSites);
    this.#renderCharts(connectedSites);
    updateChildren(this.#group, createGroupPanel(group));
    updateChildren(this.#witnesses, ...createWitnessPanels(group.source.details));
    this.#siteList.renderSites(sites, group.source.details.site_urls);
    this.#refreshExceptions();
  }

  /** Runs in the background, so that a member that stops answering does not hold up the view. */
  #refreshExceptions() {
    if (this.#isReadingExceptions) return;
    this.#isReadingExceptions = true;
    this.#exceptions
      .refreshPage()
      .catch((error) => console.warn("The exceptions were not refreshed", error))
      .finally(() => (this.#isReadingExceptions = false));
  }

  #renderProblems(group, sites) {
    const problems = [
      ...listGroupProblems(group),
      ...listProtectionProblems(group.source.details),
      ...listSiteProblems(sites),
      ...listUpgradeProblems(group, sites),
    ];
    if (problems.length === 0) {
      const pendingCount = sumBacklogs(sites);
      const pending = pendingCount > 0 ? ` Writes on their way to a verdict: ${formatCount(pendingCount)}.` : "";
      problems.push({ tone: "good", text: `All members and all sites are healthy.${pending}` });
    }
    updateChildren(this.#problems, ...problems.map(({ tone, text }) => createNotice(tone, text)));
  }

  #renderTiles(group, sites, connectedSites) {
    const { csn } = group.source;
    const tiles = [
      createMarginTile(group),
      createProtectionTile(group.source.details),
      ["Sites connected", `${connectedSites.length} of ${sites.length}`],
      createBacklogTile(sites, connectedSites),
      ["Oldest pending write", formatDuration(findMaximum(sites, "backlog_age_ms")), "of those reported"],
      ["Drains in", formatDuration(findMaximum(connectedSites, "drain_estimate_ms")), "at the slowest site"],
      ["Verdicts per second", formatCount(this.#measureVerdictRate(csn)), `CSN ${formatCount(csn)}`],
    ];
    updateChildren(this.#tiles, createTiles(tiles));
  }

  #renderCharts(connectedSites) {
    const waits = connectedSites
      .filter((site) => site.tentative_count > 0)
      .map((site) => site.verdict_wait_ms)
      .sort((left, right) => left - right);
    this.#backlogChart.addSample([sumBacklogs(connectedSites)]);
    this.#waitChart.addSample([waits.at(-1), waits[Math.floor((waits.length - 1) / 2)]]);
  }

  #measureVerdictRate(csn) {
    const previous = this.#previousSample;
    const millis = performance.now();
    this.#previousSample = { csn, millis };
    return previous ? (Math.max(0, csn - previous.csn) * 1000) / (millis - previous.millis) : undefined;
  }
}
