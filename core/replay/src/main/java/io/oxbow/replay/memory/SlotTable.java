package io.oxbow.replay.memory;

import java.util.Arrays;
import java.util.BitSet;

/** Where in the {@link PageFiles} one version of each page is stored, with its checksum. */
final class SlotTable {
  private final BitSet pages = new BitSet();
  private final BitSet slots = new BitSet();
  private int[] slotByPage = new int[0];
  private int[] checksumByPage = new int[0];

  SlotTable copyTable() {
    SlotTable copy = new SlotTable();
    copy.pages.or(pages);
    copy.slots.or(slots);
    copy.slotByPage = slotByPage.clone();
    copy.checksumByPage = checksumByPage.clone();
    return copy;
  }

  /** Returns the stored pages. The caller must not modify the set. */
  BitSet getPages() {
    return pages;
  }

  /** Returns the occupied slots. The caller must not modify the set. */
  BitSet getSlots() {
    return slots;
  }

  int getSlot(int page) {
    return slotByPage[page];
  }

  int getChecksum(int page) {
    return checksumByPage[page];
  }

  /** Adds a page that the table lacks. */
  void putPage(int page, int slot, int checksum) {
    if (page >= slotByPage.length) {
      slotByPage = Arrays.copyOf(slotByPage, 2 * page + 1);
      checksumByPage = Arrays.copyOf(checksumByPage, slotByPage.length);
    }
    pages.set(page);
    slots.set(slot);
    slotByPage[page] = slot;
    checksumByPage[page] = checksum;
  }

  void removePage(int page) {
    pages.clear(page);
    slots.clear(slotByPage[page]);
  }

  void transferState(Archive archive) {
    archive.transferBits(pages);
    archive.transferBits(slots);
    slotByPage = archive.transferInts(slotByPage);
    checksumByPage = archive.transferInts(checksumByPage);
  }
}
