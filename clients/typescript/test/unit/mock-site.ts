// Replaces `fetch` by a site of three nodes, for answers that a real cluster cannot give on demand.
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  Freight,
  OxbowClient,
  type ClientOptions,
  type OutboxChange,
  type OutboxStore,
  type SessionListener,
  type WriteBody,
  type WriteId,
} from "../../src/index.js";

export const CALL = new Freight("p").receiveStock({ sku: "a", quantity: 1 });

export type SentWrite = WriteBody & {
  attempt?: string;
  observations?: string;
  on_refusal?: string;
  read_token?: string;
  resend_age_ms?: number;
  submitted_with?: string;
  first?: true;
  previous?: WriteId;
  skip?: WriteId[];
};

export interface MockRequest {
  url: URL;
  headers: Record<string, string>;
  body?: string;
  signal: AbortSignal;
}

export function createToken(principal: string): string {
  return `e30.${Buffer.from(JSON.stringify({ sub: principal })).toString("base64url")}.signature`;
}

export function createProblem(status: number, code: string, field?: string) {
  return { status, code, field, detail: code, retry_safe: status >= 500 };
}

export function createRefusal(problem: { status: number }): Response {
  const headers = { "Content-Type": "application/problem+json" };
  return new Response(JSON.stringify(problem), { status: problem.status, headers });
}

export function createReply({ session, sequence }: WriteId, status = "committed") {
  return { session, sequence, status, outcome: "applied" };
}

/** Gives each write the result of `answerWrite`, or else the verdict `committed`. */
export function answerWrites(writes: SentWrite[], answerWrite?: (write: SentWrite) => unknown) {
  const results = writes.map((write) => answerWrite?.(write) || createReply(write));
  const errorIndex = results.findIndex((result) => "error" in (result as object));
  const error = createProblem(409, "predecessor_refused");
  return Response.json({
    results: errorIndex < 0 ? results : results.fill({ error }, errorIndex + 1),
  });
}

export async function waitUntil(condition: () => unknown): Promise<void> {
  while (!condition()) {
    await setTimeout(5, undefined, { ref: false });
  }
}

/** It ignores `removedSequences`, like a store that was written for release 0.1.0. */
export class MemoryStore implements OutboxStore {
  content = { state: undefined as string | undefined, writes: [] as [number, string][] };
  full = false;
  commitCount = 0;

  createCopy(): MemoryStore {
    return Object.assign(new MemoryStore(), { content: this.content });
  }

  async openOutbox() {
    return {
      initialState: this.content.state,
      initialWrites: this.content.writes.map(([, write]) => write),
      commitChange: async ({ state, addedWrites, finishedSequence }: OutboxChange) => {
        if (this.full) {
          throw new Error("the disk is full");
        }
        const writes = this.content.writes.concat(addedWrites);
        this.content = { state, writes: writes.filter(([key]) => key > finishedSequence) };
        this.commitCount++;
      },
      close: async () => {},
    };
  }
}

export class MockSite {
  readonly batches: MockRequest[] = [];
  readonly sentWrites: SentWrite[] = [];
  token = createToken("ana");
  validationScope = "site-001:1";
  /** A proxy refuses a longer body, without a validation scope. */
  maxBodyLength = Infinity;
  answerBatch = (writes: SentWrite[], _: MockRequest): Response | Promise<Response> =>
    answerWrites(writes);
  /** Streams deliver these verdicts, and then end. */
  streamedVerdicts: unknown[] = [];

  constructor(private readonly context: TestContext) {
    context.mock.method(globalThis, "fetch", async (url: string, options: MockRequest) => {
      const request = { ...options, url: new URL(url) };
      await setTimeout(0);
      if ((request.body?.length ?? 0) > this.maxBodyLength) {
        return new Response(null, { status: 413 });
      }
      const response = await this.#answerRequest(request);
      response.headers.set("Oxbow-Validation-Scope", this.validationScope);
      return response;
    });
  }

  #answerRequest(request: MockRequest): Response | Promise<Response> {
    if (request.body === undefined) {
      return this.answerRead(request);
    }
    const { writes = [] } = JSON.parse(request.body) as { writes?: SentWrite[] };
    const scope = request.url.searchParams.get("validation_scope");
    if (scope !== null && scope !== this.validationScope) {
      return answerWrites(writes, () => ({ error: createProblem(409, "scope_changed") }));
    }
    this.batches.push(request);
    this.sentWrites.push(...writes);
    return this.answerBatch(writes, request);
  }

  answerRead = ({ url }: MockRequest): Response | Promise<Response> => {
    const [, , kind, session = "", sequence] = url.pathname.split("/");
    if (sequence === "verdicts") {
      return new Response(
        this.streamedVerdicts
          .map((verdict) => `event: verdict\ndata: ${JSON.stringify(verdict)}\n\n`)
          .join(""),
      );
    }
    return Response.json(
      kind === "writes"
        ? createReply({ session, sequence: Number(sequence) }, "tentative")
        : { next_sequence: 1, pending: [] },
    );
  };

  /** From now on, writes are acknowledged and get no verdict. */
  cutUplink(): void {
    this.answerBatch = (writes) => answerWrites(writes, (write) => createReply(write, "tentative"));
  }

  createClient(options?: Partial<ClientOptions>): OxbowClient {
    return new OxbowClient({
      nodeUrls: [1, 2, 3].map((port) => `http://localhost:${port}`),
      bearerToken: () => this.token,
      failoverTimeoutMillis: 60_000,
      ...options,
    });
  }

  async openSession({
    store = new MemoryStore() as OutboxStore,
    listener = {} as Partial<SessionListener>,
    client = this.createClient(),
    name = "s",
  } = {}) {
    const events: string[] = [];
    const errors: string[] = [];
    const session = await client.openSession(name, store, {
      onVerdict: (write, verdict) => events.push(`${write.sequence} ${verdict.status}`),
      onRefusal: (write, problem) => events.push(`${write.sequence} ${problem.code}`),
      onOutcomeUnknown: (write) => events.push(`${write.sequence} unknown`),
      onError: (error) => errors.push(error.message),
      ...listener,
    });
    this.context.after(() => session.close());
    return { client, session, events, errors };
  }
}
