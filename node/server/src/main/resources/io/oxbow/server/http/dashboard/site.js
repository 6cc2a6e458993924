// A site node's view: the record search, its uplink and backlog, and the list of exceptions.
// It goes on through another node of the site when its own fails.
import {
  createBadge,
  createElement,
  createNotice,
  createPanel,
  createTiles,
  formatCount,
  formatDuration,
  updateChildren,
} from "./elements.js";
import { ExceptionList } from "./exceptions.js";
import { RecordSearch } from "./record-search.js";
import { MAX_VERDICT_WAIT_MILLIS } from "./site-list.js";

/** How long the page's own node may stay silent before its peers are asked too. */
const FAILOVER_TIMEOUT_MILLIS = 1000;

function listNotices({ ready, details }, waitMillis) {
  const notices = [];
  const addNotice = (tone, text) => notices.push(createNotice(tone, text));
  if (details.refused_history_id) {
    addNotice("bad", `The commit group follows another history (${details.refused_history_id}), as after a restore.`);
  }
  if (!ready) addNotice("warning", `This node does not serve scanners: ${details.not_ready_reason}.`);
  if (details.alone) {
    addNotice("bad", "This node reaches no peer. New writes are on one disk only.");
  } else if (details.peers.some((peer) => !peer.ready)) {
    addNotice("warning", "A peer is down or catching up.");
  }
  if (details.receiving_snapshot) addNotice("busy", "Receiving a snapshot. The site stays writable.");
  if (!details.site_connected) {
    const text = "The uplink is down, or the commit group has no quorum. Writes are accepted, and their verdicts wait.";
    notices.push(createNotice("warning", text, createElement("br", {}), createElement("small", {}, details.uplink_error)));
  } else if (waitMillis > MAX_VERDICT_WAIT_MILLIS) {
    addNotice("warning", `The uplink is up, but a write has waited ${formatDuration(waitMillis)} for its verdict.`);
  }
  return notices;
}

function createNodeBadge({ name, alive, ready, software_version: version }, urlsByNode) {
  const [tone, state] = ready ? ["good", "ready"] : alive ? ["warning", "not ready"] : ["bad", "unreachable"];
  const link = urlsByNode[name] ? { href: urlsByNode[name] } : {};
  return createElement("a", { className: `badge ${tone}`, ...link }, [name, state, version].filter(Boolean).join(" · "));
}

export class SiteView {
  #summary = createElement("div", {});
  #callApi;
  #exceptions;
  #ownName;
  /** The status of the node that the page reads. */
  #status;

  constructor(container, callApi, status, canChange) {
    this.#ownName = status.name;
    this.#status = status;
    this.#callApi = callApi;
    const callSource = (path, ...request) => callApi(this.#getBaseUrl(this.#status.name) + path, ...request);
    this.#exceptions = new ExceptionList(callSource, canChange);
    const search = new RecordSearch(callSource, () => this.#status.details.partitions);
    container.replaceChildren(search.element, this.#summary, this.#exceptions.element);
  }

  async refreshView() {
    const status = (this.#status = await this.#fetchStatus());
    const { details } = status;
    // The browser's clock may differ from the site's. A peer of an earlier release reports no clock.
    const waitMillis = details.oldest_accept_time_millis && details.clock_millis ? details.clock_millis - details.oldest_accept_time_millis : undefined;
    const self = { name: status.name, alive: true, ready: status.ready, software_version: details.software_version };
    const nodeBadges = [self, ...details.peers].map((node) => createNodeBadge(node, details.site_urls));
    updateChildren(
      this.#summary,
      status.name === this.#ownName ? null : createNotice("warning", `${this.#ownName} is not available, so this page shows ${status.name}.`),
      ...listNotices(status, waitMillis),
      createTiles([
        ["Commit group", details.site_connected ? "Connected" : "Unavailable"],
        ["Writes awaiting a verdict", formatCount(status.tentative_count)],
        ["Oldest pending write", formatDuration(waitMillis)],
        ["Committed CSN", formatCount(status.csn)],
      ]),
      createPanel(
        `Site ${status.site}`,
        createElement("div", { className: "toolbar" }, "Nodes", ...nodeBadges),
        createElement("div", { className: "toolbar" }, "Partitions", ...details.partitions.map((name) => createBadge("neutral", name))),
      ),
    );
    await this.#exceptions.refreshPage();
  }

  /** The page's origin may be a proxy or an alias, which the browser is known to reach. */
  #getBaseUrl(name) {
    return name === this.#ownName ? "" : this.#status.details.site_urls[name];
  }

  /** Returns the status of the page's own node if that is ready, else of a ready peer, else of any node. */
  async #fetchStatus() {
    const fetchNodeStatus = (name) => this.#callApi(`${this.#getBaseUrl(name)}/v1/status`);
    const requireReady = async (request) => ((await request).ready ? request : Promise.reject(new Error("not ready")));
    const ownRequest = fetchNodeStatus(this.#ownName);
    const timeout = new Promise((resolve) => setTimeout(resolve, FAILOVER_TIMEOUT_MILLIS));
    const ownStatus = await Promise.race([requireReady(ownRequest).catch(() => undefined), timeout]);
    if (ownStatus) return ownStatus;
    const peerRequests = Object.keys(this.#status.details.site_urls).filter((name) => name !== this.#ownName).map(fetchNodeStatus);
    const requests = [ownRequest, ...peerRequests];
    return Promise.any(requests.map(requireReady))
      .catch(() => ownRequest)
      .catch((error) => Promise.any(peerRequests).catch(() => Promise.reject(error)));
  }
}
