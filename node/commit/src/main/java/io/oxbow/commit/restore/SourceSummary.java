package io.oxbow.commit.restore;

import java.util.List;

/**
 * What a restore or a drill has not used of the witnesses, the retained backups and the archive.
 *
 * @param setAsideGenerations those of earlier restores that this one replaces
 * @param omittedCommits one clause for each source with commits that the restored history lacks
 * @param unreadSources one clause for each configured directory that supplied nothing
 */
public record SourceSummary(
    List<Integer> setAsideGenerations, List<String> omittedCommits, List<String> unreadSources) {}
