package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds items to a small queue and takes its first ones, by each kind of range read, at every node.
 * {@link ViewOracle} checks the sites' replay of these writes. Some also compare their range read
 * with reads of every possible key, and store a difference, which checks the commit group too.
 */
final class QueueConsumer implements Participant {
  private static final String PARTITION = PermissionChanges.PROBE_PARTITION;
  private static final RecordKey REPORT_KEY = RecordKey.of(PARTITION, "queue-report");
  private static final int MEAN_PAUSE_MILLIS = 30;
  private static final List<String> IDS = List.of("0", "1", "2", "3", "4", "5", "6", "7");
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("consumer"), SessionToken.EMPTY);

  private static final String PROCEDURE = "use_queue";

  /**
   * It selects again in each execution, so that its range reads always have the order of the keys.
   */
  private static final String CHECKED_PROCEDURE = "check_queue";

  /** An item's rank is its negated id, so the index lists the queue backwards. */
  private static final String DEFINITION =
      """
      {"parameters": {"p": "partition", "action": "string", "id": "string", "limit": "int",
                      "checked_ids": "list"},
       "let": {"found": "action == 'add' ? [] : action == 'scan' ? scan(p, 'queue/', limit)\
       : action == 'lookup' ? lookup(p, 'queue_by_rank', [], limit)\
       : lookup_range(p, 'queue_by_rank', [], -5, -1, limit)"},
       "update": [
         {"if": "checked_ids != []",
          "then": [
            {"let": {"live": "checked_ids.filter(id, read(p, 'queue/' + id) != null\
       && (action != 'range' || (id >= '2' && id <= '5')))"}},
            {"let": {"expected": "live.filter(id, size(live.filter(other,\
       action == 'scan' ? other < id : other > id)) < limit)",
                     "report": "read(p, 'queue-report')"}},
            {"put": {"partition": "p", "key": "'queue-report'", "value": {
              "checked": "get_field(report, 'checked', 0) + size(found)",
              "differences": "get_field(report, 'differences', 0) + (found.map(item, item.id) == expected ? 0 : 1)"}}}]},
         {"if": "action == 'add'",
          "then": [{"put": {"partition": "p", "key": "'queue/' + id", "value": {"rank": "-int(id)"}}}]},
         {"if": "found != []", "then": [{"delete": {"partition": "p", "key": "found[0].key"}}]},
         {"result": "found.map(item, item.id)"}]}
      """;

  private final RunContext run;
  private final UnrecordedWrites writes;
  private boolean isStopped;

  QueueConsumer(RunContext run, Administrator administrator) {
    this.run = run;
    writes = new UnrecordedWrites(run.cluster(), CONTEXT, "queue-");
    administrator.submitCall(
        "register_index",
        Map.of("name", "queue_by_rank", "prefix", "queue/", "fields", List.of("value.rank")),
        _ -> {});
    registerProcedure(administrator, CHECKED_PROCEDURE, () -> {});
    registerProcedure(administrator, PROCEDURE, this::runStep);
  }

  private static void registerProcedure(Administrator administrator, String name, Runnable onEnd) {
    Map<String, Object> definition = new HashMap<>(Values.toJavaMap(Values.fromJson(DEFINITION)));
    definition.putAll(Map.of("name", name, "reselect", name.equals(CHECKED_PROCEDURE)));
    administrator.submitCall(
        "register_procedure", Map.of("definition", definition), _ -> onEnd.run());
  }

  @Override
  public void stop() {
    isStopped = true;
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
    if (run.getRandom().nextInt(6) == 0) {
      checkReport(node);
    } else {
      submitWrite(node);
    }
    run.scheduleTask(run.getRandom().nextInt(2 * MEAN_PAUSE_MILLIS), this::runStep);
  }

  private void submitWrite(String node) {
    String action = run.drawElement(List.of("add", "add", "add", "add", "scan", "lookup", "range"));
    // A checked write reads every key, so it has no phantoms, and most writes must be unchecked.
    boolean isChecked = !action.equals("add") && run.getRandom().nextInt(3) == 0;
    List<String> orderedIds = action.equals("scan") ? IDS : IDS.reversed();
    Map<String, Object> arguments =
        Map.of(
            "p",
            PARTITION,
            "action",
            action,
            "id",
            run.drawElement(IDS),
            "limit",
            1 + run.getRandom().nextInt(3),
            "checked_ids",
            isChecked ? orderedIds : List.of());
    writes.submitCall(node, isChecked ? CHECKED_PROCEDURE : PROCEDURE, arguments);
  }

  private void checkReport(String node) {
    ReadView view = run.getRandom().nextBoolean() ? ReadView.TENTATIVE : ReadView.COMMITTED;
    run.cluster()
        .<RecordResult>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.getRecord(CONTEXT, REPORT_KEY, view, responder),
            answer -> {
              byte[] value = answer.value() == null ? null : answer.value().value();
              if (value == null) {
                return;
              }
              ValueNode report = ValueNode.decode("report", value);
              if (report.getField("checked").getLong(0, Long.MAX_VALUE) > 0) {
                run.recorder().incrementCount("range_read_reports");
              }
              if (report.getField("differences").getLong(0, Long.MAX_VALUE) > 0) {
                run.recorder()
                    .addViolation(
                        Check.CONSISTENT_VIEW,
                        "in the %s view of %s, a range read differed from reads of its keys"
                            .formatted(view, node));
              }
            });
  }
}
