package io.oxbow.commit.state;

import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a new directory for backups or the archive from an empty mount point. */
public final class SharedDirectories {
  private static final String ACCEPT_EMPTY_FILE = "accept-empty-directory";

  private SharedDirectories() {}

  /**
   * Refuses a {@code directory} that lacks what the fleet has stored before, unless an admin has
   * accepted it. It blocks on the disk.
   */
  public static void checkEmptyIsAccepted(String settingName, Path directory) {
    if (!Files.exists(directory.resolve(ACCEPT_EMPTY_FILE))) {
      throw new UnusableDirectoryException(
          ("%s %s holds none of the fleet's earlier files; mount it or, if it replaces the earlier"
                  + " directory, create the file %s in it")
              .formatted(settingName, directory, ACCEPT_EMPTY_FILE));
    }
  }
}
