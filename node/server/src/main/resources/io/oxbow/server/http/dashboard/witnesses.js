// Shows whether the loss of headquarters would lose a verdict, and a witness's own state.
import {
  createBadge,
  createElement,
  createNotice,
  createPanel,
  createTable,
  createTiles,
  formatBytes,
  formatCount,
  updateChildren,
} from "./elements.js";

/** The tone and label of a witness, by the state that the leader reports. */
const BADGES_BY_STATE = {
  active: ["good", "Active"],
  catching_up: ["busy", "Catching up"],
  awaiting_peers: ["warning", "Waiting for the other witnesses"],
  unreachable: ["bad", "Unreachable"],
  full: ["bad", "Full"],
  conflicting: ["bad", "Holds another log"],
};

export function createProtectionTile({ protection: { state, witnesses } }) {
  const value = { protected: "Protected", waiting: "Waiting", fenced: "Fenced" }[state] ?? "Unprotected";
  const activeCount = witnesses?.filter((witness) => witness.state === "active").length;
  const note = witnesses ? `${activeCount} of ${witnesses.length} witnesses active` : undefined;
  return ["Loss of headquarters", value, state === "no_witnesses" ? "no witnesses" : note];
}

/** Returns the problems as {tone, text}. Only the leader's `details` list the witnesses. */
export function listProtectionProblems({ protection }) {
  const { state, witnesses = [] } = protection;
  const problems = [];
  if (state === "no_witnesses") {
    problems.push({ tone: "warning", text: "Unprotected: the fleet has no witnesses. Losing the commit nodes' disks would lose writes." });
  } else if (state === "waiting") {
    problems.push({ tone: "bad", text: "No verdicts: the commit group waits for two witnesses. Bring them back, or run `oxbow admin suspend-protection`." });
  } else if (state === "unprotected") {
    problems.push({ tone: "bad", text: "Unprotected: a restore could lose verdicts until two witnesses have every commit since the newest backup." });
  } else if (state === "fenced") {
    problems.push({ tone: "bad", text: `This commit group is fenced, and gives no verdicts: ${protection.fence_reason}` });
  }
  const inactiveNames = witnesses.filter((witness) => witness.state !== "active").map(({ name }) => name);
  if (inactiveNames.length > 0) problems.push({ tone: "warning", text: `Witnesses that do not count: ${inactiveNames.join(", ")}.` });
  if (protection.needs_backup) problems.push({ tone: "warning", text: "A witness needs a newer backup." });
  return problems;
}

/** Returns no panel unless `details` list witnesses. */
export function createWitnessPanels({ protection: { witnesses }, witness_urls: urlsByName }) {
  const columns = [
    { title: "Witness", renderCell: ({ name }) => (name in urlsByName ? createElement("a", { href: urlsByName[name] }, name) : name) },
    { title: "State", renderCell: ({ state }) => createBadge(...(BADGES_BY_STATE[state] ?? ["warning", state])) },
    { title: "First index", isNumber: true, renderCell: (witness) => formatCount(witness.first_index) },
    { title: "Last index", isNumber: true, renderCell: (witness) => formatCount(witness.last_index) },
  ];
  return witnesses ? [createPanel("Witnesses", createTable(columns, witnesses))] : [];
}

export class WitnessView {
  #container;
  #callApi;

  constructor(container, callApi) {
    this.#container = container;
    this.#callApi = callApi;
  }

  async refreshView() {
    const { ready, details } = await this.#callApi("/v1/status");
    const tiles = [
      ["Leader", details.leader ?? "Not connected"],
      ["Last index", formatCount(details.last_index), `from ${formatCount(details.first_index)}`],
      ["Log size", formatBytes(details.log_bytes), `of ${formatBytes(details.max_log_bytes)}`],
      ["Generation", formatCount(details.promised_generation)],
    ];
    const notice = ready ? null : createNotice("warning", `Its acknowledgements do not count: ${details.not_ready_reason}.`);
    updateChildren(this.#container, notice, createTiles(tiles));
  }
}
