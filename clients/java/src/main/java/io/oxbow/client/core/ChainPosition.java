package io.oxbow.client.core;

import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write's position in its chain, the run of writes that the store keeps in order.
 *
 * @param chain the chain's first sequence
 * @param previous the nearest earlier write of the chain that was not skipped, if there is one
 * @param skip the refused writes between that one and this one
 */
public record ChainPosition(
    long chain, @Nullable WriteReference previous, List<WriteReference> skip) {
  public static ChainPosition startChain(long sequence) {
    return new ChainPosition(sequence, null, List.of());
  }

  /** Returns the link that passes over {@code skipped}, if that is the previous write. */
  public ChainPosition skipWrite(StoredWrite skipped) {
    if (previous == null || previous.sequence() != skipped.sequence()) {
      return this;
    }
    List<WriteReference> all = new ArrayList<>(skipped.link().skip());
    all.add(previous);
    all.addAll(skip);
    int start = Math.max(0, all.size() - Protocol.MAX_WRITE_REFERENCES);
    return new ChainPosition(chain, skipped.link().previous(), all.subList(start, all.size()));
  }
}
