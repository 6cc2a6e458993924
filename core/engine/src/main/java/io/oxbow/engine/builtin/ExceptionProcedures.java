package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionIndex;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.exception.LockedRetry;
import io.oxbow.engine.exception.RetryExecutor;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in procedures that change a replica set's list of exceptions. None has a result, so two
 * supervisors who resolve the same entry cause no misprediction.
 */
public final class ExceptionProcedures {
  public static final String RESOLVE = "resolve_exceptions";
  public static final String REOPEN = "reopen_exceptions";
  public static final String CHECK_OPEN = ExceptionRetry.CHECK_OPEN_PROCEDURE;
  public static final String END_RETRY = "end_exception_retry";

  public static final int MAX_CSN_COUNT = 500;

  /** The most bytes of exception records that one write resolves. */
  public static final int MAX_READ_BYTES = 8 << 20;

  private static final String CSN_PARAMETER = "\"csn\": {\"type\": \"int\", \"min\": 1}";
  private static final String CSNS_PARAMETER =
      "\"csns\": {\"type\": \"list\", \"items\": {\"type\": \"int\", \"min\": 1}, \"max\": %s}"
          .formatted(MAX_CSN_COUNT);

  private static final String IDS_PARAMETER =
      "\"ids\": {\"type\": \"list\", \"items\": \"name\", \"max\": %s, \"optional\": true}"
          .formatted(MAX_CSN_COUNT);

  private ExceptionProcedures() {}

  /** Acts on the list of {@code replica_set}, by default that of the accepting site. */
  abstract static class ListProcedure extends BuiltInProcedure {
    ListProcedure(String name, String parameters) {
      super(
          name,
          Role.SUPERVISOR,
          """
          {"replica_set": {"type": "partition", "access": "none", "optional": true}, %s}
          """
              .formatted(parameters));
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      SiteRecord site = catalog.getAcceptingSite(write);
      if (site != null
          && !write.isAdmin()
          && !getReplicaSet(catalog, write).equals(site.replicaSet())) {
        throw InvalidFieldException.createForbidden(
            "args.replica_set",
            "must be '" + site.replicaSet() + "', the accepting site's replica set");
      }
      ValueNode arguments = decodeArguments(write);
      for (String name : List.of("ids", "resolution_digests")) {
        ValueNode list = arguments.getField(name);
        if (list.isPresent()
            && list.getElements().size() != arguments.getField("csns").getElements().size()) {
          throw list.createError("must have one element for each of csns");
        }
      }
    }

    @Override
    public boolean canExecuteAtSite(Write write, RecordReader reader) {
      ValueNode replicaSet = decodeArguments(write).getField("replica_set");
      return !replicaSet.isPresent()
          || reader.holdsPartition(
              new ExceptionLocation(replicaSet.getString(), 1).createExceptionKey());
    }

    @Override
    public final Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return executeOnList(getReplicaSet(catalog, write), write, reader);
    }

    abstract Execution executeOnList(String replicaSet, Write write, RecordReader reader);

