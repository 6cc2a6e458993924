package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cli.CommandException;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Records in the {@link ImportLedger} which sites may hold undecided writes of one import. Such a
 * write has observed its site's state. A copy that a rerun sends elsewhere without those
 * observations would observe a later state, and could undo the changes between the two.
 */
final class SiteClaims {
  private record Claim(String hash, long sequence) implements LedgerClient.Entry {}

  private final LedgerClient ledger;
  private final CallValidator validator;
  private final String principal;
  private final String importId;
  private final List<String> otherSites = new ArrayList<>();

  SiteClaims(LedgerClient ledger, CallValidator validator, String principal, String importId) {
    this.ledger = ledger;
    this.validator = validator;
    this.principal = principal;
    this.importId = importId;
  }

  /**
   * Precedes the first write of a run.
   *
   * @param hasObservations whether this machine has the acknowledgements of all writes that an
   *     earlier run can have left undecided
   * @throws CommandException if a node that this run does not reach may hold such a write
   */
  void claimOwnSite(boolean hasObservations) {
    for (String site : listClaimedSites()) {
      boolean isOwnSite = site.equals(validator.getSite());
      if (!hasObservations && !(isOwnSite && reachesAllPeers())) {
        throw new CommandException(
            ("an interrupted run may have left writes of this file at %1$s, so nothing was sent. Resume it at"
                    + " %1$s while all of that site's nodes are up, or pass --run with a new name to send all rows again")
                .formatted(site));
      }
      if (!isOwnSite) {
        otherSites.add(site);
      }
    }
    commitAction(ImportLedger.CLAIM, validator.getSite());
  }

  /** Call it once the writes that earlier runs can have sent have their verdicts. */
  void releaseOtherSites() {
    otherSites.forEach(site -> commitAction(ImportLedger.RELEASE, site));
    otherSites.clear();
  }

  /** Call it once all writes have their verdicts. */
  void releaseAllSites() {
    releaseOtherSites();
    commitAction(ImportLedger.RELEASE, validator.getSite());
  }

  private List<String> listClaimedSites() {
    List<String> sites = new ArrayList<>();
    for (List<Claim> claims :
        validator.getCatalog().getSites().stream()
            .map(site -> createClaim(site.name()))
            .gather(Gatherers.windowFixed(ImportLedger.MAX_CALL_COUNT))
            .toList()) {
      ledger
          .commitAction(ImportLedger.CHECK, importId, 0, claims)
          .path("unfinished")
          .forEach(unfinished -> sites.add(unfinished.at("/batch/site").asText()));
    }
    return sites;
  }

  private boolean reachesAllPeers() {
    return ledger
        .getClient()
        .getStatus()
        .details()
        .path("peers")
        .valueStream()
        .allMatch(peer -> peer.path("alive").asBoolean());
  }

  /** Headquarters needs no claim, since it acknowledges only what has committed. */
  private void commitAction(String action, String site) {
    if (!site.equals(Catalog.HEADQUARTERS)) {
      Claim claim = createClaim(site);
      ledger.commitAction(action, claim.hash(), 0, List.of(claim));
    }
  }

  private Claim createClaim(String site) {
    String text = String.join(" ", "site", site, importId, principal);
    return new Claim(PutRecords.computeDigest(text.getBytes(UTF_8)), 0);
  }
}
