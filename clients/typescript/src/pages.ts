/** Yields the pages of a read from `start` on, and fetches them on demand. */
export async function* readPages<Page extends { next: string | null }>(
  start: string | undefined,
  fetchPage: (after: string | undefined) => Promise<Page>,
): AsyncGenerator<Page> {
  let after = start;
  do {
    const page = await fetchPage(after);
    yield page;
    after = page.next ?? undefined;
  } while (after !== undefined);
}

/** Yields the records of `readPages`. */
export async function* readRecords<Item>(
  start: string | undefined,
  fetchPage: (after: string | undefined) => Promise<{ records: Item[]; next: string | null }>,
): AsyncGenerator<Item> {
  for await (const page of readPages(start, fetchPage)) {
    yield* page.records;
  }
}
