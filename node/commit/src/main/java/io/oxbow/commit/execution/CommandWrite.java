package io.oxbow.commit.execution;

import io.oxbow.engine.Write;
import io.oxbow.replication.Verdict;
import org.jspecify.annotations.Nullable;

/** What a write's session and verdict need of it, whether it is executed or taken from a hint. */
abstract sealed class CommandWrite permits PendingWrite, HintedWrite {
  final SessionProgress session;
  final long sequence;
  final long acknowledgedSequence;
  final long contentHash;
  final long[] requires;

  /** Set if the final pass decided the write in this form. */
  @Nullable Verdict verdict;

  CommandWrite(
      SessionProgress session,
      long sequence,
      long acknowledgedSequence,
      long contentHash,
      long[] requires) {
    this.session = session;
    this.sequence = sequence;
    this.acknowledgedSequence = acknowledgedSequence;
    this.contentHash = contentHash;
    this.requires = requires;
  }

  abstract Write getWrite();

  /** Returns the write in the form that can be executed. */
  abstract PendingWrite toPending();
}
