package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.fleet.KeyDirectory;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's key directory, for a command that also talks to nodes. */
final class KeysOption {
  @Option(
      names = "--keys",
      paramLabel = "DIR",
      description = "The key directory. Default: that of --dir or of --ca-certificate.")
  private @Nullable Path keyDirectory;

  /** Returns null if the option is absent and its default is not an operator's key directory. */
  @Nullable KeyDirectory findKeys(Connection connection) {
    if (keyDirectory != null) {
      KeyDirectory keys = new KeyDirectory(keyDirectory);
      if (!keys.hasTokenKey()) {
        throw new CommandException(
            keyDirectory + " has no token.key; use the operator's key directory");
      }
      return keys;
    }
    Path defaultDirectory = connection.namesNodes() ? connection.findKeyDirectory() : null;
    return Optional.ofNullable(defaultDirectory)
        .map(KeyDirectory::new)
        .filter(KeyDirectory::hasTokenKey)
        .orElse(null);
  }

  KeyDirectory getKeys(Connection connection) {
    KeyDirectory keys = findKeys(connection);
    if (keys == null) {
      throw new CommandException("name the operator's key directory with --keys");
    }
    return keys;
  }
}
