package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Registers and drops indexes at random times, over the records that other participants change. It
 * compares look-ups at every node with what a scan of the same view implies.
 */
final class IndexAudit implements Participant {
  private static final int MEAN_CHANGE_PAUSE_MILLIS = 3000;
  private static final int MEAN_READ_PAUSE_MILLIS = 40;
  private static final int SCAN_LIMIT = 10_000;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("index-audit"), SessionToken.EMPTY);

  /** An index on string fields of the records. One that lacks a field has no entry. */
  private record Definition(String name, String prefix, List<String> fieldNames) {}

  /** The editor's fields move between heads and bodies, and are sometimes absent. */
  private static final List<Definition> DEFINITIONS =
      List.of(
          new Definition("by_text", "record/", List.of("f3", "f11")),
          new Definition("by_label", "record/", List.of("label")),
          new Definition("by_location", "pallet/", List.of("location")),
          new Definition("by_sku", "reservation/", List.of("sku")));

  private final RunContext run;
  private final Administrator administrator;

  /** Each registration takes a new name, since the previous index may still be being dropped. */
  private final Map<Definition, String> registeredNames = new HashMap<>();

  private int registrationCount;
  private boolean isStopped;

  IndexAudit(RunContext run, Administrator administrator) {
    this.run = run;
    this.administrator = administrator;
    changeIndex();
    compareLookup();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void changeIndex() {
    if (isStopped) {
      return;
    }
    Definition index = run.drawElement(DEFINITIONS);
    String droppedName = registeredNames.remove(index);
    if (droppedName == null) {
      String indexName = index.name() + "_" + ++registrationCount;
      registeredNames.put(index, indexName);
      List<String> fields = index.fieldNames().stream().map(name -> "value." + name).toList();
      administrator.submitCall(
          "register_index",
          Map.of("name", indexName, "prefix", index.prefix(), "fields", fields),
          _ -> scheduleChange());
    } else {
      administrator.submitCall("drop_index", Map.of("name", droppedName), _ -> scheduleChange());
    }
  }

  private void scheduleChange() {
    run.scheduleTask(run.getRandom().nextInt(2 * MEAN_CHANGE_PAUSE_MILLIS), this::changeIndex);
  }

  private void compareLookup() {
    if (isStopped) {
      return;
    }
    run.scheduleTask(run.getRandom().nextInt(2 * MEAN_READ_PAUSE_MILLIS), this::compareLookup);
    Definition index = run.drawElement(DEFINITIONS);
    String indexName = registeredNames.get(index);
    if (indexName == null) {
      return;
    }
    String node = run.drawElement(run.cluster().getNodes()).getName();
    String partition =
        index.prefix().equals("record/")
            ? PermissionChanges.PROBE_PARTITION
            : SimulatedCluster.SHARED_PARTITION;
    ReadView view = run.getRandom().nextBoolean() ? ReadView.TENTATIVE : ReadView.COMMITTED;
    ScanRequest scan = new ScanRequest(partition, index.prefix(), null, SCAN_LIMIT, view);
    ScanRequest lookup = new ScanRequest(partition, "[]", null, SCAN_LIMIT, view, indexName);
    List<RecordPage> scanned = new ArrayList<>();
    run.cluster()
        .<RecordPage>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> {
              // A site reads both within this task. A remote read has no tentative records.
              service.scanRecords(CONTEXT, scan, new PageCollector(scanned));
              service.scanRecords(CONTEXT, lookup, responder);
            },
            answer -> {
              RecordPage page = answer.value();
              if (page != null && index.prefix().equals("pallet/")) {
                recordPalletRead(node, view, page);
              }
              if (page != null && !scanned.isEmpty() && scanned.getFirst().csn() == page.csn()) {
                comparePages(node + "'s " + view + " view", index, scanned.getFirst(), page);
              }
            });
  }

  /** Every pallet has an entry, so the history checker's model must agree as with a scan. */
  private void recordPalletRead(String node, ReadView view, RecordPage page) {
    run.recorder()
        .recordEvent(
            new HistoryEvent.Read(
                node,
                view == ReadView.TENTATIVE,
                SimulatedCluster.SHARED_PARTITION,
                "pallet/",
                HistoryEvent.Extent.PREFIX,
                page.csn(),
                Recorder.toReadRecords(
                    page.records().stream()
                        .sorted(Comparator.comparing(RecordResult::key))
                        .toList()),
                HistoryEvent.SessionContext.NONE));
  }

  private void comparePages(String source, Definition index, RecordPage scan, RecordPage lookup) {
    // The sort is stable, and the scan is in key order.
    List<RecordResult> expected =
        scan.records().stream()
            .filter(record -> !Arrays.asList(listFields(index, record)).contains(null))
            .sorted(Comparator.comparing(record -> listFields(index, record), Arrays::compare))
            .toList();
    run.recorder().incrementCount("index_lookups");
    if (expected.stream().anyMatch(RecordResult::tentative)) {
      run.recorder().incrementCount("tentative_index_lookups");
    }
    if (!Recorder.toReadRecords(expected).equals(Recorder.toReadRecords(lookup.records()))) {
      run.recorder()
          .addViolation(
              Check.CONSISTENT_VIEW,
              "index %s in %s at CSN %d lists %s, but a scan implies %s"
                  .formatted(
                      index.name(),
                      source,
                      scan.csn(),
                      listKeys(lookup.records()),
                      listKeys(expected)));
    }
  }

  private static String[] listFields(Definition index, RecordResult record) {
    Map<String, ?> value = Values.toJavaMap(Objects.requireNonNull(record.value()));
    return index.fieldNames().stream().map(value::get).toArray(String[]::new);
  }

  private static List<RecordKey> listKeys(List<RecordResult> records) {
    return records.stream().map(RecordResult::key).toList();
  }

  private record PageCollector(List<RecordPage> pages) implements Responder<RecordPage> {
    @Override
    public void respond(RecordPage page, SessionToken token) {
      pages.add(page);
    }

    @Override
    public void refuse(Refusal refusal) {
      // Without the scan, nothing is compared.
    }
  }
}
