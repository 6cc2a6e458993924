package io.oxbow.site.replica;

import io.oxbow.replication.wire.ReportChunk;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ReportScan} on the store's loop. Any one thread may call it. */
public final class ReportReader {
  private final Executor storeLoop;
  private @Nullable ReportScan scan;

  public ReportReader(Executor storeLoop, Supplier<ReportScan> scanFactory) {
    this.storeLoop = storeLoop;
    storeLoop.execute(() -> scan = scanFactory.get());
  }

  /** Calls {@code onRead} on the store's loop. The last chunk ends the scan. */
  public void readChunk(Consumer<ReportChunk> onRead) {
    storeLoop.execute(
        () -> {
          if (scan != null) {
            ReportChunk chunk = scan.readChunk();
            if (chunk.getLast()) {
              closeScan();
            }
            onRead.accept(chunk);
          }
        });
  }

  public void close() {
    storeLoop.execute(this::closeScan);
  }

  private void closeScan() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }
}
