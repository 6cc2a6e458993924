package io.oxbow.engine.row;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.NameIndex;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a site which writes of other replica sets its committed state includes, so that it can hide
 * its own tentative copy of one.
 *
 * <p>A <em>mark</em> is a hidden record in an ordinary partition: the last sequence of a session
 * that used the partition, rejected writes included. It thus arrives atomically with any changes,
 * by frame or snapshot. Its key is 0xff and the session key. That byte never occurs in UTF-8, so
 * clients cannot name a mark, and marks follow all of a partition's other records.
 *
 * <p>An instance says which partitions are shared under one catalog, and is immutable. Commands of
 * version 2 marked only those.
 */
public final class SessionMarks {
  private static final byte KEY_PREFIX = (byte) 0xff;
  private static final String SEVERAL_SETS = "";

  private final Catalog catalog;
  private final NameIndex<String> holdersByPartition;

  public SessionMarks(Catalog catalog) {
    this.catalog = catalog;
    Map<String, String> holders = new TreeMap<>();
    for (SiteRecord site : catalog.getSites()) {
      for (PartitionSet partitions : List.of(site.subscriptions(), site.writablePartitions())) {
        for (String partition : partitions.getNames()) {
          holders.merge(
              partition,
              site.replicaSet(),
              (first, second) -> first.equals(second) ? first : SEVERAL_SETS);
        }
      }
    }
    holdersByPartition = new NameIndex<>(holders);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /**
   * Returns whether a replica set other than {@code writingSet} holds {@code changedKey} or may
   * write it. One that only writes it may subscribe while a copy of the write is still tentative.
   */
  public boolean needsMark(RecordKey changedKey, String writingSet) {
    String holder =
        holdersByPartition.get(changedKey.getEncoded(), 0, changedKey.getPartitionLength());
    return holder != null && !holder.equals(writingSet);
  }

  /** Returns the key that follows the partition's visible records, and precedes its marks. */
  public static RecordKey createPrefix(String partition) {
    return RecordKey.of(partition, new byte[] {KEY_PREFIX});
  }

  public static RecordKey createKey(String partition, SessionKey session) {
    byte[] name = partition.getBytes(StandardCharsets.UTF_8);
    byte[] suffix = session.getEncoded();
    byte[] encoded = Arrays.copyOf(name, name.length + 2 + suffix.length);
    encoded[name.length + 1] = KEY_PREFIX;
    System.arraycopy(suffix, 0, encoded, name.length + 2, suffix.length);
    return RecordKey.wrap(encoded);
  }

  public static boolean isMark(RecordKey key) {
    int index = key.getPartitionLength() + 1;
    return index < key.getEncoded().length && key.getEncoded()[index] == KEY_PREFIX;
  }

  public static SessionKey getSession(RecordKey markKey) {
    byte[] encoded = markKey.getEncoded();
    return SessionKey.wrap(
        Arrays.copyOfRange(encoded, markKey.getPartitionLength() + 2, encoded.length));
  }

  public static byte[] encodeSequence(long sequence) {
    ByteWriter output = new ByteWriter(ByteWriter.computeVarintLength(sequence));
    output.writeVarint(sequence);
    return output.getBuffer();
  }

  public static long decodeSequence(byte[] value) {
    return new ByteReader(value).readVarint();
  }
}
