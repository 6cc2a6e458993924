package io.oxbow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A commit group over a map. JSON in tests uses backticks in place of double quotes. */
public final class TestStore {
  public static final Caller ADMIN = new Caller("root", "root-1", Role.ADMIN, Caller.ANY_SITE);
  public static final Caller SCANNER = new Caller("scanner", "scanner-1", Role.SCANNER, "a");
  public static final long ACCEPT_TIME_MILLIS = 1_800_000_000_500L;

  public final NavigableMap<RecordKey, byte[]> records = new TreeMap<>();
  public final List<String> readKeys = new ArrayList<>();
  public Catalog catalog = FeatureVersion.createFinalizedCatalog();
  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  public long csn;

  public static byte[] encodeJson(String json) {
    return Values.fromJson(json.replace('`', '"'));
  }

  public static String formatJson(byte[] value) {
    return Values.toJson(value).replace('"', '`');
  }

  public static WriteRequest createCall(String procedure, String args) {
    return WriteRequest.createCall("session", 2000, procedure, encodeJson(args));
  }

  public static WriteRequest createInline(String body) {
    return WriteRequest.createInline("session", 2000, encodeJson(body));
  }

  /** Version 1 lacks one of the three final zero bytes, that of the context. */
  public static Write createVersion1(WriteRequest request, Caller caller, String site) {
    byte[] encoded = Write.create(request, caller, site, 0).getEncoded();
    encoded[0] = 1;
    return Write.wrap(Arrays.copyOf(encoded, encoded.length - 1));
  }

  public static void assertRejected(Execution execution, String code) {
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.CONFLICT);
    assertThat(execution.getEffectCount()).isZero();
    assertThat(Values.toJavaMap(execution.getReason())).containsEntry("code", code);
  }

  public Write accept(WriteRequest request, Caller caller, String site)
      throws WriteRefusedException {
    return validator.validate(catalog, request.withCsns(csn, 0), caller, site, ACCEPT_TIME_MILLIS);
  }

  public Execution commit(Write write) {
    return applyEffects(executor.execute(catalog, write, createReader(_ -> true)));
  }

  /** Runs the next step of building or dropping {@code index} in partition {@code a}. */
  public IndexStep runIndexStep(IndexRecord index, int maxKeyCount) {
    boolean isDropping = index.state() == IndexRecord.State.DROPPING;
    RecordKey prefix =
        isDropping ? IndexEntries.createPrefix("a", index) : RecordKey.of("a", index.prefix());
    byte[] cursor = IndexStep.readCursor(records::get, index);
    List<RecordKey> keys =
        records.keySet().stream()
            .filter(
                key ->
                    key.startsWith(prefix) && Arrays.compareUnsigned(key.getEncoded(), cursor) > 0)
            .limit(maxKeyCount)
            .toList();
    byte[] endCursor = keys.isEmpty() ? new byte[0] : keys.getLast().getEncoded();
    IndexStep step = new IndexStep(index.id(), isDropping, cursor, keys, endCursor);
    applyEffects(IndexStep.decode(new ByteReader(step.encode())).execute(catalog, records::get));
    return step;
  }

  private Execution applyEffects(Execution execution) {
    catalog = catalog.withEffects(execution, ++csn);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      records.compute(execution.getEffectKey(index), (_, _) -> value);
    }
    return execution;
  }

  public Execution commitCall(String procedure, String args) throws WriteRefusedException {
    return commit(accept(createCall(procedure, args), ADMIN, Catalog.HEADQUARTERS));
  }

  public void createPartition(String name) throws WriteRefusedException {
    commitCall(
        "put_site",
        "{`site`:`" + name + "`,`subscriptions`:[`" + name + "`],`writable_partitions`:[]}");
    records.keySet().removeIf(RecordKey::isInternal);
  }

  public Execution commitInline(String body) throws WriteRefusedException {
    return commit(accept(createInline(body), ADMIN, Catalog.HEADQUARTERS));
  }

  public Execution register(String definition) throws WriteRefusedException {
    return commitCall("register_procedure", "{`definition`:" + definition + "}");
  }

  /** Runs {@code write} as its accepting site would, without changing any state. */
  public Execution predict(Write write) {
    PartitionSet held = new PartitionSet(catalog.getHeldPartitions(write.getSite()));
    return WriteExecutor.createForSite()
        .execute(catalog, write, createReader(held::containsPartitionOf));
  }

  private RecordReader createReader(Predicate<RecordKey> isHeld) {
    return new RecordReader() {
      @Override
      public byte[] read(RecordKey key) {
        return readRecord(key);
      }

      @Override
      public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
        return records.subMap(start, end).keySet().stream().limit(limit).toList();
      }

      @Override
      public boolean holdsPartition(RecordKey key) {
        return isHeld.test(key);
      }
    };
  }

  public String getRecord(String partition, String key) {
    byte[] value = records.get(RecordKey.of(partition, key));
    return value == null ? null : formatJson(value);
  }

  private byte[] readRecord(RecordKey key) {
    readKeys.add(key.toString());
    return records.get(key);
  }
}
