import { encodeBase64Url, type Credential } from "./credential.js";
import { OxbowError, RefusedError } from "./errors.js";
import { formatJson } from "./json.js";
import {
  createChainState,
  findChain,
  isSkipped,
  type ChainState,
  type QueueState,
  type Refusal,
} from "./outbox-state.js";
import { PendingWrite, joinObjects } from "./pending-write.js";
import { MAX_WRITE_BYTES, type Problem } from "./protocol.js";
import type { VerifiedTokens } from "./verified-tokens.js";

/** For how many sequences a refusal is remembered, so that `requires` can name it. */
const DEPENDENCY_WINDOW = 1024;
/** How many server sessions are remembered, beyond those that pending writes need. */
const RETAINED_SESSION_COUNT = 100;
const SESSION_RANDOM_BYTES = 12;
/** A larger submission may need several batches, so its writes are marked attempted as they go. */
const MAX_IMMEDIATE_WRITES = 100;

/** A call as JSON text, without `requires`, whose sequences the queue turns into ids. */
export interface FormattedCall {
  text: string;
  requires: number[] | undefined;
}

/** What a queue needs of the outbox that holds it. */
export interface QueueStorage {
  readonly name: string;
  readonly nextKey: number;
  awaitsDelivery(): boolean;
  isHeldElsewhere(principal: string, write: PendingWrite): boolean;
  runExclusively<T>(task: () => Promise<T>): Promise<T>;
  commitChange(
    changed: QueueState,
    added?: readonly PendingWrite[],
    removed?: readonly PendingWrite[],
  ): Promise<void>;
}

/**
 * One principal's durable writes.
 *
 * Each opening of the outbox writes in a new server session with a random name. A copy of the outbox
 * can therefore repeat old writes, which is harmless, but cannot give a new write a used id.
 */
export class WriteQueue {
  /** The pending writes, by ascending sequence. */
  readonly writes = new Map<number, PendingWrite>();
  readonly principal: string;
  /** Whether the last of `state.sessions` was created by this opening. */
  #ownsLastSession = false;

  constructor(
    private readonly outbox: QueueStorage,
    readonly verifiedTokens: VerifiedTokens,
    public state: QueueState,
  ) {
    this.principal = state.principal;
  }

  get awaitsDelivery(): boolean {
    return this.outbox.awaitsDelivery();
  }

  isHeldElsewhere(write: PendingWrite): boolean {
    return this.outbox.isHeldElsewhere(this.principal, write);
  }

  get lastChain(): ChainState {
    return this.state.chains.at(-1)!;
  }

  /** Returns the server session of `sequence`, or undefined if it is not remembered. */
  findSession(sequence: number, { sessions } = this.state): string | undefined {
    for (let index = sessions.length - 1; index >= 0; index--) {
      const [firstSequence, suffix] = sessions[index]!;
      if (firstSequence <= sequence) {
        return this.outbox.name + suffix;
      }
    }
    return undefined;
  }

  /** Returns the server sessions of the sequences from `fromSequence` through `toSequence`. */
  listSessions(fromSequence: number, toSequence: number): string[] {
    return this.state.sessions
      .filter(
        ([first], index, all) =>
          first <= toSequence && (all[index + 1]?.[0] ?? Infinity) > fromSequence,
      )
      .map(([, suffix]) => this.outbox.name + suffix);
  }

  /** Returns the hash of the token that submitted `sequence`, unless that is verified. */
  findUnverifiedHash(sequence: number): string | undefined {
    const hash = this.state.unverifiedRanges?.find(
      ([first, last]) => first <= sequence && sequence <= last,
    )?.[2];
    return hash === undefined || this.verifiedTokens.hashes.includes(hash) ? undefined : hash;
  }

  hasOnlyWritesOf(tokenHash: string): boolean {
    return [...this.writes.keys()].every(
      (sequence) => this.findUnverifiedHash(sequence) === tokenHash,
    );
  }

