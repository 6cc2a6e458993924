package io.oxbow.witness;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Environment;
import io.oxbow.witness.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** A commit group of one process, whose entries are derived from their positions. */
final class TestLeader implements EntrySource, WitnessShipper.Host {
  final WitnessShipper shipper;
  final List<Long> unknownIndexes = new ArrayList<>();
  long baseIndex;
  long commitIndex;
  long backupIndex;
  long term = 1;
  boolean isFounding;
  int fencingGeneration;

  private final Environment environment;
  private final Lineage lineage;

  TestLeader(Environment environment, Lineage lineage, long baseIndex) {
    this.environment = environment;
    this.lineage = lineage;
    this.baseIndex = baseIndex;
    this.commitIndex = baseIndex;
    this.shipper = new WitnessShipper(environment, environment.getMainLoop(), lineage, this, this);
  }

  static byte[] createCommand(int generation, long index) {
    return ByteString.copyFromUtf8("%d/%-100d".formatted(generation, index)).toByteArray();
  }

  void commitThrough(long index) {
    commitIndex = index;
    onChange();
  }

  WitnessProgress getProgress(int witnessIndex) {
    return shipper.listProgress().get(witnessIndex);
  }

  @Override
  public long getBaseIndex() {
    return baseIndex;
  }

  @Override
  public long getCommitIndex() {
    return commitIndex;
  }

  @Override
  public long getLastIndex() {
    return commitIndex;
  }

  @Override
  public List<Entry> readEntries(long firstIndex, long maxIndex) {
    if (firstIndex <= baseIndex) {
      throw new AssertionError("entry " + firstIndex + " precedes the log");
    }
    int generation = lineage.getLast().generation();
    return LongStream.rangeClosed(firstIndex, Math.min(maxIndex, firstIndex + 4))
        .mapToObj(index -> ByteString.copyFrom(createCommand(generation, index)))
        .map(command -> Entry.newBuilder().setTerm(term).setCommand(command).build())
        .toList();
  }

  @Override
  public List<String> listWitnesses() {
    return TestWitnesses.NAMES;
  }

  @Override
  public boolean isFounding() {
    return isFounding;
  }

  @Override
  public long getOldestBackupIndex() {
    return backupIndex;
  }

  @Override
  public long getExecutedCsn() {
    return commitIndex;
  }

  @Override
  public void onChange() {
    environment.getMainLoop().execute(() -> shipper.advance());
  }

  @Override
  public void onFenced(int generation) {
    fencingGeneration = generation;
  }

  @Override
  public void onUnknownEntry(String witness, long index) {
    unknownIndexes.add(index);
  }
}
