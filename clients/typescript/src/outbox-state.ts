// The stored form of an outbox, apart from its writes.
import type { Problem, WriteId } from "./protocol.js";

export const FORMAT_VERSION = 3;

export interface OutboxState {
  /** Version 3 only adds optional fields. */
  version: 2 | typeof FORMAT_VERSION;
  /** The store's key for the next write of any principal. */
  nextKey: number;
  queues: QueueState[];
}

/** The writes of one principal. */
export interface QueueState {
  principal: string;
  /** Server sessions in order of creation. Each is named by the outbox's name and `suffix`. */
  sessions: [firstSequence: number, suffix: string][];
  /** In sequence order. Only the last takes new writes, and only it may be empty. */
  chains: ChainState[];
  /** By sequence. */
  refusals: Record<number, Refusal>;
  /** Writes that format version 1 began to replace by a `noop`, although a node may hold them. */
  noopRefusals?: Record<number, Problem>;
  /** Writes whose conflict the application may have been told is final. */
  bindingConflicts?: Record<number, true>;
  sessionTokens: string[];
  /** See `VerifiedTokens`. */
  verifiedHashes?: readonly string[];
  /** Writes whose bearer token no node has verified yet. Only that token may send them. */
  unverifiedRanges?: [firstSequence: number, lastSequence: number, tokenHash: string][];
  /** See `SessionTokens.unreportedFork`. */
  unreportedFork?: Problem;
}

/** Writes with consecutive sequences, each of which is ordered after the preceding one. */
export interface ChainState {
  firstSequence: number;
  lastSequence: number;
  /** The writes through this sequence have left the outbox. */
  finishedSequence: number;
  /** The last of those writes that was not skipped. */
  previous?: WriteId;
  /** This outbox never sent a later write. */
  attemptedSequence: number;
  /** The write that one node refused, although another may hold it. */
  block?: { sequence: number; problem: Problem };
}

/** Why a write is no longer sent. */
export interface Refusal {
  /**
   * Later writes skip a `refused` or `abandoned` write. They follow the other write that has the id
   * of a `replaced` one.
   */
  kind: "refused" | "abandoned" | "replaced";
  /** Removed when the write leaves the outbox. */
  problem?: Problem;
}

export function createChainState(firstSequence: number): ChainState {
  const sequence = firstSequence - 1;
  return {
    firstSequence,
    lastSequence: sequence,
    finishedSequence: sequence,
    attemptedSequence: sequence,
  };
}

export function isSkipped(refusal: Refusal | undefined): boolean {
  return refusal !== undefined && refusal.kind !== "replaced";
}

export function findChain(queue: QueueState, sequence: number): ChainState | undefined {
  return queue.chains.find(
    (chain) => chain.firstSequence <= sequence && sequence <= chain.lastSequence,
  );
}
