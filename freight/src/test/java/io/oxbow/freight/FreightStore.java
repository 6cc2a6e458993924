package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.acceptance.DeferredObservations;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.acceptance.RetryObservations;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.analysis.ContestedRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/** One caller's freight writes over a map of records. JSON in tests uses single quotes. */
final class FreightStore {
  private static final PartitionSet PARTITIONS = new PartitionSet(List.of("site", "region"));
  static final List<SiteRecord> SITES =
      List.of(
          new SiteRecord("site", "site", PARTITIONS, PARTITIONS, 0),
          new SiteRecord("second", "second-set", PARTITIONS, PARTITIONS, 0));
  private static final Catalog CATALOG = FreightPack.createCatalog(SITES);
  private static final AtomicLong SEQUENCE = new AtomicLong();

  final Map<RecordKey, byte[]> records;
  final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private final WriteValidator validator = new WriteValidator();
  private final List<Write> acceptedWrites = new ArrayList<>();
  private final Caller caller;
  private Catalog catalog;
  private long acceptedCsn;

  FreightStore() {
    this(CATALOG, new TreeMap<>(), "site", Role.SCANNER);
  }

  FreightStore(Catalog catalog, Map<RecordKey, byte[]> records, String site, Role role) {
    this.catalog = catalog;
    this.records = records;
    caller = new Caller("ana", "credential", role, site);
  }

  static Object parseJson(String json) {
    return Values.toJava(Values.fromJson(json.replace('\'', '"')));
  }

  /** Returns another caller of the same records. */
  FreightStore connectCaller(String site, Role role) {
    return new FreightStore(catalog, records, site, role);
  }

  /** Returns a scanner at a cut site, whose writes reach this store in {@link #commitWrites}. */
  FreightStore cutSite(String site) {
    return new FreightStore(catalog, new TreeMap<>(records), site, Role.SCANNER);
  }

  /** Like {@link #cutSite}, but its writes name the CSN that it had applied before the cut. */
  FreightStore cutSiteAtCurrentCsn(String site) {
    FreightStore cut = cutSite(site);
    cut.acceptedCsn = SEQUENCE.get();
    return cut;
  }

  /** Returns the executions of what {@code cut} has accepted, and commits them. */
  List<Execution> commitExecutions(FreightStore cut) {
    return cut.acceptedWrites.stream()
        .map(write -> applyWrite(Write.wrap(write.getEncoded())))
        .toList();
  }

  /** Commits what {@code cut} has accepted, and returns the verdicts as {@link #formatVerdict}. */
  List<String> commitWrites(FreightStore cut) {
    return commitExecutions(cut).stream().map(FreightStore::formatVerdict).toList();
  }

  /** Returns the outcome or the rejection's code, and then CODE@REPLICA_SET for each cause. */
  static String formatVerdict(Execution execution) {
    StringBuilder text = new StringBuilder();
    text.append(
        execution.getReason() == null
            ? execution.getOutcome()
            : Values.toJavaMap(execution.getReason()).get("code"));
    execution.getCauses().stream()
        .filter(cause -> cause.replicaSet() != null)
        .forEach(
            cause ->
                text.append(
                    " " + Values.toJavaMap(cause.reason()).get("code") + "@" + cause.replicaSet()));
    return text.toString();
  }

  /** Returns the outcome or the rejection's code, and the codes of all causes. */
  static String formatWithCauses(Execution execution) {
    return formatVerdict(execution).split(" ", -1)[0]
        + " "
        + execution.getCauses().stream()
            .map(cause -> Values.toJavaMap(cause.reason()).get("code"))
            .toList();
  }

  /** {@code fields} are the arguments without braces. The partition defaults to the site's. */
  Execution execute(String procedure, String fields) throws WriteRefusedException {
    return executeRequest(createCall(procedure, fields));
  }

  private static WriteRequest createCall(String procedure, String fields) {
    Map<String, Object> args = Values.toJavaMap(Values.fromJava(parseJson("{" + fields + "}")));
    args.putIfAbsent("partition", "site");
    return WriteRequest.createCall("session", SEQUENCE.incrementAndGet(), procedure, args);
  }

  Execution executeRequest(WriteRequest request) throws WriteRefusedException {
    Write write =
        validator.validate(
            catalog, request.withCsns(acceptedCsn, 0), caller, caller.sites().getFirst(), 0);
    Execution execution = applyWrite(write);
    acceptedWrites.add(write.withPrediction(execution));
    return execution;
  }

