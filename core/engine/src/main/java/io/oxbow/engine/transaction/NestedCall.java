package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call that a built-in procedure runs as part of its own write.
 *
 * @param write the call, with the id of the enclosing write
 * @param rights the site whose rights the call has, or null for those of headquarters
 * @param overridesOwners whether a call of headquarters may write partitions that have an owner
 * @param isScheduled whether it may be of a procedure with the role {@code scheduler}
 * @param completion turns the call's execution into that of the enclosing write
 */
public record NestedCall(
    Write write,
    @Nullable SiteRecord rights,
    boolean overridesOwners,
    boolean isScheduled,
    UnaryOperator<Execution> completion) {
  public static WriteId getId(Write write) {
    return new WriteId(write.getSessionKey().getSession(), write.getSequence());
  }

  /** Returns a call of the latest version of {@code procedure}, or null if there is none. */
  public static @Nullable Write createWrite(
      Catalog catalog, Write enclosing, WriteId id, Caller caller, String procedure, byte[] args) {
    ProcedureRecord record = catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION);
    if (record == null && !procedure.equals(Write.PUT_RECORDS)) {
      return null;
    }
    WriteRequest request =
        WriteRequest.createCall(id.session(), id.sequence(), procedure, args)
            .withVersion(record == null ? 0 : record.version());
    return Write.create(
        request,
        caller,
        caller.sites().getFirst(),
        enclosing.getAcceptTimeMillis(),
        enclosing.getFormatVersion());
  }
}
