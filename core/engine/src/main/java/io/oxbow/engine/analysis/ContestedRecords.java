package io.oxbow.engine.analysis;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.procedure.PartitionNames;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a procedure's {@code contested}: the records for which a write competes with those of
 * other sites. Only the explanation of an exception uses it, so it decides no verdict. An instance
 * reuses its buffers and belongs to one thread.
 */
public final class ContestedRecords {
  public static final int MAX_KEY_COUNT = 8;

  private final WriteContext context = new WriteContext(/* isValidation= */ false);
  private final Transaction transaction = new Transaction(context);

  /** Returns no keys if the write's procedure declares none, or if an expression fails. */
  public List<RecordKey> listKeys(Catalog catalog, Write write) {
    ProcedureRecord record = write.isInline() ? null : catalog.getProcedure(write);
    try {
      Procedure contested = record == null ? null : record.procedure().linkContested();
      return contested == null ? List.of() : evaluateKeys(catalog, write, contested);
    } catch (AbortException | InvalidFieldException | MalformedDataException e) {
      return List.of();
    }
  }

  private List<RecordKey> evaluateKeys(Catalog catalog, Write write, Procedure contested) {
    Map<String, byte[]> fields = MapValues.splitMap(write.getArgs());
    fields.compute(Procedure.PREDICTED, (_, _) -> write.getPredictedResult());
    byte[] arguments = MapValues.joinMap(fields);
    context.reset(catalog, write);
    transaction.reset(catalog, catalog.getAcceptingSite(write), _ -> null);
    transaction.overrideOwners();
    contested.bindArguments(transaction.getFrame(), arguments, 0, arguments.length);
    byte[] output = Objects.requireNonNull(transaction.runProcedure(contested).getDetail());
    List<ValueNode> result = ValueNode.decode("contested", output).getElements();
    String partition = result.getFirst().getString();
    return result.getLast().getElements().stream()
        .limit(MAX_KEY_COUNT)
        .flatMap(key -> Stream.ofNullable(findKey(partition, key.getString())))
        .toList();
  }

  /** Returns null unless a procedure could write a record with this partition and key. */
  public static @Nullable RecordKey findKey(String partition, String key) {
    byte[] name = partition.getBytes(StandardCharsets.UTF_8);
    return PartitionNames.isValid(name, 0, name.length)
            && key.getBytes(StandardCharsets.UTF_8).length <= RecordKey.MAX_KEY_BYTES
        ? RecordKey.of(partition, key)
        : null;
  }
}
