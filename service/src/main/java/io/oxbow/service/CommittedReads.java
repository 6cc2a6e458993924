package io.oxbow.service;

import io.oxbow.engine.Catalog;

/** The reads of committed state that both roles serve. */
public final class CommittedReads {
  private CommittedReads() {}

  /** Returns whether {@code site} may read {@code partition}. The server checks roles. */
  public static boolean canRead(Catalog catalog, String site, String partition) {
    return partition.equals(Catalog.SYSTEM_PARTITION) || catalog.canRead(site, partition);
  }
}
