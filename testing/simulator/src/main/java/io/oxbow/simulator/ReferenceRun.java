package io.oxbow.simulator;

import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.replication.Dependencies;
import io.oxbow.replication.Verdict;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.VirtualRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the writes that a view has not deferred, in its order, without the product's runner, views
 * or virtual records. It shares only the executor, which the history checker compares with its
 * model.
 */
final class ReferenceRun implements RecordReader {
  private final WriteExecutor executor = WriteExecutor.createForSite();
  private final CommittedPrefix prefix;
  private final NavigableMap<RecordKey, TentativeValue> overlay = new TreeMap<>();
  private final Set<Map.Entry<SessionKey, Long>> predictedRejections = new HashSet<>();

  ReferenceRun(CommittedPrefix prefix) {
    this.prefix = prefix;
  }

  Prediction runWrite(Write write) {
    Execution rejection = findDependencyRejection(write);
    Execution execution =
        rejection != null ? rejection : executor.execute(prefix.getCatalog(), write, this);
    if (execution.getOutcome() == Outcome.CONFLICT) {
      predictedRejections.add(Map.entry(write.getSessionKey(), write.getSequence()));
    }
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      overlay.put(key, new TentativeValue(key, execution.getEffectValue(index)));
    }
    return Prediction.of(execution);
  }

  /** A refused call is deferred, but its rejection is certain. */
  void recordRefusedCall(Write write) {
    predictedRejections.add(Map.entry(write.getSessionKey(), write.getSequence()));
  }

  /** Returns whether {@code write} cannot run here, or its site has lost a subscription. */
  boolean maySuspend(Write write) {
    SiteRecord site = prefix.getCatalog().getAcceptingSite(write);
    return (site != null && site.history().getLastUnsubscriptionCsn() != 0)
        || executor.execute(prefix.getCatalog(), write, this).getOutcome() == Outcome.DEFERRED;
  }

  /** Returns the keys whose tentative value or deletion differs in {@code view}. */
  List<RecordKey> listDifferences(TentativeView view) {
    List<RecordKey> keys = new ArrayList<>();
    overlay.forEach(
        (key, expected) -> {
          TentativeValue actual = view.get(key);
          if (actual == null || !Arrays.equals(actual.value(), expected.value())) {
            keys.add(key);
          }
        });
    view.scan(RecordKey.of("", ""))
        .forEachRemaining(
            actual -> {
              if (!VirtualRecords.isVirtualKey(actual.key())
                  && !overlay.containsKey(actual.key())) {
                keys.add(actual.key());
              }
            });
    return keys;
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    TentativeValue tentative = overlay.get(key);
    return tentative == null ? prefix.read(key) : tentative.value();
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    Set<RecordKey> writtenKeys = overlay.subMap(start, end).keySet();
    List<RecordKey> committedKeys = prefix.listKeys(start, end, limit + writtenKeys.size());
    return Stream.concat(writtenKeys.stream(), committedKeys.stream())
        .sorted()
        .distinct()
        .filter(key -> read(key) != null)
        .limit(limit)
        .toList();
  }

  @Override
  public boolean holdsPartition(RecordKey key) {
    return prefix.holdsPartition(key);
  }

  private @Nullable Execution findDependencyRejection(Write write) {
    for (long sequence : write.getRequires()) {
      if (isRejected(write.getSessionKey(), sequence)) {
        return Dependencies.createRejection(null, sequence);
      }
    }
    for (WriteId id : write.getRequiredIds()) {
      if (isRejected(write.getSessionKey().withSession(id.session()), id.sequence())) {
        return Dependencies.createRejection(id.session(), id.sequence());
      }
    }
    return null;
  }

  /** Reads the stored verdict, and so bypasses the prefix's index of rejections. */
  private boolean isRejected(SessionKey session, long sequence) {
    if (predictedRejections.contains(Map.entry(session, sequence))) {
      return true;
    }
    Verdict verdict = prefix.getSetReader().findVerdict(session, sequence);
    return verdict != null && verdict.outcome() == Outcome.CONFLICT;
  }
}
