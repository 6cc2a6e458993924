package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The upper levels of the {@link HistoryIndex}. Whenever {@link IndexNode#CHILD_COUNT} adjacent
 * nodes of one level have no parent, they get a summary, as the digits of a counter carry. Nothing
 * waits for that: a missing summary only makes look-ups read its children.
 *
 * <p>The list of roots is a record of the log. Each batch's directory names the latest one, so a
 * restart builds again only what was added after the last batch. The flush loop builds, and any
 * thread may read the roots.
 */
public final class HistorySummaries {
  /** Each costs a look-up two reads. At this many, a backlog no longer defers the summaries. */
  private static final int MAX_DEFERRED_LEAF_COUNT = 128;

  /** An idle group commits no batch, which would write the appended pages. */
  private static final int MAX_UNSYNCED_BYTES = 4 << 20;

  /**
   * The summaries without a parent, oldest first.
   *
   * @param position that of their record, or 0 if there is none
   */
  record Roots(long position, List<IndexNode> nodes) {
    /** Returns the CSN after which the batches have no summary. */
    long getEndCsn() {
      return nodes.isEmpty() ? 0 : nodes.getLast().toCsn();
    }
  }

  private final IndexedLog log;
  private volatile Roots roots = new Roots(0, List.of());
  private @Nullable SummaryBuilder builder;

  HistorySummaries(IndexedLog log) {
    this.log = log;
    Batch first = log.findBatchAfter(0);
    Batch last = log.findLastBatch();
    if (first != null && last != null) {
      long position = BatchDirectory.readRootsPosition(log, last);
      if (position > first.startPosition()) {
        roots = new Roots(position, IndexNode.readNodes(new ByteReader(log.readRecord(position))));
      }
    }
  }

  Roots getRoots() {
    return roots;
  }

  /**
   * Makes a bounded step, and returns whether it found work.
   *
   * @param isDeferred whether a backlog needs the processors
   */
  public boolean buildSummaries(boolean isDeferred) {
    List<IndexNode> leaves =
        log.readBatches(
            roots.getEndCsn(),
            batches ->
                batches.stream()
                    .limit(MAX_DEFERRED_LEAF_COUNT)
                    .map(IndexNode::createLeaf)
                    .toList());
    if (isDeferred && leaves.size() < MAX_DEFERRED_LEAF_COUNT) {
      return false;
    }
    builder = builder == null ? startSummary(leaves) : builder;
    if (builder == null) {
      return false;
    }
    IndexNode summary = builder.runStep();
    if (summary != null) {
      builder = null;
      addRoot(summary);
    }
    log.syncRecordsAbove(MAX_UNSYNCED_BYTES);
    return true;
  }

  private @Nullable SummaryBuilder startSummary(List<IndexNode> leaves) {
    List<IndexNode> nodes = listRetainedRoots();
    nodes.addAll(leaves);
    // Levels descend along the list, so the nodes between two of one level have it too.
    for (int end = IndexNode.CHILD_COUNT; end <= nodes.size(); end++) {
      List<IndexNode> children = nodes.subList(end - IndexNode.CHILD_COUNT, end);
      if (children.getFirst().level() == children.getLast().level()) {
        return new SummaryBuilder(log, children);
      }
    }
    return null;
  }

  private void addRoot(IndexNode summary) {
    List<IndexNode> nodes = listRetainedRoots();
    nodes.removeIf(node -> summary.fromCsn() < node.toCsn() && node.toCsn() <= summary.toCsn());
    nodes.add(summary);
    nodes.sort(Comparator.comparingLong(IndexNode::toCsn));
    ByteWriter output = new ByteWriter(24 * nodes.size());
    IndexNode.writeNodes(output, nodes);
    roots = new Roots(log.appendRecord(output.toByteArray()), List.copyOf(nodes));
  }

  private List<IndexNode> listRetainedRoots() {
    List<IndexNode> nodes = new ArrayList<>(roots.nodes());
    nodes.removeIf(node -> !node.isRetained(log));
    return nodes;
  }
}
