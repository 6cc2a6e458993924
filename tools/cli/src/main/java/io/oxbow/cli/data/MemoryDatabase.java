package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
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
  private Catalog catalog = FeatureVersion.createFinalizedCatalog();
  private long csn;

  MemoryDatabase copy() {
    MemoryDatabase copy = new MemoryDatabase();
    copy.rows.putAll(rows);
    copy.catalog = catalog;
    copy.csn = csn;
    return copy;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Validates a call as a node of {@code site} does that has this database's state. */
  Write acceptCall(WriteRequest request, Caller caller, String site, long acceptTimeMillis)
      throws WriteRefusedException {
    return validator.validate(catalog, request.withCsns(csn, 0), caller, site, acceptTimeMillis);
  }

  /**
   * Runs {@code write} as its site does, with this database as the site's view. The committed
   * prefix of that view does not advance.
   */
  Execution predictWrite(Write write) {
    PartitionSet heldPartitions = new PartitionSet(catalog.getHeldPartitions(write.getSite()));
    RecordReader view =
        new RecordReader() {
          @Override
          public byte @Nullable [] read(RecordKey key) {
            return MemoryDatabase.this.read(key);
          }

          @Override
          public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
            return MemoryDatabase.this.listKeys(start, end, limit);
          }

          @Override
          public boolean holdsPartition(RecordKey key) {
            return heldPartitions.containsPartitionOf(key);
          }
        };
    Execution prediction = WriteExecutor.createForSite().execute(catalog, write, view);
    applyRows(prediction);
    return prediction;
  }

  Execution commitWrite(Write write) {
    Execution execution = executor.execute(catalog, write, this);
    applyEffects(execution);
    catalog.getIndexes().stream()
        .filter(index -> index.state() != IndexRecord.State.READY)
        .forEach(this::completeIndex);
    return execution;
  }

  /**
   * Runs an admin's call at headquarters, and throws with {@code source} unless it commits. A
   * definition may name indexes and procedures that are absent, since only a cluster has them all.
   */
  void commitAdminCall(String source, String procedure, byte[] args) {
    try {
      WriteRequest request =
          WriteValidator.compile(WriteRequest.createCall("setup", csn + 1, procedure, args));
      Write write = acceptCall(request, ADMIN, Catalog.HEADQUARTERS, 0);
      if (procedure.equals("register_procedure")) {
        // A write from before the upgrade has no WriteFeature.CHECKED_REFERENCES.
        write =
            Write.create(
                request, ADMIN, Catalog.HEADQUARTERS, 0, Catalog.EMPTY.getWriteFormatVersion());
      }
      byte[] reason = commitWrite(write).getReason();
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
    applyRows(execution);
  }

  private void applyRows(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      rows.compute(execution.getEffectKey(index), (_, _) -> value);
    }
  }
}
