// Reads outbox format version 1, which had one server session and recorded no principal.
import { decodeBase64Url, requirePrincipal } from "./credential.js";
import { OxbowError } from "./errors.js";
import type { NodePool } from "./node-pool.js";
import { FORMAT_VERSION, type OutboxState, type Refusal } from "./outbox-state.js";
import type { Problem } from "./protocol.js";

const ORIGIN_ID_BYTES = 8;

export interface OutboxStateVersion1 {
  version: 1;
  finishedSequence: number;
  /** A `noop` was sent for each. `certain` is false if a node may hold the write itself. */
  refusals: [sequence: number, refusal: { problem: Problem; certain: boolean }][];
  sessionTokens: string[];
}

/** The writes stay as they are stored. A saved session token names their principal. */
export function migrateState(
  { finishedSequence, refusals: oldRefusals, sessionTokens }: OutboxStateVersion1,
  session: string,
  writeCount: number,
  { credentials, legacyOutboxPrincipal }: NodePool,
): OutboxState {
  const refusals: Record<number, Refusal> = {};
  const noopRefusals: Record<number, Problem> = {};
  for (const [sequence, { problem, certain }] of oldRefusals) {
    if (sequence <= finishedSequence) {
      refusals[sequence] = { kind: "replaced" };
    } else if (certain) {
      const kind = problem.code === "sequence_reused" ? "replaced" : "refused";
      refusals[sequence] = { kind, problem };
    } else {
      noopRefusals[sequence] = problem;
    }
  }
  const lastSequence = finishedSequence + writeCount;
  const chain = {
    firstSequence: 1,
    lastSequence,
    finishedSequence,
    previous: finishedSequence > 0 ? { session, sequence: finishedSequence } : undefined,
    attemptedSequence: lastSequence,
  };
  const owner =
    sessionTokens.map((token) => findPrincipal(token, session)).find(Boolean) ??
    legacyOutboxPrincipal;
  // A node may hold the writes under their principal, and would run them again for another.
  if (owner === undefined && writeCount > 0) {
    throw new OxbowError(
      `outbox ${session} of release 0.1.0 does not show whose ${writeCount} writes it holds; ` +
        "name that principal in the option legacyOutboxPrincipal",
    );
  }
  const principal = requirePrincipal(owner ?? credentials.principal);
  return {
    version: FORMAT_VERSION,
    nextKey: lastSequence + 1,
    queues: [
      { principal, sessions: [[1, ""]], chains: [chain], refusals, noopRefusals, sessionTokens },
    ],
  };
}

/** Returns the principal of the most recent mark for `session` in a version 1 session token. */
function findPrincipal(sessionToken: string, session: string): string | undefined {
  const bytes = decodeBase64Url(sessionToken);
  let offset = 1;
  const readVarint = (): number => {
    const byte = bytes[offset++] ?? 0;
    return byte < 128 ? byte : byte - 128 + 128 * readVarint();
  };
  // A CSN and two version vectors precede the marks.
  readVarint();
  for (let vectorIndex = 0; vectorIndex < 2; vectorIndex++) {
    for (let entryCount = readVarint(); entryCount > 0; entryCount--) {
      offset += ORIGIN_ID_BYTES;
      readVarint();
    }
  }
  let principal: string | undefined;
  for (let markCount = readVarint(); markCount > 0; markCount--) {
    const length = readVarint();
    const key = new TextDecoder().decode(bytes.subarray(offset, (offset += length))).split("\0");
    principal = key[1] === session ? key[0] : principal;
    // Skips the mark's two sequences.
    readVarint();
    readVarint();
  }
  return principal;
}
