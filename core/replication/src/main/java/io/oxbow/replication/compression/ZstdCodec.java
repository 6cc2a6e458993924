package io.oxbow.replication.compression;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.oxbow.runtime.MalformedDataException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Compresses with reused zstd contexts, since creating one costs more than a live block does. They
 * belong to a pool and not to threads: their native memory would outlive a worker that ends when it
 * is idle. Thread-safe.
 */
public final class ZstdCodec {
  /** Below this size, Huffman tables save under a tenth, and take most of the time at both ends. */
  private static final int MAX_SMALL_INPUT_BYTES = 2 << 10;

  /** A negative level leaves the literals uncompressed. */
  private static final ZstdCodec SMALL_INPUT_CODEC = new ZstdCodec(/* level= */ -1);

  private final int level;
  private final Deque<ZstdCompressCtx> compressors = new ConcurrentLinkedDeque<>();
  private final Deque<ZstdDecompressCtx> decompressors = new ConcurrentLinkedDeque<>();

  public ZstdCodec(int level) {
    this.level = level;
  }

  /** Throws {@link LinkageError} if the native library cannot be loaded. */
  public static void loadLibrary() {
    Native.load();
  }

  /** Returns the codec for a message of {@code inputBytes}: this one, or a faster one if small. */
  public ZstdCodec selectCodec(int inputBytes) {
    return inputBytes <= MAX_SMALL_INPUT_BYTES ? SMALL_INPUT_CODEC : this;
  }

  /** Writes at most {@code maxBytes} at {@code outputOffset}, and returns their number. */
  public int compressBytes(
      byte[] input, int inputBytes, byte[] output, int outputOffset, int maxBytes) {
    return applyContext(
        compressors,
        () -> new ZstdCompressCtx().setLevel(level),
        context -> context.compressByteArray(output, outputOffset, maxBytes, input, 0, inputBytes));
  }

  /** Returns the number of bytes written. Throws {@code ZstdException} for invalid input. */
  public int decompressBytes(byte[] input, int inputOffset, int inputBytes, byte[] output) {
    return applyContext(
        decompressors,
        ZstdDecompressCtx::new,
        context ->
            context.decompressByteArray(output, 0, output.length, input, inputOffset, inputBytes));
  }

  /**
   * Decompresses a range of {@code input}.
   *
   * @throws MalformedDataException unless it gives {@code expectedBytes}
   */
  public byte[] decompressExactly(byte[] input, int start, int end, int expectedBytes) {
    byte[] output = new byte[expectedBytes];
    int actualBytes;
    try {
      actualBytes = decompressBytes(input, start, end - start, output);
    } catch (ZstdException e) {
      throw new MalformedDataException("payload does not decompress: " + e.getMessage(), e);
    }
    if (actualBytes != expectedBytes) {
      throw new MalformedDataException(
          "payload decompresses to " + actualBytes + " bytes, expected " + expectedBytes);
    }
    return output;
  }

  int countIdleContexts() {
    return compressors.size() + decompressors.size();
  }

  private static <C> int applyContext(Deque<C> pool, Supplier<C> factory, ToIntFunction<C> action) {
    C idle = pool.pollFirst();
    C context = idle == null ? factory.get() : idle;
    try {
      return action.applyAsInt(context);
    } finally {
      pool.addFirst(context);
    }
  }
}
