package io.oxbow.checker.history;

import com.github.luben.zstd.ZstdOutputStream;
import io.oxbow.runtime.ByteWriter;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Writes one history file: {@link #MAGIC}, a version byte, and a checksummed zstd stream of blocks.
 * A block is a 32-bit length and that many bytes of events; an empty block ends the file.
 *
 * <p>Each recording thread fills a {@link Recorder} of its own. A background thread compresses and
 * writes, so recording does not wait for the disk.
 */
public final class HistoryWriter implements AutoCloseable {
  public static final String FILE_SUFFIX = ".history";

  static final int MAGIC = 0x4f584248;
  static final int FORMAT_VERSION = 3;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int MAX_QUEUED_BLOCKS = 1_024;

  private final DataOutputStream output;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("history").daemon().factory());
  private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BLOCKS);

  /** Each block depends on the previous one, so the first failure reaches {@link #close}. */
  private CompletableFuture<Void> lastBlock = CompletableFuture.completedFuture(null);

  /** Takes ownership of {@code destination}. */
  public HistoryWriter(OutputStream destination) throws IOException {
    DataOutputStream header = new DataOutputStream(destination);
    header.writeInt(MAGIC);
    header.writeByte(FORMAT_VERSION);
    output = new DataOutputStream(new ZstdOutputStream(destination, 1).setChecksum(true));
  }

  public Recorder createRecorder() {
    return new Recorder();
  }

  /** Ends the file. Every recorder must have been flushed. */
  @Override
  public synchronized void close() throws IOException {
    try (executor;
        output) {
      lastBlock.join();
      output.writeInt(0);
    } catch (CompletionException failure) {
      throw new IOException("cannot write the history: " + failure.getCause(), failure);
    }
  }

  private synchronized void submitBlock(byte[] block) {
    queueCapacity.acquireUninterruptibly();
    lastBlock =
        lastBlock
            .thenRunAsync(() -> writeBlock(block), executor)
            .whenComplete((_, _) -> queueCapacity.release());
  }

  private void writeBlock(byte[] block) {
    try {
      output.writeInt(block.length);
      output.write(block);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Buffers the events of one thread. */
  public final class Recorder implements Consumer<HistoryEvent> {
    private final ByteWriter buffer = new ByteWriter(2 * BLOCK_BYTES);

    private Recorder() {}

    @Override
    public void accept(HistoryEvent event) {
      EventCodec.writeEvent(buffer, event);
      if (buffer.getLength() >= BLOCK_BYTES) {
        flushEvents();
      }
    }

    public void flushEvents() {
      if (buffer.getLength() > 0) {
        submitBlock(buffer.toByteArray());
        buffer.truncate(0);
      }
    }
  }
}
