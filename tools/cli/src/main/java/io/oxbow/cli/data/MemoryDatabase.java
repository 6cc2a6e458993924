package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.IndexRecord;
import io.oxbow.engine.IndexStep;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecordReader;
import io.oxbow.engine.Role;
import io.oxbow.engine.SplitRecords;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Validates and commits writes as the commit group does, on records in memory. An index is built as
 * soon as it is registered.
 */
final class MemoryDatabase implements RecordReader {
  private static final Caller ADMIN = new Caller("admin", "admin", Role.ADMIN, Caller.ANY_SITE);

  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private final NavigableMap<RecordKey, byte[]> rows = new TreeMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private long csn;

  MemoryDatabase copy() {
    MemoryDatabase copy = new MemoryDatabase();
    copy.rows.putAll(rows);
    copy.catalog = catalog;
    copy.csn = csn;
    return copy;
  }

  Execution runCall(
      String procedure, byte[] args, Caller caller, String site, long acceptTimeMillis)
      throws WriteRefusedException {
    WriteRequest request =
        WriteRequest.createCall("test", csn + 1, procedure, args).withCsns(csn, 0);
    Write write = validator.validate(catalog, request, caller, site, acceptTimeMillis);
    Execution execution = executor.execute(catalog, write, this);
    applyEffects(execution);
    catalog.getIndexes().stream()
        .filter(index -> index.state() != IndexRecord.State.READY)
        .forEach(this::completeIndex);
    return execution;
  }

  /** Runs an admin's call at headquarters, and throws with {@code source} unless it commits. */
  void commitAdminCall(String source, String procedure, byte[] args) {
    try {
      byte[] reason = runCall(procedure, args, ADMIN, Catalog.HEADQUARTERS, 0).getReason();
      if (reason != null) {
        throw new CommandException(source + ": rejected with " + Values.toJson(reason));
      }
    } catch (WriteRefusedException e) {
      throw new CommandException(source + ": " + e.getMessage(), e);
    }
  }

  void registerFile(Path file) throws IOException {
    commitAdminCall(
        file.toString(),
        "register_procedure",
        encodeValue(Map.of("definition", JsonInput.readObject(file))));
  }

  static byte[] encodeValue(Object value) {
    return Values.fromJson(JsonInput.MAPPER.valueToTree(value).toString());
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    return rows.get(key);
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    return rows.subMap(start, end).keySet().stream().limit(limit).toList();
  }

  private void completeIndex(IndexRecord index) {
    boolean isDropping = index.state() == IndexRecord.State.DROPPING;
    for (RecordKey key : List.copyOf(rows.keySet())) {
      if (!isDropping
          && !key.isInternal()
          && !SplitRecords.isHiddenKey(key)
          && key.getKey().startsWith(index.prefix())) {
        runIndexStep(index, List.of(key), key.getEncoded());
      }
    }
    runIndexStep(index, List.of(), new byte[0]);
  }

  private void runIndexStep(IndexRecord index, List<RecordKey> keys, byte[] endCursor) {
    boolean isDropping = index.state() == IndexRecord.State.DROPPING;
    applyEffects(
        new IndexStep(index.id(), isDropping, IndexStep.readCursor(this, index), keys, endCursor)
            .execute(catalog, this));
  }

  private void applyEffects(Execution execution) {
    catalog = catalog.withEffects(execution, ++csn);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      rows.compute(execution.getEffectKey(index), (_, _) -> value);
    }
  }
}
