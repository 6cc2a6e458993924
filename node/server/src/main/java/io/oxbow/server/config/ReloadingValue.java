package io.oxbow.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from files, and again when one of them changes. An invalid change leaves
 * the last valid value in force. Any thread may read it, and one thread at a time may poll.
 */
public final class ReloadingValue<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingValue.class);

  private final List<Path> files;
  private final Supplier<T> loader;
  private List<String> fileVersions;

  /** Refused files are retried at each poll, since a new mode or owner is not a new version. */
  private boolean isRefused;

  private volatile T value;

  /** Loads the first value. {@code loader} throws {@link ConfigurationException} for bad files. */
  public ReloadingValue(List<Path> files, Supplier<T> loader) {
    this.files = files;
    this.loader = loader;
    fileVersions = files.stream().map(ReloadingValue::readFileVersion).toList();
    value = loader.get();
  }

  @Override
  public T get() {
    return value;
  }

  public void reloadIfChanged() {
    List<String> currentVersions = files.stream().map(ReloadingValue::readFileVersion).toList();
    boolean isChanged = !currentVersions.equals(fileVersions);
    if (!isChanged && !isRefused) {
      return;
    }
    fileVersions = currentVersions;
    try {
      value = loader.get();
      isRefused = false;
      LOG.info("reloaded {}", files);
    } catch (ConfigurationException e) {
      isRefused = true;
      if (isChanged) {
        LOG.error("keeping the previous configuration: {}", e.getMessage());
      }
    }
  }

  private static String readFileVersion(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
    } catch (IOException e) {
      return e.toString();
    }
  }
}
