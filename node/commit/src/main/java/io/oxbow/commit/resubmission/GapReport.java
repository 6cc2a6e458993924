package io.oxbow.commit.resubmission;

import com.google.protobuf.ByteString;
import io.oxbow.api.ErrorCode;
import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.admission.SiteReports;
import io.oxbow.commit.requests.CommitReads;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.GapListings;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.GapListing;
import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.replication.wire.SiteSummary;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers an admin's questions about gaps; docs/operators/gaps.md lists the fields. */
public final class GapReport {
  private static final int MAX_PAGE_WRITES = 1000;
  private static final HexFormat HEX = HexFormat.of();

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final CommitReads reads;
  private final Admission admission;

  public GapReport(
      EventLoop loop, CommitState state, Executor readers, CommitReads reads, Admission admission) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.reads = reads;
    this.admission = admission;
  }

  /** Runs {@code command} on the main loop, or returns false if it is not about a gap. */
  public boolean tryCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    if (!command.equals("gap-status") && !command.equals("gap-writes")) {
      return false;
    }
    // Successive requests may reach different members, so each reads the latest state.
    reads.readLatestCsn(
        Responders.create((_, _) -> runCommand(command, arguments, responder), responder::refuse));
    return true;
  }

  /**
   * Returns the nodes of {@code sites} that neither follow {@code restore} nor have resubmitted.
   */
  static List<String> listMissingNodes(
      List<SiteRecord> sites, GapRecords records, RestoreRecord restore, SiteReports reports) {
    List<String> missingNodes = new ArrayList<>();
    for (SiteRecord site : sites) {
      // Release 0.1.0 registered a site without its nodes.
      Set<String> nodes =
          new TreeSet<>(site.nodes().isEmpty() ? List.of(site.name()) : site.nodes());
      nodes.addAll(site.history().listUploadingRemovedNodes(records.catalog()));
      nodes.removeIf(node -> records.hasResubmittedSince(node, restore.getStartCsn()));
      SiteSummary summary = reports.findSummary(site.name());
      for (SiteNodeState node :
          summary == null ? List.<SiteNodeState>of() : summary.getReport().getNodesList()) {
        if (node.getHistoryId() == restore.historyId()) {
          nodes.removeAll(List.of(node.getName(), site.name()));
        }
      }
      missingNodes.addAll(nodes);
    }
    return missingNodes;
  }

  private void runCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    RestoreRecord latest = state.getApplied().catalog().getRestores().findLatest();
    if (latest == null) {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "the commit group has never been restored, so it has no gap"));
    } else if (!(arguments.getOrDefault("after", "") instanceof String after)
        || !after.matches("([0-9a-f]{2}){0,600}")) {
      responder.refuse(
          new Refusal(ErrorCode.INVALID, "after must be the previous page's next", "after", 0));
    } else if (command.equals("gap-status")) {
      readState(
          () -> GapRecords.readRecords(state),
          records -> responder.respond(describeStatus(records), SessionToken.EMPTY));
    } else {
      readState(
          () -> state.readView(view -> listWrites(view, HEX.parseHex(after))),
          page -> responder.respond(page, SessionToken.EMPTY));
    }
  }

  private <T> void readState(Supplier<T> reader, Consumer<T> onRead) {
    readers.execute(
        () -> {
          T result = reader.get();
          loop.execute(() -> onRead.accept(result));
        });
  }

  private Map<String, Object> describeStatus(GapRecords records) {
    Restores restores = records.catalog().getRestores();
    RestoreRecord latest = Objects.requireNonNull(restores.findLatest());
    List<NodeProgress> nodes =
        records.progressByNode().values().stream()
            .map(GapRecords.StoredProgress::progress)
            .toList();
    Map<String, Object> status = new LinkedHashMap<>();
    status.put("history_id", HEX.toHexDigits(latest.historyId()));
    status.put("fork_csn", latest.forkCsn());
    status.put("confirmed", records.confirmation().csn() > latest.getStartCsn());
    status.put("serves_sites", latest.authorized());
    status.put("lost_csns", listLostRanges(nodes, restores));
    status.put(
        "missing_nodes",
        listMissingNodes(records.catalog().getSites(), records, latest, admission.getReports()));
    status.put("unconfirmed_nodes", records.listUnconfirmedNodes());
    for (NodeProgress.State progress :
        List.of(
            NodeProgress.State.FORKED,
            NodeProgress.State.AWAITS_UPGRADE,
            NodeProgress.State.UNRELATED)) {
      String name =
          progress == NodeProgress.State.AWAITS_UPGRADE ? "outdated" : formatName(progress);
      status.put(name + "_nodes", selectNodes(nodes, node -> node.getState() == progress));
    }
    status.put(
        "resubmitted_nodes",
        selectNodes(
            nodes, node -> records.hasResubmittedSince(node.getNodeName(), latest.getStartCsn())));
    status.put("incomplete_nodes", selectNodes(nodes, NodeProgress::getIncomplete));
    status.put(
        "catalog_changes",
        records.lostChanges().stream()
            .map(
                lost ->
                    Map.of(
                        "key",
                        lost.change().getKey(),
                        "csn",
                        lost.change().getCsn(),
                        "is_deletion",
                        lost.change().getDigest() == LostCatalogChanges.DELETION_DIGEST,
                        "status",
                        formatName(lost.status()),
                        "blocking",
                        lost.isBlocking()))
            .toList());
    return status;
  }

  private static List<String> selectNodes(
      List<NodeProgress> nodes, Predicate<NodeProgress> filter) {
    return nodes.stream().filter(filter).map(NodeProgress::getNodeName).toList();
  }

  /**
   * Returns the first and last CSN that each gap may have lost. No node knows the last commit of
   * headquarters, so a range reaches to the restore's start.
   */
  private static List<List<Long>> listLostRanges(List<NodeProgress> nodes, Restores restores) {
    return restores.listRecords().stream()
        .filter(
            restore ->
                !restore.isExact()
                    || nodes.stream()
                        .anyMatch(node -> restore.equals(restores.findFork(node.getOfferedCsn()))))
        .map(restore -> List.of(restore.forkCsn() + 1, restore.getStartCsn() - 1))
        .toList();
  }

  private Map<String, Object> listWrites(StateView view, byte[] afterKey) {
    List<Map<String, Object>> writes = new ArrayList<>();
    long bytes = 0;
    List<GapListings> lists =
        state.getApplied().catalog().listReplicaSets().stream()
            .map(GapListings::new)
            .sorted(Comparator.comparing(GapListings::getPrefix))
            .toList();
    for (GapListings list : lists) {
      KeyRange range = KeyRange.ofPrefix(list.getPrefix());
      if (Arrays.compareUnsigned(afterKey, range.endKey()) >= 0) {
        continue;
      }
      if (Arrays.compareUnsigned(afterKey, range.startKey()) > 0) {
        range = range.startAfter(RecordKey.wrap(afterKey));
      }
      try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
        for (Effect record; (record = cursor.readNextLive()) != null; ) {
          writes.add(describeWrite(list.replicaSet(), record));
          bytes += record.getSizeBytes();
          if (writes.size() >= MAX_PAGE_WRITES || bytes >= CommittedReads.MAX_PAGE_BYTES) {
            return Map.of("writes", writes, "next", HEX.formatHex(record.key().getEncoded()));
          }
        }
      }
    }
    return Map.of("writes", writes);
  }

  private static Map<String, Object> describeWrite(String replicaSet, Effect record) {
    GapListing listing = GapListings.decodeListing(record.getLiveValue());
    SessionKey session = SetRecords.getKeySession(record.key());
    long sequence = SetRecords.getKeyNumber(record.key());
    Map<String, Object> write = new LinkedHashMap<>();
    write.put("kind", formatName(listing.getKind()));
    write.put("replica_set", replicaSet);
    write.put("principal", session.getPrincipal());
    write.put("session", session.getSession());
    write.put("sequence", sequence);
    write.put("listed_csn", record.version());
    if (!listing.getProcedure().isEmpty()) {
      write.put("procedure", listing.getProcedure());
    }
    write.compute("previous", (_, _) -> describeVerdict(sequence, listing.getPreviousVerdict()));
    write.compute("current", (_, _) -> describeVerdict(sequence, listing.getCurrentVerdict()));
    return write;
  }

  private static @Nullable Map<String, Object> describeVerdict(long sequence, ByteString encoded) {
    Verdict verdict = VerdictCodec.decodeVerdict(sequence, encoded);
    if (verdict == null) {
      return null;
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("csn", verdict.csn());
    fields.put("outcome", formatName(verdict.outcome()));
    byte[] detail = verdict.detail();
    fields.compute(
        verdict.outcome() == Outcome.CONFLICT ? "reason" : "result",
        (_, _) -> detail == null ? null : Values.toJava(detail));
    return fields;
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
