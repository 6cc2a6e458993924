package io.oxbow.commit.restore;

import java.util.List;
import java.util.Map;

/** What a restore needs of the topology file, since its backup may precede any of these nodes. */
public record RestoreFleet(
    List<String> members, List<String> witnesses, Map<String, String> replicaSetsBySite) {}
