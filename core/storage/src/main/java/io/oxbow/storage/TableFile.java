package io.oxbow.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;

/**
 * One table file of a store, which is opened at its first read. Any thread that holds a reference
 * may use it.
 */
final class TableFile {
  final Path path;
  final byte[] smallestKey;
  final byte[] largestKey;
  final ReferenceCount references = new ReferenceCount("table file", this::closeSource);

  /**
   * From {@link IngestionFilters}, while the file is in level 0. Only changes of the store use it.
   */
  @Nullable HashFilter sharedFilter;

  private final long sizeBytes;
  private final boolean usesDirectReads;
  private final MetadataCache.FileScope cache;
  private final MetadataCache.Slots<TableLayout> layout;
  private BlockReader.@Nullable Source source;
  private volatile boolean isUnsupported;

  TableFile(SstFileMetaData metadata, boolean usesDirectReads, MetadataCache cache) {
    smallestKey = metadata.smallestKey();
    largestKey = metadata.largestKey();
    path = Path.of(metadata.path(), metadata.fileName());
    sizeBytes = metadata.size();
    this.usesDirectReads = usesDirectReads;
    this.cache = cache.new FileScope();
    layout = this.cache.createSlots(1);
  }

  /** Returns null if only RocksDB can read the file. */
  @Nullable TableLayout findLayout() {
    TableLayout cached = layout.findValue(0);
    return cached != null || isUnsupported ? cached : readLayout();
  }

  private synchronized @Nullable TableLayout readLayout() {
    TableLayout loaded = layout.findValue(0);
    if (source == null) {
      source = BlockReader.Source.tryOpen(path, usesDirectReads);
    }
    if (loaded == null && source != null) {
      loaded = TableLayout.readLayout(source, sizeBytes, cache);
      isUnsupported = loaded == null;
      if (loaded != null) {
        layout.putValue(0, loaded, loaded.getSizeBytes());
      }
    }
    return loaded;
  }

  private synchronized void closeSource() {
    cache.close();
    if (source != null) {
      LinuxCalls.closeFile(source.descriptor());
    }
  }
}
