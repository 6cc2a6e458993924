package io.oxbow.freight;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.analysis.RevertPlanner;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordChange;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A commit group and three sites that can be cut, without nodes or a network. A site holds its own
 * partition and the transit partition. A predicted conflict binds, so it is not submitted.
 */
final class CutFleet {
  static final String TRANSIT = "transit";

  /** Its partition has no owner. The other sites own theirs. */
  static final String SHARED_SITE = "c";

  static final List<String> SITES = List.of("a", "b", SHARED_SITE);

  private static final Catalog INITIAL_CATALOG = createCatalog();

  /** A write that the commit group has decided, with the records before and after it. */
  record Commit(
      long csn,
      Write write,
      Execution execution,
      Map<RecordKey, byte[]> before,
      Map<RecordKey, byte[]> after) {}

  private record Pending(Write write, Consumer<Commit> onVerdict) {}

  private record View(
      Catalog catalog, long csn, Map<RecordKey, byte[]> records, List<Pending> pendingWrites) {}

  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor siteExecutor = WriteExecutor.createForSite();
  private final WriteExecutor commitExecutor = WriteExecutor.createForCommitGroup();
  private final Map<String, View> viewsByCutSite = new HashMap<>();
  private Map<RecordKey, byte[]> records = new HashMap<>();
  private Catalog catalog = INITIAL_CATALOG;
  private long csn = 1000;
  private long sequence;

  void cutSite(String site) {
    viewsByCutSite.put(site, getView(site));
  }

  void healSite(String site) {
    View view = viewsByCutSite.remove(site);
    if (view != null) {
      view.pendingWrites().forEach(each -> each.onVerdict().accept(commitWrite(each.write())));
    }
  }

  /** Returns the worker's answer. If that is yes, {@code onVerdict} gets the verdict later. */
  boolean submitCall(
      String site, String procedure, Map<String, ?> arguments, Consumer<Commit> onVerdict) {
    View view = getView(site);
    Write write = createWrite(view.catalog(), view.csn(), site, procedure, arguments);
    Execution prediction = siteExecutor.execute(view.catalog(), write, view.records()::get);
    if (!prediction.isSuccess()) {
      return false;
    }
    Write accepted = Write.wrap(write.withPrediction(prediction).getEncoded());
    if (viewsByCutSite.containsKey(site)) {
      applyEffects(prediction, view.records());
      view.pendingWrites().add(new Pending(accepted, onVerdict));
    } else {
      onVerdict.accept(commitWrite(accepted));
    }
    return true;
  }

  Commit commitAtHeadquarters(String procedure, Map<String, ?> arguments) {
    return commitWrite(createWrite(catalog, csn, Catalog.HEADQUARTERS, procedure, arguments));
  }

  /**
   * Returns whether the write is reverted. A revert that would wait for a cut site is not begun.
   */
  boolean revertWrite(Commit commit) throws RevertPlanner.NotRevertibleException {
    List<RecordChange> changes =
        commit.execution().copyEffects().keySet().stream()
            .map(key -> new RecordChange(key, commit.before().get(key), commit.after().get(key)))
            .toList();
    RevertStep step =
        new RevertPlanner(catalog)
            .planSteps(
                commit.csn(),
                commit.write(),
                commit.execution().getResult(),
                changes,
                commit.after()::get)
            .getFirst();
    if (step.replicaSets().stream().anyMatch(viewsByCutSite::containsKey)) {
      return false;
    }
    runPhase(step, RevertStep.Phase.ANNOUNCE);
    for (String replicaSet : step.replicaSets()) {
      long round = Seal.readFrom(records::get, replicaSet).requestedRound();
      records.put(Seal.createKey(replicaSet), new Seal(round, Map.of(), 0, 0, round).encode());
    }
    boolean isReverted = runPhase(step, RevertStep.Phase.APPLY);
    runPhase(step, RevertStep.Phase.CANCEL);
    return isReverted;
  }

  /** Returns the committed record, or an empty map. */
  Map<String, Object> readCommitted(String partition, String key) {
    return readRecord(records, partition, key);
  }

  /** Returns the record of its own partition that {@code site} sees, or an empty map. */
  Map<String, Object> readAtSite(String site, String key) {
    View view = viewsByCutSite.get(site);
    return readRecord(view == null ? records : view.records(), site, key);
  }

  private static Map<String, Object> readRecord(
      Map<RecordKey, byte[]> rows, String partition, String key) {
    byte[] value = SplitRecords.readRecord(rows::get, RecordKey.of(partition, key));
    return value == null ? Map.of() : Values.toJavaMap(value);
  }

  private View getView(String site) {
    if (viewsByCutSite.containsKey(site)) {
      return viewsByCutSite.get(site);
    }
    Map<RecordKey, byte[]> held = new HashMap<>(records);
    held.keySet().removeIf(key -> !List.of(site, TRANSIT).contains(key.getPartition()));
    return new View(catalog, csn, held, new ArrayList<>());
  }

  private boolean runPhase(RevertStep step, RevertStep.Phase phase) {
    WriteRequest request = step.createRequest(phase, "revert", ++sequence);
    return commitWrite(
            Write.create(request, createCaller(Catalog.HEADQUARTERS), Catalog.HEADQUARTERS, 0))
        .execution()
        .isSuccess();
  }

  private Write createWrite(
      Catalog known, long knownCsn, String site, String procedure, Map<String, ?> arguments) {
    WriteRequest request =
        WriteRequest.createCall("session", ++sequence, procedure, arguments).withCsns(knownCsn, 0);
    try {
      return validator.validate(known, request, createCaller(site), site, sequence);
    } catch (WriteRefusedException e) {
      throw new AssertionError(procedure + " " + arguments, e);
    }
  }

  private Commit commitWrite(Write write) {
    Map<RecordKey, byte[]> before = records;
    Execution execution = commitExecutor.execute(catalog, write, before::get);
    catalog = catalog.withEffects(execution, ++csn);
    records = new HashMap<>(before);
    applyEffects(execution, records);
    return new Commit(csn, write, execution, before, records);
  }

  private static void applyEffects(Execution execution, Map<RecordKey, byte[]> rows) {
    execution.copyEffects().forEach((key, value) -> rows.compute(key, (_, _) -> value));
  }

  private static Caller createCaller(String site) {
    return new Caller("ana", "credential", Role.ADMIN, site);
  }

  private static Catalog createCatalog() {
    Catalog built = FreightPack.createCatalog(List.of());
    long setupCsn = 500;
    for (String site : SITES) {
      List<String> partitions = List.of(site, TRANSIT);
      Map<String, ?> arguments =
          Map.of(
              "site", site,
              "subscriptions", partitions,
              "writable_partitions", partitions,
              "owned_partitions", site.equals(SHARED_SITE) ? List.of() : List.of(site));
      built =
          FreightPack.applyRequest(
              built, WriteRequest.createCall("setup", 1, "put_site", arguments), ++setupCsn);
    }
    Map<String, ?> index =
        Map.of("name", "lots", "prefix", "pallet/", "fields", List.of("value.attributes.lot"));
    try {
      WriteRequest request = WriteRequest.createCall("setup", 1, "register_index", index);
      return FreightPack.applyRequest(built, WriteValidator.compile(request), ++setupCsn);
    } catch (WriteRefusedException e) {
      throw new AssertionError(e);
    }
  }
}
