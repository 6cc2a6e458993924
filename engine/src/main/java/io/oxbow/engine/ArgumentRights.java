package io.oxbow.engine;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.RecordAccess;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;

/**
 * Decides whether a site may see what another replica set's write returned, from the partitions
 * that the write's arguments name. A verdict does not record the partitions that it has read.
 */
public final class ArgumentRights implements RecordAccess {
  private final SiteRecord site;
  private final Frame frame;
  private boolean hasReadablePartition;

  private ArgumentRights(SiteRecord site, WriteContext context) {
    this.site = site;
    frame = new Frame(this, context);
  }

  /**
   * Returns whether {@code write} names partitions, and the site {@code siteName} has had the right
   * to read each of them since the write was accepted.
   */
  public static boolean canReadPartitions(Catalog catalog, String siteName, Write write) {
    SiteRecord site = catalog.getSite(siteName);
    if (site == null || write.isInline()) {
      return siteName.equals(Catalog.HEADQUARTERS);
    }
    WriteContext context = new WriteContext(/* isValidation= */ false);
    context.reset(catalog, write);
    ArgumentRights rights =
        new ArgumentRights(site.withRightsRemovedAfter(write.getAcceptedCsn()), context);
    ProcedureRecord record = catalog.getProcedure(write);
    if (record != null) {
      return rights.tryBindArguments(record.procedure(), write) && rights.hasReadablePartition;
    }
    // A built-in procedure computes no partition, so it need not name one.
    BuiltInProcedure builtIn = BuiltInProcedure.find(write);
    return builtIn != null
        && !builtIn.changesCatalog()
        && rights.tryBindArguments(builtIn.getSignature(), write);
  }

  private boolean tryBindArguments(Procedure procedure, Write write) {
    try {
      ValueValidator.validate(write.getBuffer(), write.argsStart, write.argsEnd, Values.MAX_DEPTH);
      procedure.bindArguments(frame, write.getBuffer(), write.argsStart, write.argsEnd);
      return true;
    } catch (InvalidFieldException | AbortException | MalformedDataException e) {
      return false;
    }
  }

  @Override
  public boolean canRead(int partition) {
    boolean isReadable = site.canRead(frame.getString(partition));
    hasReadablePartition |= isReadable;
    return isReadable;
  }

  /** To see the result for a partition that the write changes, the right to read it suffices. */
  @Override
  public boolean canWrite(int partition) {
    return canRead(partition);
  }

  @Override
  public int read(int partition, int key) {
    throw createAccessError();
  }

  @Override
  public void write(int partition, int key, int value) {
    throw createAccessError();
  }

  private static AbortException createAccessError() {
    return new AbortException(Execution.FORBIDDEN, "a precondition must not access records");
  }
}
