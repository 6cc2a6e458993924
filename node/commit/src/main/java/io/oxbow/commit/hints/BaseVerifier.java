package io.oxbow.commit.hints;

import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.replication.wire.Hint;
import java.util.function.Consumer;

/**
 * Compares the records that another member has read with this member's own, and derives that
 * member's hints again. No method blocks. A callback runs on any thread, or never if this member is
 * overloaded or in another history.
 */
public interface BaseVerifier {
  void verifyHint(Hint hint, Consumer<HintConfirmation> onVerified);

  /** {@code onVerified} gets the records of {@code batch} that this member holds too. */
  void verifyValues(ValueBatch batch, String supplierName, Consumer<ValueBatch> onVerified);
}
