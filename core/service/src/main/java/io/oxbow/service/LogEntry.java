package io.oxbow.service;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logged write, as one role may see it.
 *
 * @param procedure empty for an inline write
 * @param args an encoded value, or null if the write's arguments are malformed
 * @param detail an encoded value: the reason of a rejection, otherwise the result
 */
public record LogEntry(
    long csn,
    SessionKey session,
    long sequence,
    String site,
    long acceptTimeMillis,
    String procedure,
    int procedureVersion,
    byte @Nullable [] args,
    Outcome outcome,
    byte @Nullable [] detail) {
  public static LogEntry create(LoggedWrite logged, Role role) {
    return create(logged, role, getValidArgs(logged.write()));
  }

  /** Omits the arguments that concern records other than {@code key}. */
  static LogEntry createForRecord(LoggedWrite logged, Role role, RecordKey key) {
    byte[] args = getValidArgs(logged.write());
    return create(
        logged,
        role,
        args == null ? null : RecordArguments.selectArgs(logged.write().getProcedure(), args, key));
  }

  private static LogEntry create(LoggedWrite logged, Role role, byte @Nullable [] args) {
    Write write = logged.write();
    boolean isReadable = isReadable(logged, role);
    Verdict verdict = isReadable ? logged.verdict() : logged.verdict().withholdDetail();
    return new LogEntry(
        verdict.csn(),
        write.getSessionKey(),
        write.getSequence(),
        write.getSite(),
        write.getAcceptTimeMillis(),
        write.getProcedure(),
        write.getProcedureVersion(),
        isReadable ? args : Verdict.encodeWithheld(),
        verdict.outcome(),
        verdict.detail());
  }

  public int estimateBytes() {
    return Verdict.estimateBytes(detail) + (args == null ? 0 : args.length);
  }

  /**
   * A token for headquarters may read every partition. A write that used none concerns the catalog,
   * devices or exceptions, which need its author's role.
   */
  private static boolean isReadable(LoggedWrite logged, Role role) {
    List<String> partitions = logged.verdict().partitions();
    Role authorRole = logged.write().getRole();
    return authorRole == Role.SCANNER
        || role.includes(authorRole)
        || (partitions != null && !partitions.isEmpty());
  }

  /** Returns null for malformed arguments, which must not make the rest of the log unreadable. */
  private static byte @Nullable [] getValidArgs(Write write) {
    byte[] args = write.getArgs();
    try {
      ValueValidator.validate(args, 0, args.length, Values.MAX_DEPTH);
      return args;
    } catch (MalformedDataException _) {
      return null;
    }
  }
}
