package io.oxbow.commit.restore;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.engine.catalog.Catalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a restore needs of the topology file, since its backup may precede any of these nodes. */
public record RestoreFleet(
    List<String> members,
    List<String> witnesses,
    Map<String, String> replicaSetsBySite,
    @Nullable Path backupDirectory) {
  List<String> listRevokedWitnesses(Catalog catalog) {
    return witnesses.stream()
        .filter(name -> catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + name))
        .toList();
  }

  RestoreSources listSources(
      Path backup, @Nullable ArchiveReplay archive, CommitSettings settings) {
    return new RestoreSources(
        backup, backupDirectory, archive, settings.writeLog().archiveDirectory());
  }
}
