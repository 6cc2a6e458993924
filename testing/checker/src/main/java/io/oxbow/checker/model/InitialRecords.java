package io.oxbow.checker.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records that exist before the first write. A model keeps only those that change. */
public interface InitialRecords {
  InitialRecords NONE = (_, _) -> null;

  @Nullable Map<String, Object> findValue(String partition, String key);

  /** Returns whether a pallet that arrives from another partition has the marker of details. */
  default boolean hasDetails(String palletId) {
    return true;
  }
}
