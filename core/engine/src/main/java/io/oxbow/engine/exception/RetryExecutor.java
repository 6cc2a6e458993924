package io.oxbow.engine.exception;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Write;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs an {@link ExceptionRetry}: checks that its exception is open, and resolves it. */
public final class RetryExecutor {
  private static final String RESULT_HASH_FIELD = "result_hash";
  private static final String REDUNDANT_FIELD = "redundant";

  private RetryExecutor() {}

  /**
   * Returns whether {@code write} is a retry that was rejected with {@code reason} because another
   * had taken effect, with any result that this one's supervisor was told.
   */
  public static boolean isRedundant(Write write, byte[] reason) {
    return write.getRetry() != null
        && ExceptionRetry.NOT_OPEN.equals(Values.toJavaMap(reason).get("code"))
        && Values.toJavaMap(reason).get("details") instanceof Map<?, ?> details
        && Boolean.TRUE.equals(details.get(REDUNDANT_FIELD));
  }

  /**
   * Returns the reader with which a resubmission runs {@code write}, which had committed. If that
   * is a retry or its check, it found the exception open and unlocked. What made it so may be lost:
   * a reopening at headquarters, or the commit group's removal of a lock. Another retry still
   * counts.
   */
  public static RecordReader createResubmissionReader(Write write, RecordReader reader) {
    if (write.getRetry() == null
        && !write.getProcedure().equals(ExceptionRetry.CHECK_OPEN_PROCEDURE)) {
      return reader;
    }
    return new RecordReader() {
      @Override
      public byte @Nullable [] read(RecordKey key) {
        byte[] value = reader.read(key);
        return value != null && key.isInternal() && isObsolete(key, value) ? null : value;
      }

      @Override
      public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
        return reader.listKeys(start, end, limit);
      }
    };
  }

  private static boolean isObsolete(RecordKey key, byte[] value) {
    return ExceptionResolution.isRetryLockKey(key)
        || (ExceptionResolution.isResolutionKey(key)
            && ExceptionResolution.decode(value).retrySession() == null);
  }

  /** Runs {@code call}, the procedure of {@code write}, unless the exception forbids a retry. */
  public static Execution runCall(
      ExceptionRetry retry,
      Catalog catalog,
      Write write,
      RecordReader reader,
      Supplier<Execution> call) {
    String id = retry.id();
    SiteRecord site = catalog.getAcceptingSite(write);
    ExceptionLocation named =
        new ExceptionLocation(site == null ? Catalog.HEADQUARTERS : site.replicaSet(), retry.csn());
    List<ExceptionLocation> entries =
        listEntries(catalog, reader, ExceptionIndex.findLocation(reader, named, id), id);
    Execution rejection = findRejection(retry, write, reader, entries);
    if (rejection != null) {
      return rejection;
    }
    Execution execution = call.get();
    if (execution.getOutcome() != Outcome.APPLIED && execution.getOutcome() != Outcome.MERGED) {
      return execution;
    }
    byte[] resolution =
        ExceptionResolution.create(write, retry.note(), write.getSessionKey().getSession())
            .encode();
    SequencedMap<RecordKey, byte @Nullable []> effects = execution.copyEffects();
    entries.forEach(entry -> effects.put(entry.createResolutionKey(), resolution));
    if (id != null && ExceptionIndex.isHeldBy(reader)) {
      Map<String, Object> retried = new HashMap<>(Values.toJavaMap(resolution));
      retried.put(RESULT_HASH_FIELD, hashResult(execution.getOutcome(), execution.getResult()));
      effects.put(ExceptionIndex.createRetriedKey(id), Values.fromJava(retried));
    }
    return execution.withEffects(effects);
  }

  /** Returns the entry at {@code location} and then the write's others, or none if it is absent. */
  static List<ExceptionLocation> listEntries(
      Catalog catalog, RecordReader reader, ExceptionLocation location, @Nullable String id) {
    if (reader.read(location.createExceptionKey()) == null) {
      return List.of();
    }
    Set<ExceptionLocation> candidates = new LinkedHashSet<>(List.of(location));
    if (ExceptionIndex.isHeldBy(reader)) {
      if (id != null) {
        candidates.addAll(ExceptionIndex.readListing(reader, id).listLocations());
      }
      // Release 0.2.0 could list duplicates on several lists, all under the verdict's CSN.
      if (reader.read(ExceptionResolution.createBackdatedKey(location.replicaSet())) != null) {
        for (SiteRecord site : catalog.getSites()) {
          candidates.add(new ExceptionLocation(site.replicaSet(), location.csn()));
        }
      }
    }
    return candidates.stream()
        .filter(candidate -> reader.read(candidate.createExceptionKey()) != null)
        .toList();
  }

  private static @Nullable Execution findRejection(
      ExceptionRetry retry, Write write, RecordReader reader, List<ExceptionLocation> entries) {
    long csn = retry.csn();
    String id = retry.id();
    byte[] retried =
        id != null && ExceptionIndex.isHeldBy(reader)
            ? reader.read(ExceptionIndex.createRetriedKey(id))
            : null;
    if (retried != null) {
      Outcome predicted = write.getPredictedOutcome();
      Object resultHash = Values.toJavaMap(retried).get(RESULT_HASH_FIELD);
      return createRetriedRejection(
          csn,
          ExceptionResolution.decode(retried),
          predicted == null
              || predicted == Outcome.DEFERRED
              || Objects.equals(resultHash, hashResult(predicted, write.getPredictedResult())));
    }
    for (ExceptionLocation entry : entries) {
      ExceptionResolution resolution =
          ExceptionResolution.readFrom(reader, entry.createResolutionKey());
      if (resolution != null && resolution.retrySession() != null) {
        return createRetriedRejection(csn, resolution, /* isRedundant= */ false);
      }
    }
    // The call of a locked retry requires the write that found the exception open and locked it.
    if (id == null) {
      return null;
    }
    if (entries.isEmpty() || reader.read(entries.getFirst().createResolutionKey()) != null) {
      return createNotOpenRejection(csn);
    }
    for (ExceptionLocation entry : entries) {
      byte[] lock = reader.read(entry.createRetryLockKey());
      if (lock != null) {
        return createLockedRejection(csn, lock);
      }
    }
    return null;
  }

  private static Execution createRetriedRejection(
      long csn, ExceptionResolution resolution, boolean isRedundant) {
    return Execution.createConflict(
        ExceptionRetry.NOT_OPEN,
        "%s at %s had already retried exception %d, and that retry took effect"
            .formatted(resolution.principal(), resolution.site(), csn),
        Map.of(
            "csn",
            csn,
            "retry_session",
            Objects.requireNonNull(resolution.retrySession()),
            REDUNDANT_FIELD,
            isRedundant));
  }

  private static long hashResult(Outcome outcome, byte @Nullable [] result) {
    return ByteHashing.computeHash(
        outcome.getCode(), result == null ? 0 : ByteHashing.computeHash(result, 0, result.length));
  }

  public static Execution createNotOpenRejection(long csn) {
    return Execution.createConflict(
        ExceptionRetry.NOT_OPEN,
        "exception " + csn + " was already resolved, so its write is not retried",
        Map.of("csn", csn));
  }

  public static Execution createLockedRejection(long csn, byte[] lock) {
    return Execution.createConflict(
        "retry_running",
        "another retry of exception " + csn + " has not ended",
        Map.of("csn", csn, "retry_session", ValueNode.decode("lock", lock).getString()));
  }

  public static byte[] encodeLock(String session) {
    return Values.fromJava(session);
  }
}
