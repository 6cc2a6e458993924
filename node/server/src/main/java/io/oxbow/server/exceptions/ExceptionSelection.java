package io.oxbow.server.exceptions;

import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.replication.ListedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the exceptions that one request resolves or reopens, in batches of one write each. */
public final class ExceptionSelection {
  /** Each request scans its lists from the start, so a lower limit multiplies that work. */
  private static final int MAX_BATCH_COUNT = 100;

  /**
   * The entries of one write, as parallel lists.
   *
   * @param resolutionDigests empty if the entries are open
   */
  public record Batch(
      String replicaSet, List<Long> csns, List<String> ids, List<String> resolutionDigests) {
    public Map<String, Object> createArguments() {
      Map<String, Object> arguments =
          new HashMap<>(Map.of("replica_set", replicaSet, "csns", csns, "ids", ids));
      if (!resolutionDigests.isEmpty()) {
        arguments.put("resolution_digests", resolutionDigests);
      }
      return arguments;
    }

    /** Returns the digest of the entries once each has {@code resolution}, or is open for null. */
    public long computeDigest(@Nullable ExceptionResolution resolution) {
      return csns.stream()
          .mapToLong(csn -> new ExceptionLocation(replicaSet, csn).computeDigest(resolution))
          .reduce(0, (left, right) -> left ^ right);
    }
  }

  private final List<Batch> batches = new ArrayList<>();
  private int selectedCount;
  private long lastBatchBytes;
  private boolean hasMore;
  private long matchDigest;
  private long selectedDigest;

  /** Adds a match, and selects it unless a retry has resolved it or the selection is full. */
  public void addException(ExceptionEntry entry) {
    ListedException exception = entry.listed();
    long digest = exception.computeDigest();
    matchDigest ^= digest;
    ExceptionResolution resolution = exception.resolution();
    if (hasMore || (resolution != null && resolution.retrySession() != null)) {
      return;
    }
    int sizeBytes = exception.record().getSizeBytes();
    boolean needsBatch =
        batches.isEmpty()
            || !batches.getLast().replicaSet().equals(exception.replicaSet())
            || batches.getLast().csns().size() == ExceptionProcedures.MAX_CSN_COUNT
            || lastBatchBytes + sizeBytes > ExceptionProcedures.MAX_READ_BYTES;
    if (needsBatch && batches.size() == MAX_BATCH_COUNT) {
      hasMore = true;
      return;
    }
    if (needsBatch) {
      batches.add(
          new Batch(
              exception.replicaSet(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
      lastBatchBytes = 0;
    }
    Batch batch = batches.getLast();
    batch.csns().add(exception.getCsn());
    batch.ids().add(entry.computeId());
    if (resolution != null) {
      batch.resolutionDigests().add(ExceptionProcedures.formatDigest(resolution));
    }
    lastBatchBytes += sizeBytes;
    selectedCount++;
    selectedDigest ^= digest;
  }

  public List<Batch> getBatches() {
    return batches;
  }

  public int getSelectedCount() {
    return selectedCount;
  }

  public boolean hasMore() {
    return hasMore;
  }

  public long getMatchDigest() {
    return matchDigest;
  }

  public long getSelectedDigest() {
    return selectedDigest;
  }

  /** Returns the digest of the matches that are not selected. */
  public long getRemainingDigest() {
    return matchDigest ^ selectedDigest;
  }
}
