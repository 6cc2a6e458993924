package io.oxbow.server.exceptions;

import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.acceptance.RetryObservations;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionIndex;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ListedException;
import io.oxbow.replication.Verdict;
import io.oxbow.service.WriteSubmission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An exception as one caller may see it. Filters and texts read only this, so that neither reveals
 * what is withheld.
 */
public record ExceptionEntry(
    ListedException listed,
    Write write,
    Verdict verdict,
    List<byte[]> causes,
    boolean isReadable,
    Catalog catalog) {
  public static ExceptionEntry create(ListedException listed, Caller caller, Catalog catalog) {
    ExceptionRecord record = listed.decodeRecord();
    boolean canReadPartitions = canReadPartitions(record, caller, catalog);
    // A built-in procedure may name credentials or change the catalog, which no reader sees.
    boolean isReadable =
        canReadPartitions
            && (caller.role() != Role.READER || record.write().getProcedureVersion() != 0);
    List<byte[]> causes =
        canReadPartitions
            ? record.causes()
            : record.causes().stream().map(cause -> withholdCause(cause, caller, catalog)).toList();
    Verdict verdict = isReadable ? record.verdict() : record.verdict().withholdDetail();
    return new ExceptionEntry(listed, record.write(), verdict, causes, isReadable, catalog);
  }

  /** Returns null for an inline write. */
  public byte @Nullable [] getArguments() {
    if (write.isInline()) {
      return null;
    }
    return isReadable ? write.getArgs() : Verdict.encodeWithheld();
  }

  public Outcome getPredictedOutcome() {
    Outcome outcome = write.getPredictedOutcome();
    return outcome == null ? Outcome.DEFERRED : outcome;
  }

  public byte @Nullable [] getPredictedDetail() {
    return isReadable ? write.getPredictedResult() : null;
  }

  /** Returns the code of the rejection, else of the first cause, else of the misprediction. */
  public String getCode() {
    if (getReason().get("code") instanceof String code) {
      return code;
    }
    return verdict.outcome() == Outcome.MERGED ? "alternative_taken" : "result_changed";
  }

  /** Returns whether {@code code} is that of the entry, or of any of its causes. */
  boolean hasCode(String code) {
    return code.equals(getCode())
        || causes.stream().anyMatch(cause -> code.equals(decodeFields(cause).get("code")));
  }

  /** See {@link ExceptionIndex}. */
  public String computeId() {
    return ExceptionIndex.computeId(write, verdict.outcome());
  }

  /**
   * Returns the write that retries this exception. It has the original's observations, since the
   * arguments refer to that state. A predicted conflict is binding.
   */
  public WriteSubmission createRetry(UUID retryId, String note) {
    long csn = listed.getCsn();
    String session = formatRetrySession(retryId);
    ProcedureRecord retried = findRetriedVersion();
    int version = retried == null ? WriteRequest.LATEST_VERSION : retried.version();
    WriteRequest request =
        WriteRequest.createCall(session, 1, write.getProcedure(), write.getArgs())
            .withVersion(version)
            .withRejectOnPredictedConflict(true)
            .withRetry(new ExceptionRetry(csn, computeId(), note, write.computeIdHash()));
    FirstAcceptance acceptance =
        retried == null ? null : RetryObservations.createAcceptance(catalog, write, retried);
    WriteSubmission submission = new WriteSubmission(request);
    return acceptance == null ? submission : submission.withFirstAcceptance(acceptance);
  }

  public boolean isResolvedByRetry(UUID retryId) {
    ExceptionResolution resolution = listed.resolution();
    return resolution != null && formatRetrySession(retryId).equals(resolution.retrySession());
  }

  /** Returns why the write cannot be sent again at {@code nodeSite}, or null if it can. */
  public @Nullable String findRetryObstacle(String nodeSite) {
    if (listed.resolution() != null) {
      return "it is already resolved";
    }
    if (verdict.outcome() != Outcome.CONFLICT) {
      return "its write committed";
    }
    if (write.isInline() || write.getProcedureVersion() == 0) {
      return "its write does not call a stored procedure";
    }
    // Only the original's resolution keeps the write from taking effect twice.
    long retriedCsn = ExceptionRetry.parseSessionCsn(write.getSessionKey().getSession());
    if (retriedCsn != 0) {
      return "its write is itself a retry, of exception " + retriedCsn;
    }
    ProcedureRecord retried = findRetriedVersion();
    if (List.of(Execution.INVALID_ARGUMENT, Execution.UNKNOWN_PROCEDURE).contains(getCode())
        && (retried == null || !WriteValidator.acceptsArguments(catalog, retried, write))) {
      return "no open version of its procedure accepts its arguments; send a new write";
    }
    if (retried != null
        && (retried.procedure().refusesRetry(getCode())
            || RetryObservations.createAcceptance(catalog, write, retried) == null)) {
      return "its arguments refer to an earlier state; check the present one, and send a new write";
    }
    // Elsewhere the write would have other rights, and its holdings would go to another site.
    return write.getSite().equals(nodeSite)
        ? null
        : "only a node of " + write.getSite() + ", which accepted its write, can do that";
  }

  private String formatRetrySession(UUID retryId) {
    return ExceptionRetry.SESSION_PREFIX + listed.getCsn() + "-" + retryId;
  }

  private @Nullable ProcedureRecord findRetriedVersion() {
    return WriteValidator.selectVersion(catalog, write);
  }

  /** Returns the reason of the rejection, else the first cause, else an empty map. */
  Map<?, ?> getReason() {
    if (verdict.outcome() == Outcome.CONFLICT) {
      return decodeFields(verdict.detail());
    }
    return causes.isEmpty() ? Map.of() : decodeFields(causes.getFirst());
  }

  Map<?, ?> getReasonDetails() {
    return getReason().get("details") instanceof Map<?, ?> details ? details : Map.of();
  }

  static Map<?, ?> decodeFields(byte @Nullable [] value) {
    return value != null && Values.toJava(value) instanceof Map<?, ?> fields ? fields : Map.of();
  }

  /** Keeps the code of {@code cause}, and the record that it names if the caller may read that. */
  private static byte[] withholdCause(byte[] cause, Caller caller, Catalog catalog) {
    Map<?, ?> fields = decodeFields(cause);
    String code = String.valueOf(fields.get("code"));
    Map<String, Object> shown = new HashMap<>(Map.of("withheld", true));
    String subject = code;
    if (fields.get("details") instanceof Map<?, ?> details
        && details.get("partition") instanceof String partition
        && catalog.canReadPartition(caller, partition)) {
      shown.put("partition", partition);
      if (details.get("key") instanceof String key) {
        shown.put("key", key);
        subject += " for " + key;
      }
      subject += " in " + partition;
    }
    String message = subject + "; the write used a partition that this token may not read";
    return ExceptionCause.create(code, message, shown).reason();
  }

  private static boolean canReadPartitions(ExceptionRecord record, Caller caller, Catalog catalog) {
    Write write = record.write();
    // A write of another replica set may have used partitions that this site cannot read.
    SiteRecord site = catalog.getAcceptingOrRetiredSite(write);
    return caller.isValidAt(write.getSite())
        || record
            .verdict()
            .isReadableBy(caller, catalog, site == null ? Catalog.HEADQUARTERS : site.replicaSet());
  }
}
