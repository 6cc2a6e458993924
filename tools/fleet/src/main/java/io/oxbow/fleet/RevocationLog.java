package io.oxbow.fleet;

import io.oxbow.server.config.ConfigurationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The revocations and reinstatements that an admin has committed with this key directory. It
 * outlives the commit group, so it shows those that a gap has lost before any site saw them. Each
 * command adds one file atomically, so concurrent commands need no lock.
 */
public record RevocationLog(Path directory) {
  private static final int FORMAT_VERSION = 1;

  /**
   * One committed change.
   *
   * @param key the name of the catalog's record
   * @param firstRejectedMillis the accept time from which a revocation rejects pending writes; null
   *     for a reinstatement
   */
  public record Entry(String key, long csn, @Nullable Long firstRejectedMillis) {}

  private record LogFile(int formatVersion, List<Entry> changes) {
    LogFile {
      ConfigurationFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  public void addEntries(List<Entry> entries) throws IOException {
    ConfigurationFiles.writeJson(
        directory.resolve(UUID.randomUUID() + ".json"), new LogFile(FORMAT_VERSION, entries));
  }

  /** Returns the entries in the order of their CSNs. */
  public List<Entry> readEntries() throws IOException {
    return CredentialInventory.listFiles(directory, ".json").stream()
        .flatMap(file -> ConfigurationFiles.readJson(file, LogFile.class).changes().stream())
        .sorted(Comparator.comparingLong(Entry::csn))
        .toList();
  }
}
