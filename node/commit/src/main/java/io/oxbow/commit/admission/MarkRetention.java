package io.oxbow.commit.admission;

import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a session's marks, and so its last verdicts, while another replica set may hold a copy of
 * one of its writes, which that set would otherwise run again. A set holds none once it is
 * {@linkplain Seal sealed} past the verdict. An instance serves one step of {@link VerdictExpiry}.
 */
final class MarkRetention {
  private final StateView view;
  private final Catalog catalog;
  private final String ownSet;
  private final ByteWriter payload;
  private final Map<String, Seal> sealsBySet = new HashMap<>();
  private final Set<String> requestedSets = new HashSet<>();

  /**
   * Creates the retention for the runs of {@code ownSet}.
   *
   * @param payload receives the requests for seals
   */
  MarkRetention(StateView view, Catalog catalog, String ownSet, ByteWriter payload) {
    this.view = view;
    this.catalog = catalog;
    this.ownSet = ownSet;
    this.payload = payload;
  }

  /** Returns whether marks through {@code csn} may expire, and requests the seals that lack. */
  boolean checkExpirable(SessionRecord session, long csn) {
    boolean isExpirable = true;
    for (String partition : session.getMarkedPartitions()) {
      for (SiteRecord site : catalog.getSites()) {
        String set = site.replicaSet();
        if (!site.canRead(partition) || set.equals(ownSet)) {
          continue;
        }
        Seal seal = sealsBySet.computeIfAbsent(set, _ -> Seal.readFrom(view::readValue, set));
        if (seal.sealedCsn() < csn && Seal.isPossible(catalog, set)) {
          isExpirable = false;
          if (!seal.isPending(catalog, set) && requestedSets.add(set)) {
            payload.writeBytes(Seal.createKey(set).getEncoded());
            payload.writeBytes(new byte[0]);
          }
        }
      }
    }
    return isExpirable;
  }
}
