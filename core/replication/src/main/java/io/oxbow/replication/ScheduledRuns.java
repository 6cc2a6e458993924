package io.oxbow.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A replica set's copies of the writes with which the commit group ran scheduled calls. The sites'
 * later writes depend on those calls, so a resubmission needs them at their old positions. Each is
 * a {@code ReportedWrite} under {@code 's' csn} in the set's partition, and expires with the
 * acknowledged verdicts.
 */
public record ScheduledRuns(String replicaSet) {
  private static final byte KEY_TAG = 's';

  /**
   * Returns the records of the sets that keep {@code run}: the one whose seal the call awaited.
   * Without one, those whose seals it requested, and that of the call's site, or else the first
   * that may depend on the call. Returns none if no call ran.
   */
  public static List<ScheduledRuns> listKeepers(
      Catalog catalog, Write run, Execution execution, Verdict verdict) {
    byte[] result = verdict.detail();
    if (result == null || !(Values.toJavaMap(result).get("site") instanceof String siteName)) {
      return List.of();
    }
    String queue = ScheduledCalls.getQueue(run);
    if (!catalog.getReplicaSetMembers(queue).isEmpty()) {
      // With another set's report, the call could run before the writes that it had awaited.
      return List.of(new ScheduledRuns(queue));
    }
    Set<String> sets = new TreeSet<>(ScheduledCalls.listSealedSets(execution));
    sets.removeIf(set -> catalog.getReplicaSetMembers(set).isEmpty());
    List<String> partitions = Objects.requireNonNullElse(verdict.partitions(), List.of());
    Stream.concat(
            Stream.ofNullable(catalog.getSite(siteName)),
            catalog.getSites().stream()
                .filter(site -> !partitions.isEmpty() && verdict.showsOnly(site::canRead)))
        .findFirst()
        .ifPresent(site -> sets.add(site.replicaSet()));
    return sets.stream().map(ScheduledRuns::new).toList();
  }

  public static byte[] encodeRun(Write write, Verdict verdict) {
    return ReportedWrite.newBuilder()
        .setWrite(ByteString.copyFrom(write.getEncoded()))
        .setVerdict(VerdictCodec.encodeVerdict(verdict))
        .setOrderCsn(verdict.csn())
        .setRunVersion(verdict.csn())
        .build()
        .toByteArray();
  }

  public static ReportedWrite decodeRun(byte[] value) {
    try {
      return ReportedWrite.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("the record of a scheduled run holds no message", e);
    }
  }

  public static long decodeTime(byte[] value) {
    return Write.wrap(decodeRun(value).getWrite().toByteArray()).getAcceptTimeMillis();
  }

  public RecordKey getPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {KEY_TAG});
  }

  public RecordKey createKey(long csn) {
    ByteWriter key = new ByteWriter(1 + Long.BYTES);
    key.writeByte(KEY_TAG);
    key.writeLong(csn);
    return RecordKey.of(Catalog.getSetPartition(replicaSet), key.toByteArray());
  }
}