  /** The caller is inside `Outbox.runExclusively`. */
  removeVerifiedRanges(state = this.state): void {
    state.unverifiedRanges = state.unverifiedRanges?.filter(
      ([first, last, hash]) =>
        !this.verifiedTokens.hashes.includes(hash) &&
        last > (findChain(state, first)?.finishedSequence ?? Infinity),
    );
  }

  isBlocked({ block }: ChainState): boolean {
    const write = block && this.writes.get(block.sequence);
    return write !== undefined && !write.outcome;
  }

  findBlockingProblem(sequence: number): Problem | undefined {
    const chain = findChain(this.state, sequence);
    return chain?.block?.sequence === sequence && this.isBlocked(chain)
      ? chain.block.problem
      : undefined;
  }

  /** Takes `write` from the store, unless it is another queue's or has left the outbox. */
  restoreWrite(write: PendingWrite): boolean {
    const chain = findChain(this.state, write.sequence);
    if (
      !chain ||
      !this.#isPending(chain, write.sequence) ||
      this.findSession(write.sequence) !== write.session
    ) {
      return false;
    }
    write.isResumed = true;
    write.possiblyAccepted = write.sequence <= chain.attemptedSequence;
    this.writes.set(write.sequence, write);
    write.applyRefusal(this.state.refusals[write.sequence]);
    return true;
  }

  checkCompleteness(): void {
    for (const chain of this.state.chains) {
      for (let sequence = chain.finishedSequence + 1; sequence <= chain.lastSequence; sequence++) {
        if (this.#isPending(chain, sequence) && !this.writes.has(sequence)) {
          throw new OxbowError(
            `outbox ${this.outbox.name} lacks sequence ${sequence} of principal ${this.principal}`,
          );
        }
      }
    }
  }

  /** The caller is inside `Outbox.runExclusively`. */
  async appendCalls(
    calls: readonly FormattedCall[],
    credential: Credential,
  ): Promise<PendingWrite[]> {
    if (calls.length === 0) {
      return [];
    }
    const next = structuredClone(this.state);
    const firstSequence = this.lastChain.lastSequence + 1;
    const isBlocked = this.isBlocked(this.lastChain) || this.#isLastChainUnverifiable(credential);
    if (isBlocked) {
      next.chains.push(createChainState(firstSequence));
    }
    if (isBlocked || !this.#ownsLastSession) {
      next.sessions.push([firstSequence, createSessionSuffix()]);
    }
    const chain = next.chains.at(-1)!;
    const added = calls.map((call, index) =>
      this.#createWrite(next, call, this.outbox.nextKey + index, ++chain.lastSequence),
    );
    added.forEach((write) => (write.submitterId = credential.credentialId));
    // An idle sender takes these writes at once. Recording that here saves it a sync.
    const isSenderIdle = isBlocked || (this.writes.get(firstSequence - 1)?.acknowledged ?? true);
    if (isSenderIdle && added.length <= MAX_IMMEDIATE_WRITES) {
      chain.attemptedSequence = chain.lastSequence;
    }
    if (!this.verifiedTokens.hashes.includes(credential.tokenHash)) {
      this.verifiedTokens.submitters.set(credential.tokenHash, credential);
      const last = next.unverifiedRanges?.at(-1);
      if (last?.[2] === credential.tokenHash && last[1] + 1 === firstSequence && !isBlocked) {
        last[1] = chain.lastSequence;
      } else {
        (next.unverifiedRanges ??= []).push([
          firstSequence,
          chain.lastSequence,
          credential.tokenHash,
        ]);
      }
    }
    refuseOversizedWrites(next, added);
    refuseDependents(next, added);
    await this.#commitState(next, added);
    this.#ownsLastSession = true;
    return added;
  }

  /** Takes all pending writes to be at any node. The caller is inside `Outbox.runExclusively`. */
  async releaseWrites(): Promise<void> {
    const next = structuredClone(this.state);
    next.chains.forEach((chain) => (chain.attemptedSequence = chain.lastSequence));
    await this.#commitState(next, []);
    this.writes.forEach((write) => (write.possiblyAccepted = true));
  }

