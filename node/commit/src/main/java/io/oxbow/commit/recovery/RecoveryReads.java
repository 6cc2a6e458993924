package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.api.ErrorCode;
import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.requests.CommitReads;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CsnRanges;
import io.oxbow.replication.wire.ListedWrite;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the operator's questions about a recovery; docs/operators/operations.md lists the fields.
 */
public final class RecoveryReads {
  private static final int MAX_LISTED_RANGES = 1000;
  private static final int MAX_PAGE_WRITES = 1000;

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final CommitReads reads;
  private final Admission admission;

  public RecoveryReads(
      EventLoop loop, CommitState state, Executor readers, CommitReads reads, Admission admission) {
    this.admission = admission;
    this.reads = reads;
    this.loop = loop;
    this.state = state;
    this.readers = readers;
  }

  /** Runs {@code command} on the main loop, or returns false if it is not about a recovery. */
  public boolean tryCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    if (!List.of("recovery-status", "recovery-missing-csns", "recovery-verdicts")
        .contains(command)) {
      return false;
    }
    // Successive requests may reach different members, so each reads the latest state.
    reads.readLatestCsn(
        new Responder<>() {
          @Override
          public void respond(Long csn, SessionToken token) {
            runCommand(command, arguments, responder);
          }

          @Override
          public void refuse(Refusal refusal) {
            responder.refuse(refusal);
          }
        });
    return true;
  }

  private void runCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    Catalog catalog = state.getApplied().catalog();
    RestoreRecord restore = catalog.getRestores().findLatest();
    if (restore == null || catalog.getRestores().findLatestRecovered() == null) {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "no recovery has started in this history; see `oxbow admin recover`"));
    } else if (!(arguments.getOrDefault("after", "") instanceof String after)
        || !after.matches("([0-9a-f]{2}){0,400}")) {
      responder.refuse(
          new Refusal(ErrorCode.INVALID, "after must be the previous page's next", "after", 0));
    } else {
      RecoveryRecords keys = new RecoveryRecords(restore.generation());
      Set<String> heldUploadSets = listHeldUploadSets(catalog);
      Function<StateView, Map<String, Object>> reader =
          view ->
              switch (command) {
                case "recovery-status" ->
                    describeStatus(view, keys, catalog, restore, heldUploadSets);
                case "recovery-missing-csns" -> listMissingCsns(view, keys, catalog.getRestores());
                default -> listVerdicts(view, keys, HexFormat.of().parseHex(after));
              };
      readers.execute(
          () -> {
            Map<String, Object> result = state.readView(reader);
            loop.execute(() -> responder.respond(result, SessionToken.EMPTY));
          });
    }
  }

  private Set<String> listHeldUploadSets(Catalog catalog) {
    return admission.hasAllReports() ? Set.of() : admission.getReports().listHeldSets(catalog);
  }

  private static Map<String, Object> describeStatus(
      StateView view,
      RecoveryRecords keys,
      Catalog catalog,
      RestoreRecord restore,
      Set<String> heldUploadSets) {
    RecoveryTotals totals = keys.readTotals(view);
    Map<String, Effect> nodeRecords = keys.readNodeRecords(view);
    // A restore without a recovery still waits for the nodes that the last recovery missed.
    RestoreRecord recovered = Objects.requireNonNull(catalog.getRestores().findLatestRecovered());
    Set<String> reportedNodes = new HashSet<>();
    for (int generation = recovered.generation(); generation <= keys.generation(); generation++) {
      reportedNodes.addAll(new RecoveryRecords(generation).readNodeRecords(view).keySet());
    }
    Map<String, Object> status = new LinkedHashMap<>();
    status.put("history_id", HexFormat.of().toHexDigits(restore.historyId()));
    status.put("fork_csn", restore.forkCsn());
    status.put("authorized", restore.authorized());
    status.put("reported_copies", totals.getReportedCount());
    status.put("recovered_writes", totals.getExecutedCount());
    status.put("changed_verdicts", totals.getChangedCount());
    status.put("unknown_verdicts", totals.getUnknownCount());
    status.put("reported_node_count", nodeRecords.size());
    status.put(
        "missing_nodes",
        Stream.of(
                catalog.getSites(),
                RecoveryRoster.readRetiredSites(view, catalog, restore.forkCsn(), Long.MAX_VALUE))
            .flatMap(List::stream)
            // Release 0.1.0 registered a site without its nodes.
            .flatMap(
                site -> site.nodes().isEmpty() ? Stream.of(site.name()) : site.nodes().stream())
            .filter(node -> !reportedNodes.contains(node))
            .toList());
    status.put(
        "unreplayed_nodes",
        selectNodes(nodeRecords, record -> record.version() > totals.getFinishedCsn()));
    status.put(
        "incomplete_nodes",
        selectNodes(nodeRecords, record -> decodeReport(record).getIncomplete()));
    status.put(
        "held_replica_sets",
        Stream.concat(totals.getHeldReplicaSetsList().stream(), heldUploadSets.stream())
            .distinct()
            .sorted()
            .toList());
    List<String> blockers = new ArrayList<>(RecoveryBlockers.listBlockers(view, restore));
    if (!List.of().equals(status.get("missing_nodes"))) {
      blockers.addAll(RecoveryBlockers.listReplayBlockers(view, restore));
    }
    status.put("blockers", blockers);
    return status;
  }

  private static List<String> selectNodes(
      Map<String, Effect> records, Predicate<Effect> condition) {
    return records.keySet().stream()
        .filter(node -> condition.test(Objects.requireNonNull(records.get(node))))
        .toList();
  }

  private static NodeReport decodeReport(Effect record) {
    return RecoveryRecords.decodeValue(NodeReport.parser(), record.value());
  }

  /** Lists the lost CSNs, up to the highest that a node has seen, that no reported verdict has. */
  private static Map<String, Object> listMissingCsns(
      StateView view, RecoveryRecords keys, Restores restores) {
    NavigableMap<Long, Long> lastByFirst = new TreeMap<>();
    for (Effect record : keys.readNodeRecords(view).values()) {
      long csn = decodeReport(record).getOfferedCsn();
      RestoreRecord fork = restores.findFork(csn);
      long startCsn = Histories.getStartCsn(Histories.getGeneration(csn));
      if (fork != null && csn > startCsn) {
        lastByFirst.merge(Math.max(fork.forkCsn(), startCsn) + 1, csn, Math::max);
      }
    }
    try (StateCursor cursor =
        view.openCursor(
            KeyRange.ofPrefix(keys.getRangesPrefix()), StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        CsnRanges ranges = RecoveryRecords.decodeValue(CsnRanges.parser(), record.value());
        for (int index = 0; index < ranges.getFirstCsnsCount(); index++) {
          removeRange(lastByFirst, ranges.getFirstCsns(index), ranges.getLastCsns(index));
        }
      }
    }
    return Map.of(
        "count",
        lastByFirst.entrySet().stream()
            .mapToLong(range -> range.getValue() - range.getKey() + 1)
            .sum(),
        "range_count",
        lastByFirst.size(),
        "ranges",
        lastByFirst.entrySet().stream()
            .limit(MAX_LISTED_RANGES)
            .map(range -> List.of(range.getKey(), range.getValue()))
            .toList());
  }

  private static void removeRange(NavigableMap<Long, Long> lastByFirst, long first, long last) {
    for (Map.Entry<Long, Long> range;
        (range = lastByFirst.floorEntry(last)) != null && range.getValue() >= first; ) {
      lastByFirst.remove(range.getKey());
      if (range.getValue() > last) {
        lastByFirst.put(last + 1, range.getValue());
      }
      if (range.getKey() < first) {
        lastByFirst.put(range.getKey(), first - 1);
      }
    }
  }

  private static Map<String, Object> listVerdicts(
      StateView view, RecoveryRecords keys, byte[] after) {
    KeyRange range =
        KeyRange.ofPrefix(keys.getListedPrefix())
            .startAfter(RecordKey.of(RecoveryRecords.PARTITION, after));
    List<Map<String, Object>> writes = new ArrayList<>();
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      long bytes = 0;
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        writes.add(
            describeWrite(RecoveryRecords.decodeValue(ListedWrite.parser(), record.value())));
        bytes += record.getSizeBytes();
        if (writes.size() >= MAX_PAGE_WRITES || bytes >= CommittedReads.MAX_PAGE_BYTES) {
          return Map.of(
              "writes", writes, "next", HexFormat.of().formatHex(record.key().getKeyBytes()));
        }
      }
    }
    return Map.of("writes", writes);
  }

  private static Map<String, Object> describeWrite(ListedWrite listed) {
    SessionKey session = SessionKey.wrap(listed.getSessionKey().toByteArray());
    Map<String, Object> write = new LinkedHashMap<>();
    write.put("kind", listed.getPreviousVerdict().isEmpty() ? "unknown" : "changed");
    write.put("principal", session.getPrincipal());
    write.put("session", session.getSession());
    write.put("sequence", listed.getSequence());
    write.put("site", listed.getSite());
    write.put("procedure", listed.getProcedure());
    write.compute(
        "previous", (_, _) -> describeVerdict(listed.getSequence(), listed.getPreviousVerdict()));
    write.compute(
        "current", (_, _) -> describeVerdict(listed.getSequence(), listed.getCurrentVerdict()));
    return write;
  }

  private static @Nullable Map<String, Object> describeVerdict(long sequence, ByteString encoded) {
    Verdict verdict = ReportCodec.decodeVerdict(sequence, encoded);
    if (verdict == null) {
      return null;
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("csn", verdict.csn());
    fields.put("outcome", verdict.outcome().name().toLowerCase(Locale.ROOT));
    byte[] detail = verdict.detail();
    fields.compute(
        verdict.outcome() == Outcome.CONFLICT ? "reason" : "result",
        (_, _) -> detail == null ? null : Values.toJava(detail));
    return fields;
  }
}
