package io.oxbow.commit.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SessionKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of one generation's recovery from the sites, in a partition that only commit nodes
 * hold. Each key starts with the generation, and each value is a message of {@code recovery.proto}.
 *
 * <ul>
 *   <li>{@code 'c' csn}: the {@code CsnRanges} of the lost history that one step recovered.
 *   <li>{@code 'l' session 0x00 sequence}: a {@code ListedWrite}.
 *   <li>{@code 'n' node}: a {@code NodeReport}.
 *   <li>{@code 't'}: the {@code RecoveryTotals}.
 *   <li>{@code 'w' order stamp replicaSet}: a staged {@code ReportedWrite}. The store thus sorts
 *       all reports into the old order, and merges the nodes' copies of an entry.
 * </ul>
 */
public record RecoveryRecords(int generation) {
  public static final String PARTITION = "_recovery";

  /** Decodes a stored message. An absent record gives the message without fields. */
  public static <T> T decodeValue(Parser<T> parser, byte @Nullable [] value) {
    try {
      return parser.parseFrom(value == null ? new byte[0] : value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a record of " + PARTITION + " holds no message", e);
    }
  }

  public RecordKey getRangesPrefix() {
    return createKey('c', _ -> {});
  }

  public RecordKey getListedPrefix() {
    return createKey('l', _ -> {});
  }

  public RecordKey getStagedPrefix() {
    return createKey('w', _ -> {});
  }

  public RecordKey getTotalsKey() {
    return createKey('t', _ -> {});
  }

  public RecordKey createRangesKey(long csn) {
    return createKey('c', key -> key.writeLong(csn));
  }

  public RecordKey createNodeKey(String nodeName) {
    return createKey('n', key -> key.writeRaw(nodeName.getBytes(StandardCharsets.UTF_8)));
  }

  public RecordKey createListedKey(SessionKey session, long sequence) {
    return createKey(
        'l',
        key -> {
          key.writeRaw(session.getEncoded());
          key.writeByte(0);
          key.writeLong(sequence);
        });
  }

  /** Tentative writes sort last, in tentative order, so a copy with a verdict runs first. */
  public RecordKey createStagedKey(ReportedWrite write) {
    return createKey(
        'w',
        key -> {
          key.writeLong(write.hasOrderCsn() ? write.getOrderCsn() : Long.MAX_VALUE);
          key.writeLong(write.getVerdict().isEmpty() ? Long.MAX_VALUE : write.getRunVersion());
          key.writeLong(write.getTimestamp());
          key.writeLong(write.getOriginId());
          key.writeLong(write.getEntryIndex());
          key.writeRaw(write.getReplicaSetBytes().toByteArray());
        });
  }

  public RecoveryTotals readTotals(StateView view) {
    return decodeValue(RecoveryTotals.parser(), view.readValue(getTotalsKey()));
  }

  /** Returns the record of each node that has reported, by the node's name. */
  public Map<String, Effect> readNodeRecords(StateView view) {
    RecordKey prefix = createNodeKey("");
    int nameOffset = prefix.getEncoded().length;
    Map<String, Effect> records = new TreeMap<>();
    for (Effect record : view.scan(prefix, null, Integer.MAX_VALUE)) {
      byte[] key = record.key().getEncoded();
      records.put(
          new String(key, nameOffset, key.length - nameOffset, StandardCharsets.UTF_8), record);
    }
    return records;
  }

  private RecordKey createKey(char kind, Consumer<ByteWriter> suffixWriter) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(generation);
    key.writeByte(kind);
    suffixWriter.accept(key);
    return RecordKey.of(PARTITION, key.toByteArray());
  }
}
