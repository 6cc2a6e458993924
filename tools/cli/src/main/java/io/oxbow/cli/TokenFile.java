package io.oxbow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Supplies the current content of a token file, which its owner may renew. Thread-safe. */
final class TokenFile implements Supplier<String> {
  private final Path path;
  private String token;

  TokenFile(Path path) throws IOException {
    this.path = path;
    token = Files.readString(path);
  }

  /** Returns the previous token while the file is missing or empty, and if it is a pipe. */
  @Override
  public synchronized String get() {
    try {
      String content = Files.isRegularFile(path) ? Files.readString(path) : "";
      token = content.isBlank() ? token : content;
    } catch (IOException _) {
      // The file is being replaced.
    }
    return token;
  }
}
