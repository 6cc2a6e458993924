// Polls the commit group's members, and derives the group's state from their answers.
import {
  createBadge,
  createElement,
  createPanel,
  createTable,
  formatBytes,
  formatCount,
} from "./elements.js";

/** How long a refresh waits for the members. A later answer shows in the next refresh. */
const MEMBER_WAIT_MILLIS = 1000;

/** An older answer is discarded, because a paused member leaves its request open. */
const MAX_ANSWER_AGE_MILLIS = 3500;

/** The state of a member that is not active, by its phase. */
const LABELS_BY_PHASE = {
  awaiting_group: "Waiting for a group",
  founding: "Waiting for all founders",
  awaiting_reports: "Waiting for a fourth member",
  fetching_checkpoint: "Downloading a checkpoint",
  catching_up: "Catching up",
  removed: "Removed",
  fenced: "Fenced",
};

export class MemberPoller {
  #callApi;
  #ownName;
  #urlsByName;
  #answersByName = new Map();
  #pendingNames = new Set();

  /** `status` is that of the member that served the page. */
  constructor(status, callApi) {
    this.#callApi = callApi;
    this.#ownName = status.name;
    this.#urlsByName = status.commit_urls;
  }

  /** The page's origin may be a proxy or an alias, which the browser is known to reach. */
  getBaseUrl(name) {
    return name === this.#ownName ? "" : this.#urlsByName[name];
  }

  /** Returns a {name, url, status} for each member, or throws if none of them has a status. */
  async pollMembers() {
    const polls = Object.keys(this.#urlsByName)
      .filter((name) => !this.#pendingNames.has(name))
      .map((name) => this.#pollMember(name));
    await Promise.race([Promise.all(polls), new Promise((resolve) => setTimeout(resolve, MEMBER_WAIT_MILLIS))]);

    const members = Object.entries(this.#urlsByName).map(([name, url]) => ({ name, url, ...this.#findAnswer(name) }));
    const answering = members.filter((member) => member.status);
    if (answering.length === 0) {
      throw members.find(({ error }) => error?.code === "unauthorized")?.error ?? new Error("no commit node answers");
    }
    this.#urlsByName = (answering.find(({ status }) => status.leader) ?? answering[0]).status.commit_urls;
    return members;
  }

  #findAnswer(name) {
    const answer = this.#answersByName.get(name);
    return answer && performance.now() - answer.timeMillis <= MAX_ANSWER_AGE_MILLIS ? answer : {};
  }

  async #pollMember(name) {
    this.#pendingNames.add(name);
    const answer = await this.#callApi(`${this.getBaseUrl(name)}/v1/status`).then(
      (status) => ({ status }),
      (error) => ({ error }),
    );
    this.#answersByName.set(name, { ...answer, timeMillis: performance.now() });
    this.#pendingNames.delete(name);
  }
}

/**
 * Returns the members with their `state`, the `source` whose status is the most current, and the
 * quorum's `margin`: how many more voters may fail, or a negative number without a quorum.
 */
export function assessGroup(polledMembers) {
  const statuses = polledMembers.map((member) => member.status).filter(Boolean);
  // A term counts once it has a leader. That excludes a member that starts elections on its own.
  const getLedTerm = ({ details }) => (details.group.leader ? details.group.term : 0);
  const source = statuses.toSorted(
    (left, right) =>
      getLedTerm(right) - getLedTerm(left) || right.ready - left.ready || right.leader - left.leader || right.csn - left.csn,
  )[0];
  const { term, leader, voters } = source.details.group;
  const hasLeader = source.ready && leader !== undefined;
  const members = polledMembers.map((member) => ({ ...member, state: findMemberState(member, term, hasLeader) }));
  const voterCount = voters.length || members.length;
  const healthyCount = members.filter(({ state }) => state.isHealthyVoter).length;
  const margin = healthyCount - (Math.floor(voterCount / 2) + 1);
  return { members, source, hasLeader, voterCount, healthyCount, answeringCount: statuses.length, margin };
}

function findMemberState({ name, status, error }, groupTerm, hasLeader) {
  if (!status) return { tone: "bad", label: error?.code ? `Refused: ${error.message}` : "No answer" };
  const { phase, health, term, leader, voters, learners } = status.details.group;
  if (phase !== "active") return { tone: "warning", label: LABELS_BY_PHASE[phase] ?? phase };
  if (health === "blocked") return { tone: "bad", label: "Blocked on its disk" };
  if (health === "no_quorum") return { tone: "bad", label: hasLeader ? "Cut off from the group" : "No quorum" };
  if (term !== groupTerm || leader === undefined) return { tone: "warning", label: "Without a current leader" };
  if (!status.ready) return { tone: "warning", label: health === "lagging" ? "Lagging" : "Catching up" };
  if (!voters.includes(name)) return { tone: "busy", label: learners.includes(name) ? "Learner" : "Not a member" };
  return { tone: "good", label: status.leader ? "Leader" : "Follower", isHealthyVoter: true };
}

/** Returns the group's problems as {tone, text}. */
export function listGroupProblems({ members, hasLeader, voterCount, healthyCount, answeringCount, margin }) {
  const problems = [];
  const count = `${healthyCount} of ${voterCount} members are healthy`;
  if (!hasLeader) {
    const quorum = `${Math.floor(voterCount / 2) + 1} must reach each other and elect a leader`;
    const text = `No quorum: ${answeringCount} of ${voterCount} members answer, and ${quorum}. Sites stay writable, and their verdicts wait.`;
    problems.push({ tone: "bad", text });
  } else if (margin < 0) {
    problems.push({ tone: "bad", text: `This browser cannot confirm a quorum: ${count}.` });
  } else if (margin === 0) {
    const text = `${count}. One more failure stops all verdicts, and so does a restart of one of them.`;
    problems.push({ tone: "bad", text });
  } else if (healthyCount < voterCount) {
    problems.push({ tone: "warning", text: `${count}.` });
  }
  const waitingNames = members.filter(({ status }) => status?.details.group.phase === "awaiting_reports").map(({ name }) => name);
  if (waitingNames.length > 0) {
    const text = `${waitingNames.join(", ")} restarted, and cannot vote until three other members answer. Bring a fourth member up.`;
    problems.push({ tone: "warning", text });
  }
  if (location.protocol === "https:" && members.some(({ status }) => !status)) {
    const text = "A member also gives no answer if this browser does not trust its certificate. Its link shows whether it does.";
    problems.push({ tone: "warning", text });
  }
  return problems;
}

export function createGroupPanel({ members }) {
  const columns = [
    { title: "Member", renderCell: ({ name, url }) => createElement("a", { href: url }, name) },
    { title: "State", renderCell: ({ state }) => createBadge(state.tone, state.label) },
    { title: "Version", renderCell: ({ status }) => status?.details.software_version ?? "–" },
    { title: "Term", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.term) },
    { title: "Commit index", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.commit_index) },
    { title: "Applied index", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.group.applied_index) },
    { title: "CSN", isNumber: true, renderCell: ({ status }) => formatCount(status?.csn) },
    { title: "Log starts after CSN", isNumber: true, renderCell: ({ status }) => formatCount(status?.details.log_start_csn) },
    { title: "Log size", isNumber: true, renderCell: ({ status }) => formatBytes(status?.details.log_bytes) },
  ];
  return createPanel("Commit group", createTable(columns, members));
}
