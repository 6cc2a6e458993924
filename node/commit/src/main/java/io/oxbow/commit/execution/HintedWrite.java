package io.oxbow.commit.execution;

import io.oxbow.engine.Outcome;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteFeature;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write whose result a hint names. Its own bytes are parsed only if they are needed. */
final class HintedWrite extends CommandWrite {
  /** What is common to many writes of a block. {@code flags} are those of {@link HintFormat}. */
  record Shape(Outcome outcome, int flags, @Nullable List<String> partitions) {
    boolean hasFlag(int flag) {
      return (flags & flag) != 0;
    }
  }

  final HintedBlock block;
  final int component;
  final Shape shape;
  final byte @Nullable [] detail;

  /** The range of {@link HintedBlock#getEffectKey} that the write changes. */
  int firstEffectIndex;

  int endEffectIndex;

  /** Set when a pass installs the write. */
  long csn;

  private int offset;
  private int length;
  private @Nullable PendingWrite pending;

  HintedWrite(
      HintedBlock block,
      int component,
      SessionProgress session,
      long sequence,
      long acknowledgedSequence,
      long contentHash,
      long[] requires,
      Shape shape,
      byte @Nullable [] detail) {
    super(session, sequence, acknowledgedSequence, contentHash, requires);
    this.block = block;
    this.component = component;
    this.shape = shape;
    this.detail = detail;
    session.expectedVerdictBytes += Verdict.estimateBytes(detail);
  }

  /** Skips the write's bytes in {@code entry}, a reader of the block's payload. */
  void locateBytes(ByteReader entry) {
    length = entry.readLength();
    offset = entry.skip(length);
  }

  @Override
  Write getWrite() {
    return Write.wrap(block.payload, offset, length);
  }

  @Override
  PendingWrite toPending() {
    if (pending == null) {
      pending = new PendingWrite(getWrite(), session);
    }
    return pending;
  }

  /** Like {@link ResultChange#compare}, but it parses only a mispredicted write. */
  @Nullable ResultChange findChange() {
    if (shape.hasFlag(HintFormat.WRITE_IS_MISPREDICTED)) {
      return ResultChange.compare(getWrite(), shape.outcome(), detail);
    }
    return WriteFeature.RESULT_CHANGES.isEnabledIn(block.payload[offset])
        ? ResultChange.NONE
        : null;
  }

  /** Returns the form in which the final pass decided the write, if it did. */
  CommandWrite getDecidedForm() {
    return verdict != null || pending == null ? this : pending;
  }

  void clearVerdicts() {
    verdict = null;
    if (pending != null) {
      pending.verdict = null;
    }
  }
}
