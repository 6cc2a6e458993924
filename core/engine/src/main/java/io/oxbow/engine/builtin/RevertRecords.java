package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteId;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commit group's records of one revert, in a partition that no site holds. They are keyed by
 * the original's CSN, so a write is reverted once, whoever asks and however often.
 *
 * @param part counts from 0, for an import whose revert takes several writes
 */
public record RevertRecords(long csn, long part) {
  static final String PARTITION = "_reverts";

  private static final HexFormat HEX = HexFormat.of();

  public boolean isDone(RecordReader reader) {
    return reader.read(createDoneKey()) != null;
  }

  /** Returns the round that each replica set's seal must reach, or null before an announcement. */
  public @Nullable Map<String, Long> readAwaitedRounds(RecordReader reader) {
    ValueNode announcement = readAnnouncement(reader);
    if (announcement == null) {
      return null;
    }
    Map<String, Long> rounds = new TreeMap<>();
    announcement
        .getField("rounds")
        .getFields()
        .forEach((replicaSet, round) -> rounds.put(replicaSet, round.getLong(0, Long.MAX_VALUE)));
    return rounds;
  }

  /** Returns whether the writes that {@code replicaSet} had accepted before have committed. */
  public static boolean isSealed(
      Catalog catalog, RecordReader reader, String replicaSet, long round) {
    return catalog.isReplicaSetRetired(replicaSet)
        || Seal.readFrom(reader, replicaSet).round() >= round;
  }

  /** Returns {@code {rounds, marks}}, or null before an announcement. */
  @Nullable ValueNode readAnnouncement(RecordReader reader) {
    byte[] value = reader.read(createAnnouncementKey());
    return value == null ? null : ValueNode.decode("announcement", value);
  }

  RecordKey createDoneKey() {
    return RecordKey.of(PARTITION, "done/" + HEX.toHexDigits(csn) + "." + part);
  }

  RecordKey createAnnouncementKey() {
    return RecordKey.of(PARTITION, "announced/" + HEX.toHexDigits(csn) + "." + part);
  }

  /** The ids that the revert's rules generate derive from the original's CSN. */
  WriteId getWriteId() {
    return new WriteId("revert." + HEX.toHexDigits(csn), part + 1);
  }

  /**
   * Returns the key of the digest that the rules gave the record when a revert restored the value
   * with {@code digest}. The revert of the write before expects that value, and accepts either.
   */
  static RecordKey createAliasKey(RecordKey key, String digest) {
    return RecordKey.of(
        PARTITION, "alias/" + HEX.toHexDigits(key.computeStableHash()) + "." + digest);
  }

  /** Returns an empty text for an absent record. */
  public static String computeDigest(byte @Nullable [] value) {
    return value == null ? "" : PutRecords.computeDigest(value);
  }

  static byte[] encodeDigest(byte @Nullable [] value) {
    return Values.fromJava(computeDigest(value));
  }
}
