package io.oxbow.engine;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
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

  /** Is rejected unless the exception is open. A retry requires it, and thus takes effect once. */
  static final class CheckOpen extends ListProcedure {
    CheckOpen() {
      super(CHECK_OPEN, CSN_PARAMETER);
    }

    @Override
    Execution executeOnList(String replicaSet, Write write, RecordReader reader) {
      long csn = getCsn(decodeArguments(write).getField("csn"));
      return reader.read(createResolutionKey(replicaSet, csn)) == null
              && reader.read(createExceptionKey(replicaSet, csn)) != null
          ? Execution.NO_CHANGE
          : Execution.createConflict(
              "exception_not_open",
              "exception " + csn + " was already resolved, so its write is not retried",
              Map.of("csn", csn));
    }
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
