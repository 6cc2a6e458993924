import { hasErrorCode } from "./errors.js";
import { formatJson, type Json } from "./json.js";
import { readPages, readRecords } from "./pages.js";
import type { ChangesReply, RecordRestriction } from "./protocol.js";
import { formatTarget, type NodeRequest } from "./request.js";

/** A member reads at low priority, and may flush first. A hedged page would pin a second view. */
const SERVICE_TIME_MILLIS = 2000;

const MAX_PAGE_SIZE = 10_000;

/** The half-open range of the index field after the leading ones. A bound may be absent. */
export interface IndexRange {
  from?: Json;
  to?: Json;
}

/** What to select in each partition. The view `latest` is linearizable. */
export type FleetQuery = { view?: "committed" | "latest" } & (
  { key: string } | { prefix?: string } | ({ index: string; values?: readonly Json[] } & IndexRange)
);

export interface FleetRecord<Value = Json> {
  partition: string;
  key: string;
  value: Value;
  version: number;
  /** Set only in a read of one key. */
  restriction?: RecordRestriction;
}

/** All pages of one read have the same `csn`. */
export interface FleetReply<Value = Json> {
  records: FleetRecord<Value>[];
  next: string | null;
  csn: number;
}

export interface FleetChangesReply<Value = Json> extends ChangesReply<Value> {
  /** If present, the changes apply together with those of the following pages. */
  next_part?: string;
  /** The last CSN that the member has executed. */
  csn: number;
}

/** Returns the query parameters of a look-up. */
export function formatIndexRange(values: readonly Json[], { from, to }: IndexRange) {
  const formatBound = (bound?: Json) => (bound === undefined ? undefined : formatJson(bound));
  return { equals: formatJson(values), from: formatBound(from), to: formatBound(to) };
}

/**
 * Reads the committed records of all partitions that the caller may read.
 *
 * Only the member that sent a read's first page has its view. If that member has stopped, or the
 * view has timed out, a later page throws a `RefusedError` with the code `expired`. The caller then
 * discards the pages that it has, and starts again.
 */
export class FleetReader {
  constructor(private readonly fetchReply: <Reply>(request: NodeRequest) => Promise<Reply>) {}

  /** Returns the names of the partitions, sorted. */
  async listPartitions(): Promise<string[]> {
    const reply = await this.#fetchPage<{ partitions: { name: string }[] }>(
      formatTarget(["partitions"]),
    );
    return reply.partitions.map(({ name }) => name);
  }

  /** Returns one page of records, ordered by partition. `after` is the previous page's `next`. */
  async readPage<Value = Json>(
    query: FleetQuery,
    { after, limit }: { after?: string; limit?: number } = {},
  ): Promise<FleetReply<Value>> {
    const page = { after, limit, view: query.view };
    const target =
      "index" in query
        ? formatTarget(["indexes", "*", query.index], {
            ...formatIndexRange(query.values ?? [], query),
            ...page,
          })
        : "key" in query
          ? formatTarget(["records", "*", query.key], page)
          : formatTarget(["records", "*"], { prefix: query.prefix, ...page });
    return this.#fetchPage(target, after !== undefined);
  }

  /** Yields all pages of `query`, which have one CSN, and fetches them on demand. */
  readPages<Value = Json>(query: FleetQuery): AsyncGenerator<FleetReply<Value>> {
    return readPages(undefined, (after) =>
      this.readPage<Value>(query, { after, limit: MAX_PAGE_SIZE }),
    );
  }

  /** Yields the records of `readPages`. */
  readRecords<Value = Json>(query: FleetQuery): AsyncGenerator<FleetRecord<Value>> {
    return readRecords(undefined, (after) =>
      this.readPage<Value>(query, { after, limit: MAX_PAGE_SIZE }),
    );
  }

  /**
   * Returns the changes after the `csn` of a read or the previous page's `to_csn`, and waits up to
   * `waitMillis` for the first. `part` is the previous page's `next_part`. After `expired` for a
   * `part`, discard the earlier parts and repeat the call without it.
   */
  async getChanges<Value = Json>({
    after,
    part,
    waitMillis = 0,
  }: {
    after: number;
    part?: string;
    waitMillis?: number;
  }): Promise<FleetChangesReply<Value>> {
    const query = {
      partition: "*",
      after,
      part: part ?? "first",
      limit: MAX_PAGE_SIZE,
      wait_ms: waitMillis,
    };
    const target = formatTarget(["changes"], query);
    try {
      return await this.#fetchPage(target, part !== undefined, waitMillis);
    } catch (error) {
      if (part !== undefined || !hasErrorCode(error, "expired")) {
        throw error;
      }
      // Another member's log may start earlier, as that of a restore's founder does.
      return this.#fetchPage(target, true, waitMillis);
    }
  }

  #fetchPage<Reply>(target: string, needsNodeState = false, waitMillis = 0): Promise<Reply> {
    const serviceTimeMillis = SERVICE_TIME_MILLIS + waitMillis;
    return this.fetchReply({ target, needsNodeState, serviceTimeMillis, mayAwaitUplink: true });
  }
}
