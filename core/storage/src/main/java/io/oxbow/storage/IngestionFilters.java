package io.oxbow.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives consecutive ingested files one {@link HashFilter} of all their keys. A storm leaves up to a
 * hundred files in a key's range, and a key that none of them has then costs a few probes.
 *
 * <p>RocksDB does not say which name an ingested file gets. It makes a hard link, so the file is
 * known by its inode, which an open channel keeps from being reused. Calls must be serialized.
 */
final class IngestionFilters {
  private static final int MAX_FILTER_COUNT = 8;

  private final long filterBytes;
  private final Map<Object, HashFilter> filtersByInode = new HashMap<>();
  private final List<FileChannel> openRuns = new ArrayList<>();
  private @Nullable HashFilter current;

  /** The filters that files use take up to {@code totalBytes}. */
  IngestionFilters(long totalBytes) {
    filterBytes = totalBytes / MAX_FILTER_COUNT;
  }

  /** Any thread may call this. */
  RunKeys createRunKeys() {
    return new RunKeys(HashFilter.getCapacity(filterBytes));
  }

  /** Precedes the ingestion of {@code runs}, while files use {@code usedFilterCount} filters. */
  void startIngestion(List<RocksRun> runs, long usedFilterCount) {
    long filterCount = usedFilterCount;
    for (RocksRun run : runs) {
      if (!run.keys().isComplete()) {
        continue;
      }
      if (current == null || !current.hasRoom(run.keys().getCount())) {
        if (filterCount++ >= MAX_FILTER_COUNT) {
          return;
        }
        current = new HashFilter(filterBytes);
      }
      run.keys().addTo(current);
      try {
        openRuns.add(FileChannel.open(run.path()));
        filtersByInode.put(readInode(run.path()), current);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot open " + run.path(), e);
      }
    }
  }

  /** Returns the filter of a table file of the running ingestion, or null for any other. */
  @Nullable HashFilter findFilter(Path tableFile) {
    try {
      return filtersByInode.isEmpty() ? null : filtersByInode.get(readInode(tableFile));
    } catch (IOException _) {
      // A compaction has deleted it.
      return null;
    }
  }

  void endIngestion() {
    filtersByInode.clear();
    try {
      while (!openRuns.isEmpty()) {
        openRuns.removeLast().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close an ingested file", e);
    }
  }

  private static Object readInode(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
