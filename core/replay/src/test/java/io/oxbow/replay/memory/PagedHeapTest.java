package io.oxbow.replay.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedHeapTest {
  private static final int MEBIBYTE = 1 << 20;

  @TempDir Path directory;

  private record StoredBlob(int address, long seed, int length) {
    static StoredBlob store(Blobs blobs, long seed, int length) {
      return new StoredBlob(blobs.store(createContent(seed, length)), seed, length);
    }

    void checkAndFree(Blobs blobs) {
      byte[] content = createContent(seed, length);
      assertThat(Arrays.mismatch(blobs.load(address), content)).isEqualTo(-1);
      assertThat(blobs.matches(address, content)).isTrue();
      if (length > 0) {
        content[Math.floorMod(seed * 31 / 7, length)]++;
        assertThat(blobs.matches(address, content)).isFalse();
      }
      blobs.free(address);
    }

    private static byte[] createContent(long seed, int length) {
      byte[] content = new byte[length];
      new SplittableRandom(seed).nextBytes(content);
      return content;
    }
  }

  @Test
  void storesBlobsOfEveryLengthThroughASingleFrame() {
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, new PageCacheLimits(4096, 4096))) {
      PagedHeap heap = new PagedHeap(pages);
      Blobs blobs = new Blobs(heap);
      List<StoredBlob> stored = new ArrayList<>();
      for (int length = 0; length < 33_000; length += length % 16_340 < 70 ? 1 : 137) {
        stored.add(StoredBlob.store(blobs, length, length));
      }
      stored.forEach(blob -> blob.checkAndFree(blobs));
      assertThat(heap.getObjectCount()).isZero();
    }
  }

  @Test
  void returnsMemoryAndFilesWhileOldAndNewObjectsStayLive() {
    SplittableRandom random = new SplittableRandom(1);
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, new PageCacheLimits(4 * MEBIBYTE, 5 * MEBIBYTE))) {
      Blobs blobs = new Blobs(new PagedHeap(pages));
      Queue<StoredBlob> queue = new ArrayDeque<>();
      List<StoredBlob> longLived = new ArrayList<>();
      for (int index = 0; pages.getAllocatedBytes() < 48 * MEBIBYTE; index++) {
        (index % 1000 == 0 ? longLived : queue)
            .add(StoredBlob.store(blobs, index, random.nextInt(2000)));
      }
      assertThat(pages.getMemoryBytes()).isEqualTo(5 * MEBIBYTE);
      assertThat(pages.getScratchBytes()).isGreaterThan(40 * MEBIBYTE);

      for (int index = 0; queue.size() > 100; index++) {
        queue.remove().checkAndFree(blobs);
        if (index % 2 == 0) {
          queue.add(StoredBlob.store(blobs, -index, random.nextInt(2000)));
        }
        pages.reclaimSpace();
      }
      while (pages.reclaimSpace()) {
        assertThat(pages.getMemoryBytes()).isLessThanOrEqualTo(5 * MEBIBYTE);
      }
      assertThat(pages.getScratchBytes()).isZero();
      assertThat(pages.getMemoryBytes()).isLessThanOrEqualTo(4 * MEBIBYTE);
      queue.forEach(blob -> blob.checkAndFree(blobs));
      longLived.forEach(blob -> blob.checkAndFree(blobs));
    }
  }
}