    private static String getReplicaSet(Catalog catalog, Write write) {
      SiteRecord site = catalog.getAcceptingSite(write);
      ValueNode argument = decodeArguments(write).getField("replica_set");
      return argument
          .withDefault(site == null ? Catalog.HEADQUARTERS : site.replicaSet())
          .getString();
    }
  }

  /** Deletes an exception permanently. */
  static final class Clear extends ListProcedure {
    Clear() {
      super("clear_exception", CSN_PARAMETER);
    }

    @Override
    public boolean canExecuteAtSite(Write write, RecordReader reader) {
      return false;
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ExceptionLocation location = findLocation(replicaSet, decodeArguments(write), reader);
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      effects.put(location.createExceptionKey(), null);
      RecordKey previousKey = location.createPreviousResolutionKey();
      if (ExceptionIndex.isHeldBy(reader) && reader.read(previousKey) != null) {
        effects.put(previousKey, null);
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /**
   * Resolves those of {@code csns} that are open. An earlier resolution stays. With {@code
   * restore}, an exception that was reopened gets the resolution back that it had before.
   */
  static final class Resolve extends ListProcedure {
    Resolve() {
      super(
          RESOLVE,
          """
          %s, %s, "note": {"type": "string", "max": %s, "optional": true},
          "restore": {"type": "bool", "optional": true},
          "retry_session": {"type": "name", "optional": true}
          """
              .formatted(CSNS_PARAMETER, IDS_PARAMETER, ExceptionRetry.MAX_NOTE_BYTES));
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      ValueNode retrySession = arguments.getField("retry_session");
      boolean isRestoring = arguments.getField("restore").withDefault(false).getBoolean();
      byte[] resolution =
          ExceptionResolution.create(
                  write,
                  arguments.getField("note").withDefault("").getString(),
                  retrySession.isPresent() ? retrySession.getString() : null)
              .encode();
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      long readBytes = 0;
      for (ExceptionLocation location : findLocations(replicaSet, arguments, reader)) {
        RecordKey key = location.createResolutionKey();
        ExceptionResolution stored = ExceptionResolution.readFrom(reader, key);
        byte[] exception =
            stored == null || LockedRetry.isCompletedBy(write, reader, stored)
                ? reader.read(location.createExceptionKey())
                : null;
        if (exception != null) {
          readBytes = addReadBytes(readBytes, exception);
          byte[] previous =
              isRestoring ? reader.read(location.createPreviousResolutionKey()) : null;
          effects.put(key, previous == null ? resolution : previous);
        }
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /**
   * Deletes resolutions. That of a retry stays, or the write could take effect a second time. So
   * does one that differs from its element of {@code resolution_digests}.
   */
  static final class Reopen extends ListProcedure {
    Reopen() {
      super(
          REOPEN,
          """
          %s, %s, "resolution_digests": {"type": "list", "items": "name", "max": %s, "optional": true}
          """
              .formatted(CSNS_PARAMETER, IDS_PARAMETER, MAX_CSN_COUNT));
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      List<ExceptionLocation> locations = findLocations(replicaSet, arguments, reader);
      List<String> digests = listStrings(arguments.getField("resolution_digests"));
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      for (int index = 0; index < locations.size(); index++) {
        ExceptionLocation location = locations.get(index);
        ExceptionResolution resolution =
            ExceptionResolution.readFrom(reader, location.createResolutionKey());
        if (resolution != null
            && resolution.retrySession() == null
            && (digests.isEmpty() || digests.get(index).equals(formatDigest(resolution)))) {
          effects.put(location.createResolutionKey(), null);
          if (write.hasFeature(WriteFeature.ATOMIC_RETRIES)) {
            effects.put(location.createPreviousResolutionKey(), resolution.encode());
          }
        }
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /**
   * Is rejected unless the exception is open. With {@code retry_session} it also locks the
   * exception against other retries until {@link EndRetry}.
   */
  static final class CheckOpen extends ListProcedure {
    CheckOpen() {
      super(
          CHECK_OPEN,
          CSN_PARAMETER + ", \"retry_session\": {\"type\": \"name\", \"optional\": true}");
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      long csn = getCsn(arguments.getField("csn"));
      ExceptionLocation location = findLocation(replicaSet, arguments, reader);
      if (reader.read(location.createResolutionKey()) != null
          || reader.read(location.createExceptionKey()) == null) {
        return RetryExecutor.createNotOpenRejection(csn);
      }
      ValueNode session = arguments.getField("retry_session");
      if (!session.isPresent()) {
        return Execution.NO_CHANGE;
      }
      RecordKey lockKey = location.createRetryLockKey();
      byte[] lock = reader.read(lockKey);
      return lock == null
          ? Execution.createApplied(null, lockKey, RetryExecutor.encodeLock(session.getString()))
          : RetryExecutor.createLockedRejection(csn, lock);
    }
  }

  /**
   * Removes the lock that {@link CheckOpen} took for {@code retry_session}, if it took one. The
   * commit group ends a stranded {@link LockedRetry} itself, since its call may have committed.
   */
  static final class EndRetry extends ListProcedure {
    EndRetry() {
      super(END_RETRY, CSN_PARAMETER + ", \"retry_session\": \"name\"");
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      String session = arguments.getField("retry_session").getString();
      if (write.hasFeature(WriteFeature.ATOMIC_RETRIES)
          && ExceptionRetry.parseSessionCsn(session) != 0) {
        return Execution.NO_CHANGE;
      }
      RecordKey lockKey = findLocation(replicaSet, arguments, reader).createRetryLockKey();
      return Arrays.equals(reader.read(lockKey), RetryExecutor.encodeLock(session))
          ? Execution.createApplied(null, lockKey, null)
          : Execution.NO_CHANGE;
    }
  }

  /** Returns an element of {@code resolution_digests}. */
  public static String formatDigest(ExceptionResolution resolution) {
    return Long.toHexString(resolution.computeDigest());
  }

  private static ExceptionLocation findLocation(
      String replicaSet, ValueNode arguments, RecordReader reader) {
    long csn = getCsn(arguments.getField("csn"));
    return ExceptionIndex.findLocation(reader, new ExceptionLocation(replicaSet, csn), null);
  }

  private static List<ExceptionLocation> findLocations(
      String replicaSet, ValueNode arguments, RecordReader reader) {
    List<String> ids = listStrings(arguments.getField("ids"));
    List<ExceptionLocation> locations = new ArrayList<>();
    for (ValueNode csn : arguments.getField("csns").getElements()) {
      locations.add(
          ExceptionIndex.findLocation(
              reader,
              new ExceptionLocation(replicaSet, getCsn(csn)),
              ids.isEmpty() ? null : ids.get(locations.size())));
    }
    return locations;
  }

  private static long addReadBytes(long readBytes, byte[] exception) {
    if (readBytes + exception.length > MAX_READ_BYTES) {
      throw AbortException.createLimitExceeded("the exceptions' byte count", MAX_READ_BYTES);
    }
    return readBytes + exception.length;
  }

  private static List<String> listStrings(ValueNode list) {
    return list.withDefault(List.of()).getElements().stream().map(ValueNode::getString).toList();
  }

  private static long getCsn(ValueNode argument) {
    return argument.getLong(1, Long.MAX_VALUE);
  }
}
