package io.oxbow.api;

import java.util.List;

/** The partitions that the caller may read, sorted by name. */
public record PartitionsReply(List<Partition> partitions) {
  /** One partition. */
  public record Partition(String name) {}
}
