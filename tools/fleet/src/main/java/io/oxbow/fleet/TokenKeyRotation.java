package io.oxbow.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.server.security.TokenIssuer;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rotation of the token key. The new key is {@code token.next.key} until the switch, and the
 * old one is {@code token.previous.key} after it. Other issuers' keys stay in the key set.
 */
public record TokenKeyRotation(KeyDirectory keys) implements KeyRotation {
  @Override
  public Step findNextStep() {
    if (Files.exists(getNextKeyFile())) {
      return Step.SWITCH;
    }
    return Files.exists(getPreviousKeyFile()) ? Step.FINISH : Step.START;
  }

  @Override
  public @Nullable String findNodeBlocker(Step step, JsonNode nodeKeys) {
    TokenIssuer newIssuer =
        step == Step.SWITCH ? TokenIssuer.read(getNextKeyFile()) : keys.readTokenIssuer();
    return KeyRotation.readStrings(nodeKeys.path("token_key_ids")).contains(newIssuer.getKeyId())
        ? null
        : "has not loaded the new token.jwks";
  }

  @Override
  public List<String> listClientBlockers(Catalog catalog) throws IOException {
    TokenIssuer previous = TokenIssuer.read(getPreviousKeyFile());
    List<String> blockers = new ArrayList<>();
    for (CredentialInventory.Entry entry : keys.listCredentials()) {
      if (previous.getKeyId().equals(entry.tokenKeyId())
          && !entry.hasExpired()
          && !entry.isRevokedIn(catalog)) {
        blockers.add(
            "token %s of %s needs the old key until %s"
                .formatted(entry.credentialId(), entry.principal(), entry.expiresAt()));
      }
    }
    if (!previous.hasCompleteInventory()) {
      blockers.add("the inventory lacks the tokens that release 0.1.0 signed with the old key");
    }
    return blockers;
  }

  @Override
  public String addNewKey(String clusterId) throws IOException {
    TokenIssuer next = TokenIssuer.generate();
    // The private key goes last: its presence means that the key set holds the public one.
    next.addPublicKey(keys.getTokenPublicKeyFile());
    next.writePrivateKey(getNextKeyFile());
    return "Added a new token key. Copy token.jwks to every machine, then run `rotate-token-key switch`.";
  }

  @Override
  public String switchToNewKey() throws IOException {
    keys.readTokenIssuer().writePrivateKey(getPreviousKeyFile());
    LocalDisk.moveDurably(getNextKeyFile(), keys.getTokenPrivateKeyFile());
    return "The new key signs from now on. Issue new tokens, your own too, and run `rotate-token-key finish` once the old ones have expired or are revoked.";
  }

  @Override
  public String removeOldKey() throws IOException {
    TokenIssuer.read(getPreviousKeyFile()).removePublicKey(keys.getTokenPublicKeyFile());
    Files.delete(getPreviousKeyFile());
    return "Removed the old token key. Copy token.jwks to every machine; each accepts the old tokens until then.";
  }

  private Path getNextKeyFile() {
    return keys.path().resolve("token.next.key");
  }

  private Path getPreviousKeyFile() {
    return keys.path().resolve("token.previous.key");
  }
}
