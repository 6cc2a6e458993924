import { Semaphore } from "./concurrency.js";
import { OxbowError, UnavailableError } from "./errors.js";
import { formatJson, parseJson } from "./json.js";
import type { OutboxStore, StoredOutbox } from "./outbox-store.js";
import { PendingWrite } from "./pending-write.js";
import type { Problem, ProcedureCall } from "./protocol.js";
import type { SessionTokens } from "./session-tokens.js";

const FORMAT_VERSION = 1;
/** How far back `requires` may reach, and so how long a refusal is remembered. */
const DEPENDENCY_WINDOW = 1024;
/** Pending writes are also in memory. */
const MAX_PENDING_WRITES = 500_000;

/** A node refused a write, and a `noop` takes its sequence. */
export interface Refusal {
  problem: Problem;
  /** False if an earlier attempt may have been accepted, and may still commit. */
  certain: boolean;
}

interface OutboxState {
  version: number;
  /** The application has seen all outcomes through this sequence. */
  finishedSequence: number;
  refusals: [sequence: number, refusal: Refusal][];
  sessionTokens: string[];
}

/** A session's durable state. Changes run one at a time, and are durable before they are visible. */
export class Outbox {
  /** The unfinished writes, with consecutive sequences. */
  readonly writes = new Map<number, PendingWrite>();
  refusals: ReadonlyMap<number, Refusal> = new Map();
  finishedSequence = 0;
  readonly #mutex = new Semaphore(1);
  #closed = false;

  private constructor(
    readonly session: string,
    private readonly stored: StoredOutbox,
    private readonly tokens: SessionTokens,
  ) {}

  /** Calls `fetchFirstSequence` only if the outbox is new. */
  static async open(
    session: string,
    store: OutboxStore,
    tokens: SessionTokens,
    fetchFirstSequence: () => Promise<number>,
  ): Promise<Outbox> {
    const stored = await store.openOutbox(session);
    const outbox = new Outbox(session, stored, tokens);
    try {
      if (stored.initialState === undefined) {
        await outbox.#commitChange([], new Map(), (await fetchFirstSequence()) - 1);
      } else {
        outbox.#restoreState(parseJson<OutboxState>(stored.initialState));
      }
      return outbox;
    } catch (error) {
      await stored.close();
      throw error;
    }
  }

  get nextSequence(): number {
    return this.finishedSequence + this.writes.size + 1;
  }

  addCalls(calls: readonly ProcedureCall<unknown>[]): Promise<PendingWrite[]> {
    // The caller may change its objects while the change waits for the mutex.
    const callTexts = calls.map(({ procedure, args, ...options }) => {
      if ("session" in options || "sequence" in options || "acknowledged_sequence" in options) {
        throw new TypeError(`the call of ${procedure} sets a field that the session assigns`);
      }
      return formatJson({ ...options, procedure, args: args ?? {} });
    });
    return this.#runExclusively(async () => {
      if (this.writes.size + callTexts.length > MAX_PENDING_WRITES) {
        throw new OxbowError(`an outbox holds at most ${MAX_PENDING_WRITES} pending writes`);
      }
      const added = callTexts.map((callText, index) => {
        const idText = formatJson({
          session: this.session,
          sequence: this.nextSequence + index,
          acknowledged_sequence: this.finishedSequence || undefined,
        });
        return new PendingWrite(`${idText.slice(0, -1)},${callText.slice(1)}`, false);
      });
      await this.#commitChange(added, addDependencyRefusals(added, new Map(this.refusals)));
      return added;
    });
  }

  /** Also refuses the pending writes that require `sequence`. */
  addRefusal(sequence: number, refusal: Refusal): Promise<void> {
    return this.#runExclusively(() => {
      const refusals = new Map(this.refusals).set(sequence, refusal);
      return this.#commitChange([], addDependencyRefusals(this.writes.values(), refusals));
    });
  }

  /** Removes the writes through `sequence`. */
  finishWrites(sequence: number): Promise<void> {
    return this.#runExclusively(() => this.#commitChange([], this.refusals, sequence));
  }

  /** Saves the session token, and releases the outbox. */
  close(): Promise<void> {
    return this.#runExclusively(() => {
      this.#closed = true;
      return this.#commitChange([], this.refusals).finally(() => this.stored.close());
    });
  }

  #restoreState(state: OutboxState): void {
    if (state.version !== FORMAT_VERSION) {
      throw new OxbowError(
        `outbox ${this.session} has format version ${state.version}, expected ${FORMAT_VERSION}`,
      );
    }
    this.finishedSequence = state.finishedSequence;
    this.refusals = new Map(state.refusals);
    for (const text of this.stored.initialWrites) {
      const write = new PendingWrite(text, true);
      if (write.sequence !== this.nextSequence) {
        throw new OxbowError(`outbox ${this.session} lacks sequence ${this.nextSequence}`);
      }
      this.writes.set(write.sequence, write);
    }
    this.tokens.addTokens(state.sessionTokens);
  }

  #runExclusively<T>(task: () => Promise<T>): Promise<T> {
    return this.#mutex.runTask(() => {
      if (this.#closed) {
        throw new UnavailableError(`session ${this.session} is closed`);
      }
      return task();
    });
  }

  async #commitChange(
    added: PendingWrite[],
    refusals: ReadonlyMap<number, Refusal>,
    finishedSequence = this.finishedSequence,
  ): Promise<void> {
    const state: OutboxState = {
      version: FORMAT_VERSION,
      finishedSequence,
      refusals: [...refusals].filter(([key]) => key > finishedSequence - DEPENDENCY_WINDOW),
      sessionTokens: this.tokens.takeSnapshot().tokens,
    };
    await this.stored.commitChange({
      state: formatJson(state),
      addedWrites: added.map((write) => [write.sequence, write.text]),
      finishedSequence,
    });
    for (let sequence = this.finishedSequence + 1; this.writes.has(sequence); sequence++) {
      if (sequence > finishedSequence) {
        break;
      }
      this.writes.delete(sequence);
    }
    added.forEach((write) => this.writes.set(write.sequence, write));
    this.refusals = new Map(state.refusals);
    this.finishedSequence = finishedSequence;
  }
}

/** The store cannot reject a write that requires a refused one, because it sees a `noop`. */
function addDependencyRefusals(
  writes: Iterable<PendingWrite>,
  refusals: Map<number, Refusal>,
): Map<number, Refusal> {
  for (const write of writes) {
    const required = write.body.requires?.find((sequence) => refusals.has(sequence));
    if (required !== undefined && !refusals.has(write.sequence)) {
      const problem: Problem = {
        status: 409,
        code: "dependency_rejected",
        detail: `required sequence ${required} was refused`,
        field: "requires",
        retry_safe: false,
      };
      refusals.set(write.sequence, { problem, certain: !write.possiblyAccepted });
    }
  }
  return refusals;
}
