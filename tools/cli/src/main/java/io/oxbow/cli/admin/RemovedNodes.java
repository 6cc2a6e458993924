package io.oxbow.cli.admin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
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
}
