package io.oxbow.commit.restore;

import io.oxbow.commit.archive.ArchiveReplay;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore finds commits, apart from the witnesses.
 *
 * @param backup the backup that the admin has named
 * @param retainedDirectory the topology's {@code backup_directory}
 * @param namedArchive that of {@code --archive}, which must be readable
 * @param configuredArchive {@code write_log.archive_directory}, which may be empty or lost
 */
public record RestoreSources(
    Path backup,
    @Nullable Path retainedDirectory,
    @Nullable ArchiveReplay namedArchive,
    String configuredArchive) {
  @Nullable ArchiveReplay findArchive() {
    return namedArchive != null || configuredArchive.isEmpty()
        ? namedArchive
        : new ArchiveReplay(Path.of(configuredArchive), 0);
  }
}
