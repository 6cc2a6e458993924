package io.oxbow.commit.recovery;

import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.NoteLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Delays the report of a node that has missed a restore, until the other nodes have told what that
 * restore did to its writes. An authorization may have given them up, and a recovery may have
 * undone or moved them. Owned by the main loop.
 */
final class ReportGate {
  private final RecoveryRoster roster;
  private final Map<String, Integer> offeredGenerationsByNode = new HashMap<>();
  private KnownRestores known = KnownRestores.NONE;

  ReportGate(RecoveryRoster roster) {
    this.roster = roster;
  }

  /** Returns what the reports through {@code lastGeneration} have staged. It blocks on the disk. */
  static KnownRestores readKnownRestores(StateView view, int lastGeneration) {
    return IntStream.rangeClosed(1, lastGeneration)
        .mapToObj(generation -> new RecoveryRecords(generation).readCatalogChanges(view))
        .flatMap(List::stream)
        .filter(CatalogChange::hasKnownRestores)
        .map(change -> KnownRestores.fromWire(change.getKnownRestores()).selectShared())
        .reduce(KnownRestores.NONE, KnownRestores::mergeRestores);
  }

  KnownRestores getKnownRestores() {
    return known;
  }

  void addKnownRestores(KnownRestores added) {
    known = known.mergeRestores(added);
  }

  void addOffers(Collection<ReportLink> links) {
    for (ReportLink link : links) {
      Integer generation = Histories.getGeneration(link.getOfferedCsn());
      if (link.hasOffer()
          && !generation.equals(offeredGenerationsByNode.put(link.getNodeName(), generation))) {
        addKnownRestores(link.getKnownRestores());
      }
    }
  }

  /**
   * Returns whether no node has named one of the restores that the node of {@code link} missed, and
   * one of {@code sites} still may.
   */
  boolean awaitsRestore(ReportLink link, RestoreRecord latest, List<SiteRecord> sites) {
    return IntStream.range(Histories.getGeneration(link.getOfferedCsn()) + 1, latest.generation())
            .anyMatch(
                generation ->
                    known.restores().stream()
                        .noneMatch(restore -> restore.record().generation() == generation))
        && sites.stream()
            .flatMap(site -> site.nodes().stream())
            .anyMatch(node -> !offeredGenerationsByNode.containsKey(node) && isMissing(node));
  }

  /**
   * Returns whether only missing nodes of {@code activeSites} may have the notes of the node's
   * writes.
   */
  boolean awaitsNotes(ReportLink link, Restores restores, List<SiteRecord> activeSites) {
    int generation = Histories.getGeneration(link.getOfferedCsn());
    int latestGeneration = Objects.requireNonNull(restores.findLatest()).generation();
    return generation + 1 < latestGeneration
        && listLocations(restores, activeSites).stream()
            .filter(
                location ->
                    location.getGeneration() > generation
                        && location.getGeneration() < latestGeneration)
            .filter(
                location ->
                    location.getCoversAllSets()
                        || location.getAbsentReplicaSetsList().contains(link.getReplicaSet()))
            .anyMatch(location -> isUnreported(location, activeSites));
  }

  private List<NoteLocation> listLocations(Restores restores, List<SiteRecord> activeSites) {
    List<NoteLocation> locations = new ArrayList<>(known.noteLocations());
    for (KnownRestores.Restore restore : known.restores()) {
      RestoreRecord record = restore.record();
      if (record.isRecovered()
          && restores.findFork(record.getStartCsn()) != null
          && locations.stream().noneMatch(other -> other.getGeneration() == record.generation())) {
        // Release 0.4.0 recorded no location. It chose these sets unless they were late.
        locations.add(
            new NotePlacement(activeSites, Set.of(), Set.of())
                .createLocation(record.generation(), List.of(), /* runsArchivedWrites= */ true));
      }
    }
    return locations;
  }

  private boolean isUnreported(NoteLocation location, List<SiteRecord> activeSites) {
    int generation = location.getGeneration();
    List<String> nodes =
        activeSites.stream()
            .filter(site -> location.getNoteReplicaSetsList().contains(site.replicaSet()))
            .flatMap(site -> site.nodes().stream())
            .toList();
    // A node that has offered an earlier generation has no notes, and may itself be waiting.
    return nodes.stream().noneMatch(node -> roster.getReportedGeneration(node) >= generation)
        && nodes.stream()
            .anyMatch(
                node ->
                    isMissing(node)
                        && offeredGenerationsByNode.getOrDefault(node, generation) >= generation);
  }

  private boolean isMissing(String nodeName) {
    return roster.getReportedGeneration(nodeName) < 0 && !roster.isFollowing(nodeName);
  }
}
