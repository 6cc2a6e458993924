package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DataBlockCacheTest {
  private static final int BLOCK_COUNT = 100;

  private final MemorySegment block = MemorySegment.ofArray(new byte[1_000]);
  private final DataBlockCache cache = new DataBlockCache(BLOCK_COUNT * block.byteSize());

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @Test
  void smallLookUpsEvictABacklogsBlockOnlyOnceItsLookUpsHaveEnded() {
    long address = cache.offerBlock(block, /* keyCount= */ 1_000);
    offerBlocks(10 * BLOCK_COUNT);
    assertThat(cache.copyBlock(address, block)).isTrue();

    offerBlocks(50 * BLOCK_COUNT);
    assertThat(cache.copyBlock(address, block)).isFalse();
  }

  @Test
  void aBlockAgesBeforeItIsOverwritten() {
    long address = cache.addBlock(block);
    offerBlocks(BLOCK_COUNT / 2);
    assertThat(cache.isAging(address)).isFalse();

    offerBlocks(BLOCK_COUNT / 3);
    assertThat(cache.isAging(address)).isTrue();
    assertThat(cache.copyBlock(address, block)).isTrue();
  }

  private void offerBlocks(int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      long _ = cache.offerBlock(block, /* keyCount= */ 10);
    }
  }
}
