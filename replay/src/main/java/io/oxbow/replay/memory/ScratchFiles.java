package io.oxbow.replay.memory;

import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * The numbered files of a {@link PageCache}, each created by its first write. One thread owns it.
 */
final class ScratchFiles implements AutoCloseable {
  private final Disk disk;
  private final Executor releaser;
  private final Map<Integer, DiskFile> filesByIndex = new TreeMap<>();
  private final BitSet fileIndexes = new BitSet();
  private final byte[] pageBytes = new byte[PageCache.PAGE_BYTES];

  ScratchFiles(Disk disk, Executor releaser) {
    this.releaser = releaser;
    this.disk = disk;
  }

  int getFileCount() {
    return filesByIndex.size();
  }

  BitSet copyFileIndexes() {
    return (BitSet) fileIndexes.clone();
  }

  void read(int fileIndex, long position, long framePointer) {
    DiskFile file = Objects.requireNonNull(filesByIndex.get(fileIndex));
    file.read(position, pageBytes, 0, pageBytes.length);
    NativeMemory.putBytes(framePointer, pageBytes, 0, pageBytes.length);
  }

  void write(int fileIndex, long position, long framePointer) {
    NativeMemory.getBytes(framePointer, pageBytes, 0, pageBytes.length);
    filesByIndex
        .computeIfAbsent(fileIndex, _ -> disk.createScratchFile())
        .write(position, pageBytes);
    fileIndexes.set(fileIndex);
  }

  void deleteFile(int fileIndex) {
    releaser.execute(Objects.requireNonNull(filesByIndex.remove(fileIndex))::close);
    fileIndexes.clear(fileIndex);
  }

  @Override
  public void close() {
    filesByIndex.values().forEach(DiskFile::close);
    filesByIndex.clear();
    fileIndexes.clear();
  }
}
