package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.commit.CommitNode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Edits, replaces, renames and deletes a few records that are large enough to be split, at every
 * node. Each record states the length of its texts, and one more record states the sum of those. So
 * a scan or a change feed that joins a head with the body of another moment breaks an equation.
 */
final class LargeRecordEditor implements Participant {
  private static final String PARTITION = PermissionChanges.PROBE_PARTITION;
  private static final String PREFIX = "record/";
  private static final String TOTAL_KEY = PREFIX + "total";
  private static final int RECORD_COUNT = 4;
  private static final int FIELD_COUNT = 12;
  private static final int MEAN_PAUSE_MILLIS = 40;
  private static final List<String> ACTIONS =
      List.of("label", "label", "label", "set", "set", "remove", "replace", "rename", "delete");
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("editor"), SessionToken.EMPTY);
  private static final String DEFINITION =
      """
      {"name": "edit_record",
       "parameters": {"p": "partition", "key": "string", "action": "string", "name": "string",
                      "text": "string", "replacement": "object", "target": "string"},
       "let": [{"r": "read(p, key)"}, {"old_length": "get_field(r, 'length', 0)"}],
       "update": [
         {"if": "action == 'replace' || r == null",
          "then": [{"put": {"partition": "p", "key": "key", "value": "replacement"}}],
          "else": [
            {"if": "action in ['label', 'set', 'remove']",
             "then": [
               {"let": {"rest": "old_length - size(get_field(r, name, ''))"}},
               {"put": {"partition": "p", "key": "key", "value": "action == 'remove'\
       ? set_field(remove_fields(r, [name]), 'length', rest)\
       : set_field(set_field(r, name, text), 'length', rest + size(text))"}}]},
            {"if": "action == 'rename' && read(p, target) == null",
             "then": [{"put": {"partition": "p", "key": "target", "value": "r"}},
                      {"delete": {"partition": "p", "key": "key"}}]},
            {"if": "action == 'delete'", "then": [{"delete": {"partition": "p", "key": "key"}}]}]},
         {"let": {"growth": "get_field(read(p, key), 'length', 0) - old_length"}},
         {"if": "action != 'rename' || r == null",
          "then": [{"put": {"partition": "p", "key": "'record/total'", "value":
            {"length": "get_field(read(p, 'record/total'), 'length', 0) + growth"}}}]}]}
      """;

  private final RunContext run;
  private final List<ChangeFeedConsumer> consumers;
  private final UnrecordedWrites writes;
  private boolean isStopped;

  LargeRecordEditor(RunContext run, Administrator administrator) {
    this.run = run;
    writes = new UnrecordedWrites(run.cluster(), CONTEXT, "edit-");
    consumers =
        List.of(
            new ChangeFeedConsumer(run, PARTITION, /* meanPauseMillis= */ 100, this::checkCopy),
            new ChangeFeedConsumer(run, PARTITION, /* meanPauseMillis= */ 1000, this::checkCopy));
    administrator.submitCall(
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(DEFINITION))),
        _ -> runStep());
  }

  @Override
  public void stop() {
    isStopped = true;
    consumers.forEach(ChangeFeedConsumer::stop);
  }

  @Override
  public boolean isFinished() {
    return writes.isIdle();
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    String node = run.drawElement(run.cluster().getNodes()).getName();
    if (run.getRandom().nextInt(4) == 0) {
      scanRecords(node);
    } else {
      submitEdit(node);
    }
    run.scheduleTask(run.getRandom().nextInt(2 * MEAN_PAUSE_MILLIS), this::runStep);
  }

  private void submitEdit(String node) {
    String action = run.drawElement(ACTIONS);
    Map<String, Object> arguments =
        Map.of(
            "p", PARTITION,
            "key", drawKey(),
            "action", action,
            "name", action.equals("label") ? "label" : "f" + run.getRandom().nextInt(FIELD_COUNT),
            "text", drawText(),
            "replacement", drawRecord(),
            "target", drawKey());
    writes.submitCall(node, "edit_record", arguments);
  }

  private void scanRecords(String node) {
    ReadView view = run.getRandom().nextBoolean() ? ReadView.TENTATIVE : ReadView.COMMITTED;
    ScanRequest request = new ScanRequest(PARTITION, "", PREFIX, 2 * RECORD_COUNT, view);
    run.cluster()
        .<RecordPage>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> {
              if (service instanceof CommitNode member) {
                countSplitRecord(member);
              }
              service.scanRecords(CONTEXT, request, responder);
            },
            answer -> {
              RecordPage page = answer.value();
              if (page != null) {
                Map<String, Map<String, Object>> records = Recorder.getValuesByKey(page);
                run.recorder().incrementCount("split_record_scans");
                checkLengths(node + "'s " + view + " scan", page.csn(), records);
              }
            });
  }

  private void countSplitRecord(CommitNode member) {
    RecordKey key = RecordKey.of(PARTITION, drawKey());
    if (member.readState(state -> SplitRecords.isHead(key, state.readValue(key)))) {
      run.recorder().incrementCount("split_records");
    }
  }

  private void checkCopy(String source, long csn, Map<String, Map<String, Object>> records) {
    run.recorder().incrementCount("split_record_change_pages");
    checkLengths(source, csn, records);
  }

  private void checkLengths(String source, long csn, Map<String, Map<String, Object>> records) {
    Map<String, Map<String, Object>> edited = new TreeMap<>(records);
    edited.keySet().removeIf(key -> !key.startsWith(PREFIX));
    long totalLength = 0;
    boolean isConsistent = true;
    for (Map.Entry<String, Map<String, Object>> record : edited.entrySet()) {
      if (!record.getKey().equals(TOTAL_KEY)) {
        Long length = computeLength(record.getValue());
        isConsistent &= length.equals(record.getValue().get("length"));
        totalLength += length;
      }
    }
    if (!isConsistent
        || !edited
            .getOrDefault(TOTAL_KEY, Map.of("length", 0L))
            .equals(Map.of("length", totalLength))) {
      run.recorder()
          .addViolation(
              Check.CONSISTENT_VIEW,
              "%s at CSN %d has wrong lengths in %s".formatted(source, csn, edited));
    }
  }

  private static long computeLength(Map<String, Object> record) {
    return record.values().stream()
        .mapToLong(value -> value instanceof String text ? text.length() : 0)
        .sum();
  }

  private Map<String, Object> drawRecord() {
    Map<String, Object> record = new HashMap<>();
    for (int index = run.getRandom().nextInt(FIELD_COUNT / 2); index < FIELD_COUNT; index++) {
      record.put("f" + index, drawText());
    }
    record.put("length", computeLength(record));
    return record;
  }

  private String drawKey() {
    return PREFIX + run.getRandom().nextInt(RECORD_COUNT);
  }

  private String drawText() {
    return "t".repeat(run.getRandom().nextInt(60));
  }
}
