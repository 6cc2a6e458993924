package io.oxbow.client.core;

import java.util.List;

/**
 * One atomic change of a local copy. Immutable.
 *
 * @param entries each replaces both layers of its key
 */
public record CopyRecord(Checkpoint checkpoint, List<CopyEntry> entries) {
  /**
   * The last time that the copy equalled a node's views.
   *
   * @param principal whose token that node accepted. Nobody else may read the copy
   * @param timeMillis the device's wall clock when it requested that page
   */
  public record Checkpoint(String principal, String cursor, long csn, long timeMillis) {}
}
