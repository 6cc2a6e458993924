package io.oxbow.replay;

/**
 * The resources that a {@link ScopedView} holds.
 *
 * @param tailBytes the size of the tail and its index, in memory or spilled
 * @param memoryBytes the native memory of the page cache
 * @param scratchBytes an upper bound on the size of the scratch files
 * @param pageLoadCount how many pages have been read back from scratch files
 * @param objectCount the number of nodes and values, apart from index pages
 */
public record SpaceUsage(
    long tailBytes, long memoryBytes, long scratchBytes, long pageLoadCount, long objectCount) {}