  /**
   * Lets this opening's writes go ahead of `blocked`, a write of an earlier opening, as if they had been
   * submitted after its block. It does nothing if a node may hold one, or if one requires an earlier write.
   */
  splitChain(blocked: PendingWrite): Promise<void> {
    return this.#changeState((next) => {
      const chain = next.chains.at(-1)!;
      const [firstSequence] = next.sessions.at(-1)!;
      const isMovable = (write: PendingWrite) =>
        !write.mayBeHeld() &&
        (write.body.requires ?? []).every((required) => typeof required === "number");
      if (
        this.#ownsLastSession &&
        chain.firstSequence <= blocked.sequence &&
        blocked.sequence < firstSequence &&
        [...this.writes.values()].every(
          (write) => write.sequence < firstSequence || isMovable(write),
        )
      ) {
        const { lastSequence, attemptedSequence } = chain;
        next.chains.push({ ...createChainState(firstSequence), lastSequence, attemptedSequence });
        chain.lastSequence = firstSequence - 1;
      }
    });
  }

  /** Changes the chain that holds `sequence`, unless all its writes have left the outbox. */
  updateChain(sequence: number, fields: Partial<ChainState>): Promise<void> {
    return this.#changeState((next) => Object.assign(findChain(next, sequence) ?? {}, fields));
  }

  /** Makes it durable that every later copy of `writes` must be rejected. */
  addBindingConflicts(writes: readonly PendingWrite[]): Promise<void> {
    return this.#changeState((next) => {
      const conflicts = (next.bindingConflicts ??= {});
      writes.forEach(({ sequence }) => (conflicts[sequence] = true));
    });
  }

  /** Stores `writes` again, after they have received their first acknowledgement. */
  storeAcknowledgements(writes: readonly PendingWrite[]): Promise<void> {
    return this.outbox.runExclusively(() =>
      this.outbox.commitChange(
        this.state,
        writes.filter((write) => this.writes.has(write.sequence)),
      ),
    );
  }

  hasBindingConflict({ sequence }: PendingWrite): boolean {
    return this.state.bindingConflicts?.[sequence] === true;
  }

  /** Also refuses the writes that require `write`. Does nothing if it has an outcome. */
  addRefusal(write: PendingWrite, refusal: Required<Refusal>): Promise<void> {
    return this.#changeState((next) => {
      if (!write.outcome) {
        next.refusals[write.sequence] = refusal;
        refuseDependents(next, this.writes.values());
      }
    });
  }

  /** Removes writes whose outcome the application has seen. */
  removeWrites(removed: readonly PendingWrite[]): Promise<void> {
    const sequences = new Set(removed.map((write) => write.sequence));
    return this.#changeState((next) => {
      sequences.forEach((sequence) => {
        delete next.refusals[sequence]?.problem;
        delete next.noopRefusals?.[sequence];
        delete next.bindingConflicts?.[sequence];
      });
      for (const chain of next.chains) {
        for (
          let sequence = chain.finishedSequence + 1;
          sequence <= chain.lastSequence;
          sequence++
        ) {
          if (this.writes.has(sequence) && !sequences.has(sequence)) {
            break;
          }
          chain.finishedSequence = sequence;
          if (!isSkipped(next.refusals[sequence])) {
            chain.previous = { session: this.findSession(sequence)!, sequence };
          }
        }
      }
      pruneState(next);
    }, removed);
  }

  /** New writes must not wait behind those of an unverified token that is no longer here. */
  #isLastChainUnverifiable({ tokenHash }: Credential): boolean {
    return (this.state.unverifiedRanges ?? []).some(
      ([, last, hash]) =>
        last > this.lastChain.finishedSequence &&
        hash !== tokenHash &&
        !this.verifiedTokens.hashes.includes(hash) &&
        !this.verifiedTokens.submitters.has(hash),
    );
  }

  #isPending(chain: ChainState, sequence: number): boolean {
    const refusal = this.state.refusals[sequence];
    return sequence > chain.finishedSequence && (!refusal || refusal.problem !== undefined);
  }

  #createWrite(next: QueueState, call: FormattedCall, key: number, sequence: number): PendingWrite {
    const session = this.findSession(sequence, next);
    const requires = call.requires?.map((required) => {
      const pending = this.writes.get(required);
      if (pending && !pending.outcome && required < next.chains.at(-1)!.firstSequence) {
        const detail = `required sequence ${required} is pending in a chain that was blocked`;
        throw new RefusedError(createDependencyProblem("failed_precondition", detail));
      }
      const requiredSession = this.findSession(required, next) ?? session;
      return requiredSession === session
        ? required
        : { session: requiredSession, sequence: required };
    });
    const write = new PendingWrite(
      key,
      joinObjects(formatJson({ session, sequence, requires }), call.text),
    );
    write.submittedAtMillis = Date.now();
    write.monotonicSubmissionMillis = performance.now();
    return write;
  }

  #changeState(
    change: (next: QueueState) => void,
    removed?: readonly PendingWrite[],
  ): Promise<void> {
    return this.outbox.runExclusively(() => {
      const next = structuredClone(this.state);
      change(next);
      return this.#commitState(next, [], removed);
    });
  }

  async #commitState(
    next: QueueState,
    added: readonly PendingWrite[],
    removed: readonly PendingWrite[] = [],
  ): Promise<void> {
    this.removeVerifiedRanges(next);
    await this.outbox.commitChange(next, added, removed);
    this.state = next;
    removed.forEach((write) => this.writes.delete(write.sequence));
    added.forEach((write) => this.writes.set(write.sequence, write));
    for (const [sequence, refusal] of Object.entries(next.refusals)) {
      this.writes.get(Number(sequence))?.applyRefusal(refusal);
    }
  }
}

