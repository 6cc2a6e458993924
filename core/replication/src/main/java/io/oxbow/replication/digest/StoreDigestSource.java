package io.oxbow.replication.digest;

import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The state of a site node, whose {@code store} is read on {@code storeLoop}. */
public record StoreDigestSource(Executor storeLoop, CommittedStore store) implements DigestSource {
  @Override
  public void readState(Consumer<StateView> reader) {
    storeLoop.execute(
        () -> {
          try (StateView view = store.openView()) {
            reader.accept(view);
          }
        });
  }

  @Override
  public long estimateRecordCount() {
    return store.estimateRecordCount();
  }
}
