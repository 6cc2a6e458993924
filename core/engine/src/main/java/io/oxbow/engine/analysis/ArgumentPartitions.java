package io.oxbow.engine.analysis;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.RecordAccess;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.MalformedDataException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the partitions that a write's arguments name, without running the write. */
public final class ArgumentPartitions implements RecordAccess {
  private final Set<String> names = new LinkedHashSet<>();
  private final Frame frame;

  private ArgumentPartitions(WriteContext context) {
    frame = new Frame(this, context);
  }

  /** Returns the partitions, or null if {@code write} names none and may thus compute any. */
  public static @Nullable List<String> listPartitions(Catalog catalog, Write write) {
    ProcedureRecord record = catalog.getProcedure(write);
    if (record == null) {
      return null;
    }
    WriteContext context = new WriteContext(/* isValidation= */ false);
    context.reset(catalog, write);
    ArgumentPartitions partitions = new ArgumentPartitions(context);
    try {
      write.validateArguments();
      record
          .procedure()
          .bindArguments(
              partitions.frame, write.getBuffer(), write.getArgsStart(), write.getArgsEnd());
    } catch (InvalidFieldException | AbortException | MalformedDataException e) {
      return null;
    }
    return partitions.names.isEmpty() ? null : List.copyOf(partitions.names);
  }

  @Override
  public boolean canRead(int partition) {
    names.add(frame.getString(partition));
    return true;
  }

  @Override
  public boolean canWrite(int partition) {
    return canRead(partition);
  }

  @Override
  public int read(int partition, int key) {
    throw createAccessError();
  }

  @Override
  public int scan(int partition, int prefix, int limit) {
    throw createAccessError();
  }

  @Override
  public int lookUp(int partition, int index, int values, int from, int to, int limit) {
    throw createAccessError();
  }

  @Override
  public void write(int partition, int key, int value) {
    throw createAccessError();
  }

  @Override
  public boolean isPartition(int value) {
    throw createAccessError();
  }

  @Override
  public boolean wasDeleted(int partition, int key) {
    throw createAccessError();
  }

  @Override
  public int findRestriction(int key, int record) {
    throw createAccessError();
  }

  private static AbortException createAccessError() {
    return new AbortException(Execution.FORBIDDEN, "a precondition must not access records");
  }
}
