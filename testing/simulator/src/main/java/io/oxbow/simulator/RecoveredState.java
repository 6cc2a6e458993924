package io.oxbow.simulator;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.ScanRequest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Describes everything in the commit group's state that a recovery must reproduce, without CSNs.
 */
final class RecoveredState {
  private RecoveredState() {}

  static Map<String, String> describeState(StateView view, Collection<String> partitions) {
    Map<String, String> items = new TreeMap<>();
    for (String partition : partitions) {
      addRecords(view, partition, items);
    }
    Catalog catalog = CommittedReads.loadCatalog(view);
    catalog
        .getIndexes()
        .forEach(index -> items.put("index " + index.name(), index.state() + " " + index.fields()));
    catalog
        .getLatestProcedures()
        .forEach(record -> items.put("procedure " + record.name(), "version " + record.version()));
    catalog
        .getSites()
        .forEach(site -> items.put("site " + site.name(), Values.toJson(site.encode())));
    for (Effect call :
        view.scan(RecordKey.of(ScheduledCalls.PARTITION, ""), null, Integer.MAX_VALUE)) {
      String key = call.key().getKey();
      items.put("call " + key.substring(key.lastIndexOf('/')), Values.toJson(call.getLiveValue()));
    }
    SimulatedCluster.SITES.forEach(set -> addExceptions(view, new SetRecords(set), items));
    addExceptions(view, new SetRecords(Catalog.HEADQUARTERS), items);
    return items;
  }

  static List<String> listCauseCodes(ExceptionRecord listed) {
    return listed.causes().stream()
        .map(cause -> String.valueOf(Values.toJavaMap(cause).get("code")))
        .toList();
  }

  private static void addRecords(StateView view, String partition, Map<String, String> items) {
    String after = null;
    RecordPage page;
    do {
      page =
          CommittedReads.scanRecords(
              view, new ScanRequest(partition, "", after, 1000, ReadView.COMMITTED));
      for (RecordResult record : page.records()) {
        after = record.key().getKey();
        items.put("record " + record.key(), Values.toJson(Objects.requireNonNull(record.value())));
      }
    } while (!page.records().isEmpty());
  }

  private static void addExceptions(StateView view, SetRecords set, Map<String, String> items) {
    for (Effect record : view.scan(set.getExceptionPrefix(), null, Integer.MAX_VALUE)) {
      ExceptionRecord listed = ExceptionRecord.decode(record.getLiveValue());
      byte[] resolution =
          view.readValue(set.createResolutionKey(SetRecords.getKeyNumber(record.key())));
      items.put(
          "exception %s of %s %s"
              .formatted(set.getReplicaSet(), listed.write(), listed.computeId()),
          listCauseCodes(listed)
              + (resolution == null ? " open" : " " + ExceptionResolution.decode(resolution)));
    }
  }
}
