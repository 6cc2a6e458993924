package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in procedures whose arguments a {@link RevertStep} creates. No client can call them.
 *
 * <p>A revert that takes away what a site may be using is first announced: that sets its {@link
 * RevertMarks} and requests seals. Once those have ended, it is applied, or else canceled.
 */
public final class RevertProcedures {
  /** The rejection of a revert whose write has been reverted before. */
  public static final String ALREADY_REVERTED = "already_reverted";

  /** The rejection of a revert whose announcement is missing, or whose seals have not ended. */
  public static final String SEAL_PENDING = "seal_pending";

  /** The rejection with which an inverse refuses a kind of write in every state. */
  public static final String NOT_REVERTIBLE = "not_revertible";

  public static final String ANNOUNCE = "_announce_revert";
  public static final String APPLY = "_revert";
  public static final String CANCEL = "_cancel_revert";

  /** The CSN through which the plan has searched the history of the records to restore. */
  static final String CHECKED_CSN = "checked_csn";

  private static final String PARAMETERS =
      """
      {"csn": "int", "part": "int", "procedure": "string",
       "replica_sets": {"type": "list", "items": "string"},
       "marks": {"type": "list", "items": "object"},
       "checked_csn": {"type": "int", "optional": true},
       "changes": {"type": "list", "items": "object", "optional": true},
       "call": {"type": "object", "optional": true}}
      """;

  private RevertProcedures() {}

  /** Returns whether {@code write} announces, applies or cancels a revert. */
  public static boolean isPhase(Write write) {
    return write.getProcedureVersion() == 0
        && List.of(ANNOUNCE, APPLY, CANCEL).contains(write.getProcedure());
  }

  abstract static class Phase extends BuiltInProcedure {
    Phase(String name) {
      super(name, Role.ADMIN, PARAMETERS);
    }

    @Override
    final void checkArguments(Catalog catalog, Write write) {
      if (!write.getSite().equals(Catalog.HEADQUARTERS)) {
        throw InvalidFieldException.createForbidden(
            "procedure", "is reserved for the commit group");
      }
    }

    @Override
    public final boolean isSubjectToRules() {
      return false;
    }

    @Override
    public final Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      RevertRecords records =
          new RevertRecords(
              arguments.getField("csn").getLong(1, Long.MAX_VALUE),
              arguments.getField("part").getLong(0, Integer.MAX_VALUE));
      if (records.isDone(reader)) {
        return Execution.createConflict(
            ALREADY_REVERTED, "CSN " + records.csn() + " has been reverted", Map.of());
      }
      Execution execution = executePhase(catalog, write, arguments, records, reader);
      return arguments.getField(CHECKED_CSN).isPresent()
          ? RevertVersions.addVersions(reader, execution)
          : execution;
    }

    abstract Execution executePhase(
        Catalog catalog,
        Write write,
        ValueNode arguments,
        RevertRecords records,
        RecordReader reader);
  }

  static final class Announce extends Phase {
    Announce() {
      super(ANNOUNCE);
    }

    @Override
    Execution executePhase(
        Catalog catalog,
        Write write,
        ValueNode arguments,
        RevertRecords records,
        RecordReader reader) {
      RevertMarks marks = endAnnouncement(records, reader);
      marks.changeCounts(arguments.getField("marks"), 1);
      SequencedMap<RecordKey, byte @Nullable []> effects = marks.getEffects();
      Map<String, Long> rounds = new TreeMap<>();
      for (String replicaSet : listReplicaSets(arguments)) {
        Seal seal = Seal.readFrom(reader, replicaSet);
        Seal requested = seal.withRequest();
        rounds.put(replicaSet, requested.requestedRound());
        if (!requested.equals(seal)) {
          effects.put(Seal.createKey(replicaSet), requested.encode());
        }
      }
      effects.put(
          records.createAnnouncementKey(),
          Values.fromJava(
              Map.of(
                  "rounds",
                  rounds,
                  "marks",
                  Objects.requireNonNull(arguments.getField("marks").value()))));
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  static final class Cancel extends Phase {
    Cancel() {
      super(CANCEL);
    }

    @Override
    Execution executePhase(
        Catalog catalog,
        Write write,
        ValueNode arguments,
        RevertRecords records,
        RecordReader reader) {
      return Execution.createSuccess(
          Outcome.APPLIED, null, endAnnouncement(records, reader).getEffects());
    }
  }

  static final class Apply extends Phase {
    Apply() {
      super(APPLY);
    }

    @Override
    Execution executePhase(
        Catalog catalog,
        Write write,
        ValueNode arguments,
        RevertRecords records,
        RecordReader reader) {
      Map<String, Long> rounds = records.readAwaitedRounds(reader);
      for (String replicaSet : listReplicaSets(arguments)) {
        Long round = rounds == null ? null : rounds.get(replicaSet);
        if (round == null || !RevertRecords.isSealed(catalog, reader, replicaSet, round)) {
          return Execution.createConflict(
              SEAL_PENDING,
              replicaSet + " may still hold writes that rely on CSN " + records.csn(),
              Map.of("replica_set", replicaSet));
        }
      }
      ValueNode checkedCsn = arguments.getField(CHECKED_CSN);
      return new Compensation(catalog, write, records, endAnnouncement(records, reader))
          .execute(
              write.getArgs(),
              key ->
                  checkedCsn.isPresent()
                      && RevertVersions.readChangeCsn(reader, key)
                          > checkedCsn.getLong(0, Long.MAX_VALUE));
    }
  }

  static RecordKey parseKey(ValueNode element) {
    return RecordKey.of(
        element.getField("partition").getString(), element.getField("key").getString());
  }

  private static List<String> listReplicaSets(ValueNode arguments) {
    return arguments.getField("replica_sets").getElements().stream()
        .map(ValueNode::getString)
        .toList();
  }

  /** Removes the announcement of {@code records}, if there is one, with the marks that it set. */
  private static RevertMarks endAnnouncement(RevertRecords records, RecordReader reader) {
    RevertMarks marks = new RevertMarks(reader);
    ValueNode announcement = records.readAnnouncement(reader);
    if (announcement != null) {
      marks.changeCounts(announcement.getField("marks"), -1);
      marks.getEffects().put(records.createAnnouncementKey(), null);
    }
    return marks;
  }
}
