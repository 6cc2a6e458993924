package io.oxbow.server.exceptions;

import io.oxbow.engine.ExceptionProcedures;
import io.oxbow.replication.ListedException;
import java.util.ArrayList;
import java.util.List;

/** Collects the exceptions that one request resolves or reopens, in batches of one write each. */
public final class ExceptionSelection {
  /** Each request scans its lists from the start, so a lower limit multiplies that work. */
  private static final int MAX_BATCH_COUNT = 100;

  /** The arguments of one write. */
  public record Batch(String replicaSet, List<Long> csns) {}

  private final List<Batch> batches = new ArrayList<>();
  private int selectedCount;
  private long lastBatchBytes;
  private boolean hasMore;

  /** Returns false once the selection is full. */
  public boolean addException(ListedException exception) {
    int sizeBytes = exception.record().getSizeBytes();
    boolean needsBatch =
        batches.isEmpty()
            || !batches.getLast().replicaSet().equals(exception.replicaSet())
            || batches.getLast().csns().size() == ExceptionProcedures.MAX_CSN_COUNT
            || lastBatchBytes + sizeBytes > ExceptionProcedures.MAX_READ_BYTES;
    if (needsBatch && batches.size() == MAX_BATCH_COUNT) {
      hasMore = true;
      return false;
    }
    if (needsBatch) {
      batches.add(new Batch(exception.replicaSet(), new ArrayList<>()));
      lastBatchBytes = 0;
    }
    batches.getLast().csns().add(exception.getCsn());
    lastBatchBytes += sizeBytes;
    selectedCount++;
    return true;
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
}
