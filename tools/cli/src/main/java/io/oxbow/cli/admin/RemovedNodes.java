package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.SiteRecord;
import io.oxbow.server.config.Topology;
import java.util.List;

/**
 * A node that was removed from its site uploads its writes until it is revoked. The topology no
 * longer has its address, so a command cannot ask it whether it holds any.
 */
final class RemovedNodes {
  private RemovedNodes() {}

  /** Returns an explanation for each removed node of {@code site} that may still upload. */
  static List<String> listBlockers(Catalog catalog, SiteRecord site) {
    return site.history().listUploadingRemovedNodes(catalog).stream()
        .map(
            node ->
                ("%1$s was removed and may hold tentative writes; once its tentative_count is 0, or"
                        + " if it was destroyed, run `oxbow admin revoke --principal node:%1$s`")
                    .formatted(node))
        .toList();
  }

  /**
   * Throws if {@code topology} removes a node that could never drain. Such a node copies its writes
   * to two nodes of its site, or to the only one. Its machine keeps the previous topology file
   * until then, so it has no address of a node that the same change adds.
   */
  static void checkReceiversAreKnown(Catalog catalog, Topology topology) {
    if (topology.revision() > catalog.getTopologyRevision()) {
      // A restore has lost these changes, and one apply repeats them all.
      return;
    }
    for (SiteRecord site : catalog.getSites()) {
      List<String> listed = topology.listNodeNames(site.name());
      List<String> added = listed.stream().filter(node -> !site.nodes().contains(node)).toList();
      List<String> removed =
          site.nodes().stream()
              .filter(node -> !listed.contains(node))
              .filter(node -> !catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + node))
              .toList();
      if (!removed.isEmpty() && listed.size() - added.size() < Math.min(2, listed.size())) {
        throw new CommandException(
            ("nothing was changed: %1$s must copy their writes to %2$s, but would not have their"
                    + " addresses. First only add %2$s, and copy that file to every machine of %3$s."
                    + " Then remove %1$s. If those are destroyed, run `oxbow admin revoke"
                    + " --principal node:NAME` for each, and repeat this command")
                .formatted(removed, added, site.name()));
      }
    }
  }
}