function createSessionSuffix(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(SESSION_RANDOM_BYTES));
  return `.${encodeBase64Url(bytes)}`;
}

function createDependencyProblem(code: string, detail: string): Problem {
  return { status: 409, code, detail, field: "requires", retry_safe: false };
}

/** No attempt of such a write is ever sent, so its refusal is final. */
function refuseOversizedWrites({ refusals }: QueueState, writes: readonly PendingWrite[]): void {
  for (const { sequence, text } of writes) {
    // A character takes at most three bytes.
    if (
      text.length > MAX_WRITE_BYTES / 3 &&
      new TextEncoder().encode(text).length > MAX_WRITE_BYTES
    ) {
      const detail = `the write's JSON exceeds ${MAX_WRITE_BYTES} bytes`;
      const problem = { status: 413, code: "too_large", detail, field: "args", retry_safe: false };
      refusals[sequence] = { kind: "refused", problem };
    }
  }
}

/** A dependent write that a node may hold is left to the commit group. */
function refuseDependents({ refusals }: QueueState, writes: Iterable<PendingWrite>): void {
  for (const write of writes) {
    const required = write.body.requires
      ?.map((reference) => (typeof reference === "number" ? reference : reference.sequence))
      .find((sequence) => refusals[sequence] && refusals[sequence].kind !== "abandoned");
    if (required !== undefined && !write.outcome && !write.mayBeHeld()) {
      const detail = `required sequence ${required} was refused`;
      const problem = createDependencyProblem("dependency_rejected", detail);
      refusals[write.sequence] ??= { kind: "refused", problem };
    }
  }
}

/** Forgets what is old, unless a pending or future write must name or skip it. */
function pruneState(state: QueueState): void {
  const lastChain = state.chains.at(-1)!;
  state.chains = state.chains.filter(
    (chain) => chain === lastChain || chain.finishedSequence < chain.lastSequence,
  );
  for (const sequence of Object.keys(state.refusals).map(Number)) {
    const isFinished = sequence <= (findChain(state, sequence)?.finishedSequence ?? Infinity);
    if (isFinished && sequence <= lastChain.lastSequence - DEPENDENCY_WINDOW) {
      delete state.refusals[sequence];
    }
  }
  state.sessions = state.sessions.filter(
    ([firstSequence], index, sessions) =>
      index >= sessions.length - RETAINED_SESSION_COUNT ||
      state.chains.some(
        (chain) =>
          firstSequence <= chain.lastSequence &&
          sessions[index + 1]![0] > (chain.previous?.sequence ?? chain.firstSequence),
      ),
  );
}
