package io.oxbow.server.exceptions;

import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.ListedException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the matches of a query, and collects a page of their groups, in order of first CSN. */
public final class ExceptionSummary {
  /** The matching exceptions that have one root cause. */
  public static final class Group {
    private final long id;
    private final ExceptionEntry first;
    private long count;
    private long lastCsn;
    private long digest;

    private Group(long id, ExceptionEntry first) {
      this.id = id;
      this.first = first;
    }

    public long getId() {
      return id;
    }

    public ExceptionEntry getFirst() {
      return first;
    }

    public long getCount() {
      return count;
    }

    public long getLastCsn() {
      return lastCsn;
    }

    public long getDigest() {
      return digest;
    }
  }

  private final ExceptionQuery query;
  private final long afterCsn;
  private final CsnPage<Group> page;
  private final SortedMap<String, Long> countsBySet = new TreeMap<>();

  /** The groups of the replica set that is being scanned. Those outside the page are null. */
  private final Map<Long, @Nullable Group> groupsById = new HashMap<>();

  private long openCount;
  private long resolvedCount;
  private long groupCount;
  private long lastCsn;
  private long digest;

  public ExceptionSummary(ExceptionQuery query, long afterCsn, int limit) {
    this.query = query;
    this.afterCsn = afterCsn;
    page = new CsnPage<>(limit);
  }

  public ExceptionScan createScan() {
    return query.createGroupedScan(this::addEntry);
  }

  public CsnPage<Group> getPage() {
    return page;
  }

  public SortedMap<String, Long> getCountsBySet() {
    return countsBySet;
  }

  /** Unlike the other figures, this and {@link #getResolvedCount} ignore the filter's state. */
  public long getOpenCount() {
    return openCount;
  }

  public long getResolvedCount() {
    return resolvedCount;
  }

  public long getGroupCount() {
    return groupCount;
  }

  public long getLastCsn() {
    return lastCsn;
  }

  /** Returns the digest of the matches, with which a change can require that they are unchanged. */
  public long getDigest() {
    return digest;
  }

  private boolean addEntry(ExceptionEntry entry, long groupId) {
    ListedException listed = entry.listed();
    if (listed.resolution() == null) {
      openCount++;
    } else {
      resolvedCount++;
    }
    if (!query.filter().state().includes(listed)) {
      return true;
    }
    long csn = listed.getCsn();
    lastCsn = Math.max(lastCsn, csn);
    long entryDigest = listed.computeDigest();
    digest ^= entryDigest;
    if (countsBySet.merge(listed.replicaSet(), 1L, Long::sum) == 1) {
      groupsById.clear();
    }
    if (!groupsById.containsKey(groupId)) {
      groupCount++;
      Group created = new Group(groupId, entry);
      groupsById.put(groupId, csn > afterCsn && page.addItem(listed, created) ? created : null);
    }
    Group group = groupsById.get(groupId);
    if (group != null) {
      group.count++;
      group.lastCsn = csn;
      group.digest ^= entryDigest;
    }
    return true;
  }
}
