package io.oxbow.engine.exception;

import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds exceptions by their <em>id</em>, which depends only on the write and its outcome. It is
 * thus the same for every copy of the write, on every list and after every restore.
 *
 * <p>Only the commit group holds the partition, and only for commands from version 3. A write that
 * is listed with its first verdict needs no record, since that verdict's CSN finds its entries.
 *
 * <ul>
 *   <li>{@code "listed/" id}: the entries of a write that a duplicate or a resubmission listed.
 *   <li>{@code "retried/" id}: the resolution of the retry that took effect. It outlives the entry.
 * </ul>
 */
public final class ExceptionIndex {
  private static final String PARTITION = "_exceptions";
  private static final RecordKey PARTITION_KEY = RecordKey.of(PARTITION, "");

  /**
   * The value of a {@link #createListedKey}.
   *
   * @param isMispredicted whether an entry exists because of a prediction, not only of a cause
   */
  public record Listing(Map<String, Long> csnsBySet, boolean isRejected, boolean isMispredicted) {
    /** Returns a listing without entries for null. */
    public static Listing decode(byte @Nullable [] value) {
      if (value == null) {
        return new Listing(Map.of(), false, false);
      }
      ValueNode fields = ValueNode.decode("listing", value);
      Map<String, Long> csnsBySet = new TreeMap<>();
      fields
          .getField("csns")
          .getFields()
          .forEach((replicaSet, csn) -> csnsBySet.put(replicaSet, csn.getLong(1, Long.MAX_VALUE)));
      return new Listing(
          csnsBySet,
          fields.getField("is_rejected").getBoolean(),
          fields.getField("is_mispredicted").getBoolean());
    }

    public byte[] encode() {
      return Values.fromJava(
          Map.of("csns", csnsBySet, "is_rejected", isRejected, "is_mispredicted", isMispredicted));
    }

    List<ExceptionLocation> listLocations() {
      return csnsBySet.entrySet().stream()
          .map(entry -> new ExceptionLocation(entry.getKey(), entry.getValue()))
          .toList();
    }
  }

  private ExceptionIndex() {}

  public static String computeId(Write write, Outcome outcome) {
    ByteWriter identity = new ByteWriter(128);
    identity.writeBytes(write.getSessionKey().getEncoded());
    identity.writeLong(write.getSequence());
    identity.writeLong(write.getContentHash());
    identity.writeByte(outcome.getCode());
    return UUID.nameUUIDFromBytes(identity.toByteArray()).toString().replace("-", "");
  }

  public static boolean isIndexKey(RecordKey key) {
    return key.hasSamePartition(PARTITION_KEY);
  }

  public static RecordKey createListedKey(String id) {
    return RecordKey.of(PARTITION, "listed/" + id);
  }

  public static RecordKey createRetriedKey(String id) {
    return RecordKey.of(PARTITION, "retried/" + id);
  }

  public static boolean isHeldBy(RecordReader reader) {
    return reader.holdsPartition(PARTITION_KEY);
  }

  /**
   * Returns where a resubmission has listed the entry that was at {@code named}, or else {@code
   * named}.
   *
   * @param id null if the caller gave only the CSN
   */
  public static ExceptionLocation findLocation(
      RecordReader reader, ExceptionLocation named, @Nullable String id) {
    if (!isHeldBy(reader) || reader.read(named.createExceptionKey()) != null) {
      return named;
    }
    String knownId = id == null ? findFormerId(reader, named) : id;
    if (knownId == null) {
      return named;
    }
    Listing listing = readListing(reader, knownId);
    // A rejected write is on the list of whichever of its copies was resubmitted first.
    boolean hasMoved = listing.isRejected() && !listing.csnsBySet().containsKey(named.replicaSet());
    return listing.listLocations().stream()
        .filter(location -> hasMoved || location.replicaSet().equals(named.replicaSet()))
        .filter(
            location ->
                Histories.getGeneration(location.csn()) > Histories.getGeneration(named.csn()))
        .findFirst()
        .orElse(named);
  }

  static Listing readListing(RecordReader reader, String id) {
    return Listing.decode(reader.read(createListedKey(id)));
  }

  private static @Nullable String findFormerId(RecordReader reader, ExceptionLocation location) {
    byte[] id = reader.read(location.createFormerCsnKey());
    return id == null ? null : ValueNode.decode("id", id).getString();
  }
}
