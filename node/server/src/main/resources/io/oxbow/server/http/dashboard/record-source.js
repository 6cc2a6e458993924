// Reads records and their histories. A site node has its own partitions, and forwards the other reads.

const HISTORY_PAGE_SIZE = 20;

function formatPath(resource, partition, key) {
  return `/v1/${resource}/${encodeURIComponent(partition)}/${encodeURIComponent(key)}`;
}

/** Returns whether a read failed because the commit group did not answer. */
export function isUnreachable(error) {
  return error.code === "commit_unreachable" || error.name === "TimeoutError";
}

/** Returns the committed records with this key in all partitions that the token may read. */
export async function fetchFleetRecords(callApi, key) {
  const records = [];
  let query = "";
  for (;;) {
    const page = await callApi(formatPath("records", "*", key) + query);
    records.push(...page.records);
    if (!page.next) return records;
    query = `?after=${encodeURIComponent(page.next)}`;
  }
}

/** Returns the records with this key in a site's own copy, with the effects of its tentative writes. */
export async function fetchLocalRecords(callApi, partitions, key) {
  const fetchRecord = (partition) =>
    callApi(`${formatPath("records", partition, key)}?view=tentative`).then(
      (record) => [{ ...record, partition }],
      (error) => (error.code === "not_found" ? [] : Promise.reject(error)),
    );
  return (await Promise.all(partitions.map(fetchRecord))).flat();
}

/**
 * Returns a page of the writes that changed any of `records`, newest first, each once. A write has
 * the `record` in whose history it was found. `next` is the following page's `beforeCsn`, or undefined.
 */
export async function fetchHistoryPage(callApi, records, beforeCsn) {
  const query = `?args=record&limit=${HISTORY_PAGE_SIZE}${beforeCsn === undefined ? "" : `&before=${beforeCsn}`}`;
  const pages = await Promise.all(records.map(({ partition, key }) => callApi(formatPath("history", partition, key) + query)));
  // Below the highest `next`, one record's writes are still unread.
  const minimumCsn = Math.max(...pages.map((page) => page.next ?? 0));
  const writes = pages.flatMap((page, index) => page.writes.map((write) => ({ ...write, record: records[index] })));
  const writesByCsn = new Map(writes.filter((write) => write.csn >= minimumCsn).reverse().map((write) => [write.csn, write]));
  return {
    writes: [...writesByCsn.values()].sort((left, right) => right.csn - left.csn),
    next: minimumCsn === 0 ? undefined : minimumCsn,
    logStartCsn: Math.max(...pages.map((page) => page.log_start_csn)),
  };
}
