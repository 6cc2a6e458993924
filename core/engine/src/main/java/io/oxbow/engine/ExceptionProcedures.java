package io.oxbow.engine;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in procedures that change a replica set's list of exceptions. None has a result, so two
 * supervisors who resolve the same entry cause no misprediction.
 */
public final class ExceptionProcedures {
  public static final String RESOLVE = "resolve_exceptions";
  public static final String REOPEN = "reopen_exceptions";
  public static final String CHECK_OPEN = "check_exception_open";
  public static final String END_RETRY = "end_exception_retry";

  public static final int MAX_CSN_COUNT = 500;
  public static final int MAX_NOTE_BYTES = 500;

  /** The most bytes of exception records that one write resolves. */
  public static final int MAX_READ_BYTES = 8 << 20;

  private static final String CSN_PARAMETER = "\"csn\": {\"type\": \"int\", \"min\": 1}";
  private static final String CSNS_PARAMETER =
      "\"csns\": {\"type\": \"list\", \"items\": {\"type\": \"int\", \"min\": 1}, \"max\": %s}"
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
    }

    @Override
    boolean canExecuteAtSite(Write write, RecordReader reader) {
      ValueNode replicaSet = decodeArguments(write).getField("replica_set");
      return !replicaSet.isPresent()
          || reader.holdsPartition(createExceptionKey(replicaSet.getString(), 1));
    }

    @Override
    final Execution execute(Catalog catalog, Write write, RecordReader reader) {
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
    boolean canExecuteAtSite(Write write, RecordReader reader) {
      return false;
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      long csn = getCsn(decodeArguments(write).getField("csn"));
      return Execution.createApplied(null, createExceptionKey(replicaSet, csn), null);
    }
  }

  /** Resolves those of {@code csns} that are open. An earlier resolution stays. */
  static final class Resolve extends ListProcedure {
    Resolve() {
      super(
          RESOLVE,
          """
          %s, "note": {"type": "string", "max": %s, "optional": true},
          "retry_session": {"type": "name", "optional": true}
          """
              .formatted(CSNS_PARAMETER, MAX_NOTE_BYTES));
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      ValueNode retrySession = arguments.getField("retry_session");
      byte[] resolution =
          new ExceptionResolution(
                  write.getSessionKey().getPrincipal(),
                  write.getSite(),
                  write.getAcceptTimeMillis(),
                  arguments.getField("note").withDefault("").getString(),
                  retrySession.isPresent() ? retrySession.getString() : null)
              .encode();
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      long readBytes = 0;
      for (ValueNode element : arguments.getField("csns").getElements()) {
        long csn = getCsn(element);
        RecordKey key = createResolutionKey(replicaSet, csn);
        byte[] exception =
            reader.read(key) == null ? reader.read(createExceptionKey(replicaSet, csn)) : null;
        if (exception != null) {
          readBytes += exception.length;
          if (readBytes > MAX_READ_BYTES) {
            throw AbortException.createLimitExceeded("the exceptions' byte count", MAX_READ_BYTES);
          }
          effects.put(key, resolution);
        }
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /** Deletes resolutions. That of a retry stays, or the write could take effect a second time. */
  static final class Reopen extends ListProcedure {
    Reopen() {
      super(REOPEN, CSNS_PARAMETER);
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      for (ValueNode element : decodeArguments(write).getField("csns").getElements()) {
        RecordKey key = createResolutionKey(replicaSet, getCsn(element));
        byte[] resolution = reader.read(key);
        if (resolution != null && ExceptionResolution.decode(resolution).retrySession() == null) {
          effects.put(key, null);
        }
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /**
   * Is rejected unless the exception is open. A retry requires it, and thus takes effect once.
   * Another node's writes can commit between those of a retry, so with {@code retry_session} it
   * also locks the exception against other retries until {@link EndRetry}.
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
      if (reader.read(createResolutionKey(replicaSet, csn)) != null
          || reader.read(createExceptionKey(replicaSet, csn)) == null) {
        return Execution.createConflict(
            "exception_not_open",
            "exception " + csn + " was already resolved, so its write is not retried",
            Map.of("csn", csn));
      }
      ValueNode session = arguments.getField("retry_session");
      if (!session.isPresent()) {
        return Execution.NO_CHANGE;
      }
      RecordKey lockKey = createRetryLockKey(replicaSet, csn);
      byte[] lock = reader.read(lockKey);
      return lock == null
          ? Execution.createApplied(null, lockKey, Values.fromJava(session.getString()))
          : Execution.createConflict(
              "retry_running",
              "another retry of exception " + csn + " has not ended",
              Map.of("csn", csn, "retry_session", ValueNode.decode("lock", lock).getString()));
    }
  }

  /** Removes the lock that {@link CheckOpen} took for {@code retry_session}, if it took one. */
  static final class EndRetry extends ListProcedure {
    EndRetry() {
      super(END_RETRY, CSN_PARAMETER + ", \"retry_session\": \"name\"");
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      RecordKey lockKey = createRetryLockKey(replicaSet, getCsn(arguments.getField("csn")));
      byte[] ownLock = Values.fromJava(arguments.getField("retry_session").getString());
      return Arrays.equals(reader.read(lockKey), ownLock)
          ? Execution.createApplied(null, lockKey, null)
          : Execution.NO_CHANGE;
    }
  }

  private static RecordKey createRetryLockKey(String replicaSet, long csn) {
    return ExceptionResolution.createKey(replicaSet, ExceptionResolution.RETRY_LOCK_KEY_TAG, csn);
  }

  private static long getCsn(ValueNode argument) {
    return argument.getLong(1, Long.MAX_VALUE);
  }

  private static RecordKey createExceptionKey(String replicaSet, long csn) {
    return ExceptionResolution.createKey(replicaSet, ExceptionResolution.EXCEPTION_KEY_TAG, csn);
  }

  private static RecordKey createResolutionKey(String replicaSet, long csn) {
    return ExceptionResolution.createKey(replicaSet, ExceptionResolution.RESOLUTION_KEY_TAG, csn);
  }
}
