package io.oxbow.replay;

import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedHeap;

/**
 * The tail of a {@link ScopedView} in paged memory.
 *
 * @param passValues holds the values that do not outlive a pass
 */
record TailTables(
    PageCache pages,
    WriteTable writes,
    AccessTable accesses,
    KeyTable keys,
    VersionTable versions,
    ValueTable passValues,
    RangeGuards guards,
    RangeViews ranges,
    CounterRunTable counterRuns) {
  static TailTables create(PageCache pages, PagedHeap heap) {
    // A write and its accesses are always visited together, so they share pages.
    BumpAllocator nodeAllocator = new BumpAllocator(heap);
    VersionTable versions = new VersionTable(heap);
    ValueTable passValues = new ValueTable(heap, versions);
    WriteTable writes = new WriteTable(pages, heap, nodeAllocator);
    CounterRunTable counterRuns = new CounterRunTable(heap);
    AccessTable accesses =
        new AccessTable(heap, nodeAllocator, versions, passValues, writes, counterRuns);
    KeyTable keys = new KeyTable(pages, heap, versions, accesses);
    return new TailTables(
        pages,
        writes,
        accesses,
        keys,
        versions,
        passValues,
        new RangeGuards(keys),
        new RangeViews(writes, accesses, keys),
        counterRuns);
  }

  void transferState(Archive archive) {
    versions.transferState(archive);
    passValues.transferState(archive);
    writes.transferState(archive);
    accesses.transferState(archive);
    keys.transferState(archive);
    guards.transferState(archive);
    counterRuns.transferState(archive);
  }
}
