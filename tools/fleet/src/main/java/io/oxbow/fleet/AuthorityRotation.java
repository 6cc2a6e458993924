package io.oxbow.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rotation of the fleet CA. The new key is {@code ca.next.key} until the switch. */
public record AuthorityRotation(KeyDirectory keys) implements KeyRotation {
  @Override
  public Step findNextStep() throws IOException {
    if (Files.exists(getNextKeyFile())) {
      return Step.SWITCH;
    }
    return openAuthority().listTrustedNames().size() > 1 ? Step.FINISH : Step.START;
  }

  @Override
  public @Nullable String findNodeBlocker(Step step, JsonNode nodeKeys) throws IOException {
    FleetAuthority authority = openAuthority();
    if (step == Step.SWITCH) {
      return KeyRotation.readStrings(nodeKeys.path("trusted_authorities"))
              .containsAll(authority.listTrustedNames())
          ? null
          : "has not loaded the new ca.crt";
    }
    return KeyRotation.readStrings(nodeKeys.path("certificate_issuers"))
            .contains(authority.getName())
        ? null
        : "has no certificate from the new CA";
  }

  /** No node knows which devices hold signed writes whose certificates need the old CA. */
  @Override
  public List<String> listClientBlockers(Catalog catalog) {
    return List.of();
  }

  @Override
  public String addNewKey(String clusterId) throws IOException {
    openAuthority().addSuccessor(getNextKeyFile(), clusterId);
    return "Added a new CA. Copy ca.crt to every machine and client, then run `rotate-ca switch`.";
  }

  @Override
  public String switchToNewKey() throws IOException {
    LocalDisk.moveDurably(getNextKeyFile(), keys.path().resolve("ca.key"));
    return "The new CA signs from now on. Run `renew-certificates`, and copy each node's file to its machine. Run `rotate-ca finish` once every device has been online since, because the scans that one signed earlier need the old CA.";
  }

  @Override
  public String removeOldKey() throws IOException {
    openAuthority().removeOtherAuthorities();
    return "Removed the old CA. Copy ca.crt to every machine and client; each trusts the old CA until then.";
  }

  private FleetAuthority openAuthority() throws IOException {
    return FleetAuthority.open(keys.path());
  }

  private Path getNextKeyFile() {
    return keys.path().resolve("ca.next.key");
  }
}
