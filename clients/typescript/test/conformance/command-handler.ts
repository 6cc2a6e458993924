// The client's side of the conformance protocol (see ClientDriver.java). Runs in Node.js and browsers.
import {
  OxbowClient,
  RefusedError,
  formatJson,
  parseJson,
  type LocalCopy,
  type LocalRead,
  type OutboxStore,
  type ProcedureCall,
  type RecordReply,
  type Session,
  type SubmittedWrite,
  type View,
} from "../../src/index.js";

type Command =
  | {
      command: "open";
      node_urls: string[];
      token: string;
      session: string;
      failover_ms: number;
      timeout_ms: number;
    }
  | { command: "submit" | "write" | "commit"; calls: ProcedureCall[] }
  | { command: "read" | "scan"; partition: string; key: string; view: View }
  | {
      command: "open-copy" | "read-copy" | "scan-copy";
      partition: string;
      key: string;
      view: Exclude<View, "latest">;
    }
  | { command: "refresh-copy" | "await-key" | "sign-out" | "unsent" }
  | { command: "measure"; count: number; measured: Command }
  | { command: "export" | "import"; session: string; content?: string }
  | { command: "load-outboxes"; sessions: string[] }
  | { command: "set-token"; token: string }
  | { command: "abandon"; sequence: number }
  | { command: "fail-callbacks"; count: number }
  | { command: "acknowledge" | "look-up" | "drain" | "events" | "errors" | "list" | "close" };

/** Reads and replaces an outbox below the client, as a backup tool does. */
export interface OutboxBackup {
  exportOutbox(session: string): Promise<string>;
  /** Without `content`, deletes the outbox. */
  importOutbox(session: string, content?: string): Promise<void>;
}

export class CommandHandler {
  #client!: OxbowClient;
  #sessionName = "";
  #session!: Session;
  #copy!: LocalCopy;
  #lastWrite: SubmittedWrite<unknown> | undefined;
  #events: string[] = [];
  #errors = new Set<string>();
  #token = "";
  #failingCallbackCount = 0;

  constructor(
    private readonly store: OutboxStore,
    private readonly backup: OutboxBackup,
  ) {}

  async handleLine(line: string): Promise<string> {
    try {
      return formatJson({ result: (await this.#runCommand(parseJson<Command>(line))) ?? null });
    } catch (error) {
      return formatJson({ error: formatError(error) });
    }
  }

  async #runCommand(command: Command): Promise<unknown> {
    switch (command.command) {
      case "open": {
        await this.#session?.close();
        const events: string[] = (this.#events = []);
        const errors = (this.#errors = new Set());
        this.#token = command.token;
        this.#failingCallbackCount = 0;
        this.#client = new OxbowClient({
          nodeUrls: command.node_urls,
          bearerToken: () => this.#token,
          failoverTimeoutMillis: command.failover_ms,
          requestTimeoutMillis: command.timeout_ms,
        });
        this.#sessionName = command.session;
        this.#session = await this.#client.openSession(command.session, this.store, {
          onVerdict: (write, verdict) => {
            if (this.#failingCallbackCount-- > 0) {
              throw new Error("callback failure");
            }
            const change = verdict.changed
              ? ` after ${JSON.stringify(verdict.predicted?.result)}`
              : "";
            events.push(`${write.sequence} ${verdict.status}${change}`);
          },
          onOutcomeUnknown: (write) => events.push(`${write.sequence} unknown`),
          // Headless Chromium denies persistence; check-browser.ts covers that warning.
          onError: (error) =>
            error.name === "PersistenceDeniedError" || errors.add(formatError(error)),
          onRefusal: (write, problem) => events.push(`${write.sequence} ${problem.code}`),
          onPredictionChanged: (write, prediction) =>
            events.push(`${write.sequence} predicted ${prediction.outcome}`),
        });
        return this.#session.pendingCount;
      }
      case "load-outboxes":
        for (const name of command.sessions) {
          await (await this.#client.openSession(name, this.store, { onVerdict: () => {} })).close();
        }
        return undefined;
      case "submit":
        this.#lastWrite = (await this.#session.submitWrites(command.calls)).at(-1);
        return this.#lastWrite?.sequence;
      case "acknowledge":
        return this.#lastWrite?.acknowledgement;
      case "write":
        await this.#runCommand({ ...command, command: "submit" });
        return this.#runCommand({ command: "acknowledge" });
      case "commit":
        await this.#runCommand({ ...command, command: "submit" });
        return this.#lastWrite?.verdict;
      case "look-up":
        return this.#client.getWrite(this.#sessionName, this.#lastWrite?.sequence ?? 0);
      case "drain":
        await this.#session.waitForVerdicts();
        return this.#events;
      case "events":
        return this.#events;
      case "errors":
        return [...this.#errors];
      case "list":
        return this.#session
          .listPendingWrites()
          .map(
            ({ principal, write, blockingProblem }) =>
              `${principal} ${write.sequence} ${blockingProblem?.code ?? "pending"}`,
          );
      case "abandon":
        return this.#session.abandonWrite(command.sequence);
      case "set-token":
        this.#token = command.token;
        return null;
      case "fail-callbacks":
        this.#failingCallbackCount = command.count;
        return null;
      case "export":
        return this.backup.exportOutbox(command.session);
      case "import":
        await this.#session?.close();
        return this.backup.importOutbox(command.session, command.content);
      case "read":
        return this.#client.getRecord(command.partition, command.key, command.view);
      case "scan": {
        const records: RecordReply[] = [];
        const options = { prefix: command.key, view: command.view };
        for await (const record of this.#client.scanRecords(command.partition, options)) {
          records.push(record);
        }
        return records;
      }
      case "open-copy":
        this.#copy = await this.#session.openCopy(command.partition, { prefix: command.key });
        return null;
      case "refresh-copy":
        return this.#copy.waitForRefresh();
      case "read-copy":
        return formatRead(await this.#copy.getRecord(command.key, command.view));
      case "scan-copy":
        return formatRead(
          await this.#copy.scanRecords({ prefix: command.key, view: command.view }),
        );
      case "await-key":
        while (!(await this.#session.hasCertifiedKey())) {
          await new Promise((resolve) => setTimeout(resolve, 20));
        }
        return true;
      case "sign-out":
        return this.#session.signOut();
      case "unsent":
        return this.#session.listPendingWrites().filter((entry) => !entry.acknowledged).length;
      case "measure": {
        const durationsMillis: number[] = [];
        while (durationsMillis.length < command.count) {
          const startMillis = performance.now();
          await this.#runCommand(command.measured);
          durationsMillis.push(performance.now() - startMillis);
        }
        return durationsMillis;
      }
      case "close":
        return this.#session?.close();
    }
  }
}

function formatRead({ records, ageMillis, listPendingWrites }: LocalRead): object {
  return { records, age_ms: ageMillis, pending_count: listPendingWrites().length };
}

function formatError(error: unknown): string {
  return error instanceof RefusedError ? error.problem.code : String(error);
}
