// A site node's view: its uplink and backlog, and the supervisor's list of exceptions.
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

function createWarning({ ready, details }) {
  if (details.refused_history_id) {
    return createNotice("bad", `The commit group follows another history (${details.refused_history_id}), as after a restore.`);
  }
  if (!ready) return createNotice("warning", "This node is catching up and does not serve scanners yet.");
  if (details.alone) return createNotice("bad", "This node reaches no peer. New writes are on one disk only.");
  if (details.receiving_snapshot) return createNotice("busy", "Receiving a snapshot. The site stays writable.");
  return details.site_connected
    ? null
    : createNotice("warning", "The uplink is down. Writes are accepted, and their verdicts wait.");
}

export class SiteView {
  #summary = createElement("div", {});
  #exceptions;

  constructor(container, callApi) {
    this.#exceptions = new ExceptionList(callApi);
    container.replaceChildren(this.#summary, this.#exceptions.element);
  }

  async renderStatus(status) {
    const { details } = status;
    const oldestMillis = details.oldest_accept_time_millis;
    const createPeer = ({ name, alive, ready }) =>
      createBadge(ready ? "good" : alive ? "warning" : "bad", `${name} ${ready ? "ready" : alive ? "catching up" : "unreachable"}`);
    updateChildren(
      this.#summary,
      createWarning(status),
      createTiles([
        ["Uplink", details.site_connected ? "Connected" : "Down"],
        ["Writes awaiting a verdict", formatCount(status.tentative_count)],
        ["Oldest pending write", formatDuration(oldestMillis ? Date.now() - oldestMillis : undefined)],
        ["Committed CSN", formatCount(status.csn)],
      ]),
      createPanel(
        `Site ${status.site}`,
        createElement("div", { className: "toolbar" }, "Peers", ...details.peers.map(createPeer)),
        createElement("div", { className: "toolbar" }, "Partitions", ...details.partitions.map((name) => createBadge("neutral", name))),
      ),
    );
    await this.#exceptions.refreshPage();
  }
}
