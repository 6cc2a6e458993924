package io.oxbow.commit.feed;

import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.state.AppliedState;
import java.util.List;

/**
 * The commands of a few milliseconds, as the executor hands them to the feed. It lies within one
 * flush unit, and its changes are the cache entries from {@code fromAddress} to the state's end.
 */
public record Epoch(long fromAddress, AppliedState state, List<PartitionChanges> partitions) {}
