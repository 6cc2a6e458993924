package io.oxbow.replication;

import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.replication.state.Effect;
import org.jspecify.annotations.Nullable;

/**
 * An entry of one replica set's list. It is decoded on demand, because a count needs no content.
 *
 * @param resolution null while the exception is open
 * @param isTentative whether a write without a verdict has resolved or reopened it
 */
public record ListedException(
    String replicaSet,
    Effect record,
    @Nullable ExceptionResolution resolution,
    boolean isTentative) {
  public long getCsn() {
    return SetRecords.getKeyNumber(record.key());
  }

  public ExceptionLocation getLocation() {
    return new ExceptionLocation(replicaSet, getCsn());
  }

  /** See {@link ExceptionLocation#computeDigest}. */
  public long computeDigest() {
    return getLocation().computeDigest(resolution);
  }

  public ExceptionRecord decodeRecord() {
    return ExceptionRecord.decode(record.getLiveValue());
  }
}