  /**
   * Runs the retry of the last write of {@code cut}, for an exception at this caller's site.
   * Returns null if that write has no retry.
   */
  Execution retryLastWrite(FreightStore cut) throws WriteRefusedException {
    Write retry = createRetry(cut);
    return retry == null ? null : applyWrite(retry);
  }

  /** Like {@link #retryLastWrite}, at a node that defers the retry. */
  Execution commitDeferredRetry(FreightStore cut) throws WriteRefusedException {
    return applyWrite(createRetry(cut).withPrediction(Execution.DEFERRED));
  }

  private Write createRetry(FreightStore cut) throws WriteRefusedException {
    Write original = cut.acceptedWrites.getLast();
    FirstAcceptance acceptance =
        RetryObservations.createAcceptance(
            catalog,
            original,
            catalog.getProcedure(original.getProcedure(), WriteRequest.LATEST_VERSION));
    if (acceptance == null) {
      return null;
    }
    long csn = SEQUENCE.incrementAndGet();
    String site = caller.sites().getFirst();
    records.put(
        new ExceptionLocation(catalog.getSite(site).replicaSet(), csn).createExceptionKey(),
        new byte[1]);
    WriteRequest request =
        WriteRequest.createCall("retry", csn, original.getProcedure(), original.getArgs())
            .withRetry(new ExceptionRetry(csn, "id" + csn, "", original.computeIdHash()));
    return acceptance.applyTo(
        validator.validate(catalog, request, caller, site, 0), catalog, caller);
  }

  /** Accepts a call with a site's executor, which stores the choice of a range read. */
  void predictCall(String procedure, String fields) throws WriteRefusedException {
    Write write =
        validator.validate(
            catalog,
            createCall(procedure, fields).withCsns(acceptedCsn, 0),
            caller,
            caller.sites().getFirst(),
            0);
    acceptedWrites.add(
        write.withPrediction(
            WriteExecutor.createForSite().execute(catalog, write, new SortedReader(records))));
  }

  /** Accepts a call as a node that lags: deferred, with the observations of its view. */
  void deferObservedCall(String procedure, String fields) throws WriteRefusedException {
    deferObservedRequest(createCall(procedure, fields));
  }

  void deferObservedRequest(WriteRequest request) throws WriteRefusedException {
    Write write = validator.validate(catalog, request, caller, caller.sites().getFirst(), 0);
    acceptedWrites.add(
        write.withPrediction(
            DeferredObservations.observeView(executor, catalog, write, new SortedReader(records))));
  }

  /** Accepts a call as a node that does not hold its partition: deferred, without observations. */
  void deferCall(String procedure, String fields) throws WriteRefusedException {
    Write write =
        validator.validate(
            catalog, createCall(procedure, fields), caller, caller.sites().getFirst(), 0);
    acceptedWrites.add(write.withPrediction(Execution.DEFERRED));
  }

  /** Puts or deletes {@code values} by key, with an inline write or else with put_records. */
  Execution importRecords(String partition, Map<String, ?> values, boolean isInline)
      throws WriteRefusedException {
    long sequence = SEQUENCE.incrementAndGet();
    if (!isInline) {
      return executeRequest(
          WriteRequest.createCall(
              "session",
              sequence,
              "put_records",
              Map.of("partition", partition, "records", values)));
    }
    List<Object> steps = new ArrayList<>();
    values.forEach(
        (key, value) ->
            steps.add(
                value == null
                    ? Map.of("delete", quoteStrings(Map.of("partition", partition, "key", key)))
                    : Map.of(
                        "put",
                        quoteStrings(Map.of("partition", partition, "key", key, "value", value)))));
    return executeRequest(
        WriteRequest.createInline("session", sequence, Values.fromJava(Map.of("update", steps))));
  }

  /** Turns each string in {@code value} into the expression of that string. */
  private static Object quoteStrings(Object value) {
    if (value instanceof Map<?, ?> fields) {
      Map<Object, Object> quoted = new TreeMap<>();
      fields.forEach((name, field) -> quoted.put(name, quoteStrings(field)));
      return quoted;
    }
    if (value instanceof List<?> elements) {
      return elements.stream().map(FreightStore::quoteStrings).toList();
    }
    return value instanceof String text ? "'" + text + "'" : value;
  }

  /** Runs the scheduled calls, due or not, until none is left. Returns their runs' verdicts. */
  List<String> runScheduledCalls() {
    return runScheduledCalls(Integer.MAX_VALUE);
  }

