package io.oxbow.commit.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records that a recovery of release 0.6.0 or earlier wrote for one generation, in a partition
 * that only commit nodes hold. Each key starts with the generation, and each value is a message of
 * {@code recovery.proto}.
 *
 * <ul>
 *   <li>{@code 'c' csn}: the {@code CsnRanges} of the lost history that one step recovered.
 *   <li>{@code 'e' replicaSet 0x00 session}: the highest {@code SessionEnd} that the set reported.
 *   <li>{@code 'g' session 0x00 sequence generation}: the CSN, as a varint, of a staged write's
 *       verdict in a generation above 0, or that to which it was postponed.
 *   <li>{@code 'k' generation key}: the earliest {@code CatalogChange} that a node reported for
 *       that key.
 *   <li>{@code 'l' session 0x00 sequence}: a {@code ListedWrite}.
 *   <li>{@code 'n' node}: a {@code NodeReport}.
 *   <li>{@code 'p' session 0x00 sequence csn}: the byte 1 and the {@code rejection} of a {@code
 *       RecoveryNote}, if the write ran at that CSN.
 *   <li>{@code 's' session 0x00 sequence}: the {@code StagedPosition} of a staged write.
 *   <li>{@code 't'}: the {@code RecoveryTotals}.
 *   <li>{@code 'u'}: a marker, if the restore undoes writes.
 *   <li>{@code 'w' order stamp replicaSet}: a staged {@code ReportedWrite}. The store thus sorts
 *       all reports into the old order, and merges the nodes' copies of an entry.
 * </ul>
 */
public record LegacyRecoveryRecords(int generation) {
  public static final String PARTITION = "_recovery";

  /** Decodes a stored message. An absent record gives the message without fields. */
  public static <T> T decodeValue(Parser<T> parser, byte @Nullable [] value) {
    try {
      return parser.parseFrom(value == null ? new byte[0] : value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a record of " + PARTITION + " holds no message", e);
    }
  }

  /**
   * Returns the CSN by which {@code write} is staged: {@code Long.MAX_VALUE} if it is tentative.
   */
  public static long getSortCsn(ReportedWrite write) {
    return write.hasOrderCsn() ? write.getOrderCsn() : Long.MAX_VALUE;
  }

  /** Returns the record of the report that ends with {@code lastChunk}. */
  public static NodeReport createNodeReport(StagedChunk lastChunk) {
    return NodeReport.newBuilder()
        .setOfferedCsn(lastChunk.getOfferedCsn())
        .setIncomplete(lastChunk.getChunk().getIncomplete())
        .setHasTentativeWrites(lastChunk.getChunk().getHasTentativeWrites())
        .setDependsOnOtherSets(lastChunk.getChunk().getDependsOnOtherSets())
        .setRetired(lastChunk.getChunk().getRetired())
        .build();
  }

  public RecordKey getTotalsKey() {
    return createKey('t', _ -> {});
  }

  public RecordKey createCatalogChangeKey(int changeGeneration, String catalogKey) {
    return createKey(
        'k',
        key -> {
          key.writeByte(changeGeneration);
          key.writeRaw(catalogKey.getBytes(StandardCharsets.UTF_8));
        });
  }

  /** Without {@code session}, returns the prefix of the set's keys. */
  public RecordKey createSessionEndKey(String replicaSet, ByteString session) {
    return createKey(
        'e',
        key -> {
          key.writeRaw(replicaSet.getBytes(StandardCharsets.UTF_8));
          key.writeByte(0);
          key.writeRaw(session.toByteArray());
        });
  }

  public RecordKey createRangesKey(long csn) {
    return createKey('c', key -> key.writeLong(csn));
  }

  public RecordKey createNodeKey(String nodeName) {
    return createKey('n', key -> key.writeRaw(nodeName.getBytes(StandardCharsets.UTF_8)));
  }

  public RecordKey createListedKey(SessionKey session, long sequence) {
    return createKey('l', key -> writeWriteId(key, session, sequence));
  }

  public RecordKey createPositionKey(SessionKey session, long sequence, long csn) {
    return createKey(
        'p',
        key -> {
          writeWriteId(key, session, sequence);
          key.writeLong(csn);
        });
  }

  public RecordKey createOrderKey(SessionKey session, long sequence, int verdictGeneration) {
    return createKey(
        'g',
        key -> {
          writeWriteId(key, session, sequence);
          key.writeByte(verdictGeneration);
        });
  }

  /** Tentative writes sort last, in tentative order, so a copy with a verdict runs first. */
  public RecordKey createStagedKey(ReportedWrite write) {
    return createKey(
        'w',
        key -> {
          if (!write.getPredecessorSortKey().isEmpty()) {
            // No replica set's name starts with 0xff, and a predecessor has a lower sequence.
            key.writeRaw(write.getPredecessorSortKey().toByteArray());
            key.writeByte(0xff);
            key.writeLong(Write.wrap(write.getWrite().toByteArray()).getSequence());
          }
          writeSortKey(key, write);
          key.writeRaw(write.getReplicaSetBytes().toByteArray());
        });
  }

  public RecordKey createStagedPositionKey(SessionKey session, long sequence) {
    return createKey('s', key -> writeWriteId(key, session, sequence));
  }

  /** Returns the {@code predecessor_sort_key} that stages a successor behind {@code write}. */
  public static ByteString createSortKey(ReportedWrite write) {
    if (!write.getPredecessorSortKey().isEmpty()) {
      return write.getPredecessorSortKey();
    }
    ByteWriter key = new ByteWriter(5 * Long.BYTES);
    writeSortKey(key, write);
    return ByteString.copyFrom(key.toByteArray());
  }

  private static void writeSortKey(ByteWriter key, ReportedWrite write) {
    key.writeLong(getSortCsn(write));
    key.writeLong(computeRank(write));
    key.writeLong(write.getTimestamp());
    key.writeLong(write.getOriginId());
    key.writeLong(write.getEntryIndex());
  }

  /** Orders the writes of one sort CSN, as an unsigned number. Postponed ones keep their order. */
  private static long computeRank(ReportedWrite write) {
    boolean isDuplicate = write.getLaterCopy() || LegacyReportCodec.followsAnotherCopy(write);
    if (write.getPostponed() && write.hasReportedOrderCsn()) {
      return write.getReportedOrderCsn() == 0
          ? 0
          : (1L << 62) + 2 * write.getReportedOrderCsn() + (isDuplicate ? 1 : 0);
    }
    if (write.getVerdict().isEmpty() || write.getPostponed()) {
      return isDuplicate ? -1 : Long.MAX_VALUE;
    }
    return write.getRunVersion();
  }

  private static void writeWriteId(ByteWriter key, SessionKey session, long sequence) {
    key.writeRaw(session.getEncoded());
    key.writeByte(0);
    key.writeLong(sequence);
  }

  private RecordKey createKey(char kind, Consumer<ByteWriter> suffixWriter) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(generation);
    key.writeByte(kind);
    suffixWriter.accept(key);
    return RecordKey.of(PARTITION, key.toByteArray());
  }
}
