package io.oxbow.commit.recovery;

import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.wire.NoteLocation;
import io.oxbow.replication.wire.ReplayRules;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses whose new verdicts other replica sets keep for the next recovery, and which sets do.
 *
 * @param sites the active ones
 * @param retiredSets those of which a retired node has reported
 * @param unreportedSets those with a site of which no node has reported
 */
record NotePlacement(List<SiteRecord> sites, Set<String> retiredSets, Set<String> unreportedSets) {
  /** The next recovery needs the report of one. A copy at every set would multiply the notes. */
  private static final int NOTE_SET_COUNT = 3;

  /** Only an undo {@code runsArchivedWrites}, which may be those of a set that has not reported. */
  void addRules(ReplayRules.Builder rules, boolean runsArchivedWrites) {
    Set<String> absentSets = new TreeSet<>(retiredSets);
    if (runsArchivedWrites) {
      absentSets.addAll(unreportedSets);
    }
    rules.addAllAbsentReplicaSets(absentSets);
    rules.addAllNoteReplicaSets(listNoteSets());
  }

  /** Returns the record that tells the next recovery where the round's notes are. */
  NoteLocation createLocation(
      int generation, List<SiteRecord> retiredSites, boolean runsArchivedWrites) {
    Set<String> absentSets = new TreeSet<>(retiredSets);
    retiredSites.forEach(site -> absentSets.add(site.replicaSet()));
    return NoteLocation.newBuilder()
        .setGeneration(generation)
        .addAllNoteReplicaSets(listNoteSets())
        .addAllAbsentReplicaSets(absentSets)
        .setCoversAllSets(runsArchivedWrites)
        .build();
  }

  private List<String> listNoteSets() {
    return sites.stream()
        .map(SiteRecord::replicaSet)
        .distinct()
        .sorted(
            Comparator.comparing(set -> retiredSets.contains(set) || unreportedSets.contains(set)))
        .limit(NOTE_SET_COUNT)
        .toList();
  }
}