  List<String> runScheduledCalls(int maxCount) {
    Caller scheduler = new Caller("scheduler", "scheduler", Role.SCANNER, Catalog.HEADQUARTERS);
    List<String> verdicts = new ArrayList<>();
    while (true) {
      Optional<RecordKey> call =
          records.keySet().stream()
              .filter(key -> key.getPartition().equals(ScheduledCalls.PARTITION))
              .findFirst();
      if (call.isEmpty() || verdicts.size() == maxCount) {
        return verdicts;
      }
      WriteRequest run =
          ScheduledCalls.createRunRequest("schedule", SEQUENCE.incrementAndGet(), call.get());
      verdicts.add(
          formatVerdict(
              applyWrite(
                  Write.create(
                      run, scheduler, Catalog.HEADQUARTERS, 0, catalog.getWriteFormatVersion()))));
    }
  }

  /** Returns the contested keys of the last write. */
  List<String> listContestedKeys() {
    return new ContestedRecords()
        .listKeys(catalog, acceptedWrites.getLast()).stream().map(RecordKey::getKey).toList();
  }

  private Execution applyWrite(Write write) {
    Execution execution = executor.execute(catalog, write, new SortedReader(records));
    return applyEffects(execution);
  }

  Catalog getCatalog() {
    return catalog;
  }

  Write getLastWrite() {
    return acceptedWrites.getLast();
  }

  /** Runs a write that only the commit group may create. */
  Execution executeInternal(WriteRequest request) {
    return applyWrite(Write.create(request, caller, Catalog.HEADQUARTERS, 0));
  }

  /**
   * Registers the pack's indexes. Each is built in one step, so call it before creating pallets.
   */
  void registerPalletIndex() throws WriteRefusedException {
    int id = 0;
    for (Map<String, ?> arguments : FreightPack.getIndexArgs()) {
      WriteRequest request = WriteRequest.createCall("index", ++id, "register_index", arguments);
      catalog = FreightPack.applyRequest(catalog, WriteValidator.compile(request), id);
      applyEffects(
          new IndexStep(id, false, new byte[0], List.of(), new byte[0])
              .execute(catalog, records::get));
    }
  }

  private record SortedReader(Map<RecordKey, byte[]> records) implements RecordReader {
    @Override
    public byte[] read(RecordKey key) {
      return records.get(key);
    }

    @Override
    public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
      return new TreeSet<>(records.keySet()).subSet(start, end).stream().limit(limit).toList();
    }
  }

  private Execution applyEffects(Execution execution) {
    catalog = catalog.withEffects(execution, SEQUENCE.incrementAndGet());
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      records.compute(execution.getEffectKey(index), (key, previous) -> value);
    }
    return execution;
  }

  void assertVerdict(String procedure, String fields, String expected)
      throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(formatVerdict(execution)).as("%s", execution).isEqualTo(expected);
  }

  void assertApplied(String procedure, String fields) throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.APPLIED);
  }

  void assertResult(String procedure, String fields, Outcome outcome, String result)
      throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(outcome);
    assertThat(Values.toJava(execution.getResult())).isEqualTo(parseJson(result));
  }

  void assertRejected(String procedure, String fields, String code, String details)
      throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.CONFLICT);
    assertThat(execution.getEffectCount()).isZero();
    Map<String, Object> reason = Values.toJavaMap(execution.getReason());
    // The path of an evaluation error changes with the layout of the definition.
    ((Map<?, ?>) reason.get("details")).remove("path");
    assertThat(reason).containsEntry("code", code).containsEntry("details", parseJson(details));
  }

  Map<String, Object> getRecord(String partition, String key) {
    byte[] value = SplitRecords.readRecord(records::get, RecordKey.of(partition, key));
    return value == null ? null : Values.toJavaMap(value);
  }

  /** Compares all fields but the hashes of write ids, and what only counts compare. */
  void assertRecord(String partition, String key, String json) {
    Map<String, Object> record = getRecord(partition, key);
    record.keySet().removeAll(List.of("addition_count", "holding_id", "count_id", "count_time_ms"));
    assertThat(record).isEqualTo(parseJson(json));
  }

  /** Returns the records of {@code partition} whose keys start with {@code prefix}. */
  Map<String, Map<String, Object>> scanRecords(String partition, String prefix) {
    Map<String, Map<String, Object>> found = new TreeMap<>();
    records.forEach(
        (key, value) -> {
          if (key.startsWith(RecordKey.of(partition, prefix)) && !SplitRecords.isHiddenKey(key)) {
            found.put(key.getKey(), getRecord(partition, key.getKey()));
          }
        });
    return found;
  }

  void putRecord(String partition, String key, String json) {
    records.put(RecordKey.of(partition, key), Values.fromJava(parseJson(json)));
  }
}
