package io.oxbow.simulator;

import static io.oxbow.simulator.RestoreRunbook.MEMBERS;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** A fleet of three sites, whose backup holds a stock of 100, and the steps of its recovery. */
abstract class RecoveryTestBase {
  static final String OTHER_NODE = "site-002-a";

  /** Segments of 4 KiB, so that a few dozen writes leave the tentative log. */
  static final SiteSettings SETTINGS =
      SettingsRecords.replaceComponents(
          SiteSettings.DEFAULTS, Map.of("logRetentionBytes", 16L << 10));

  @TempDir Path backup;
  RestoreRunbook runbook;
  RecoveryCluster fleet;
  SimulatedNetwork network;

  /** The CSN of the last {@link #commitCall}. */
  long lastCsn;

  private final Map<String, Long> lastSequences = new HashMap<>();
  private int restoreCount;

  void startFleet(SiteSettings settings) {
    runbook = RestoreRunbook.startFleetAndBackUp(1, settings, backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  /** Acknowledged verdicts expire after 5 seconds. */
  void startFleetWithExpiringVerdicts() {
    RetentionSettings retention =
        SettingsRecords.replaceComponents(
            RecoveryCluster.COMMIT_SETTINGS.retention(),
            Map.of("acknowledgedVerdictMillis", 5000L, "sweepMillis", 100));
    CommitSettings settings =
        SettingsRecords.replaceComponents(
            RecoveryCluster.COMMIT_SETTINGS, Map.of("retention", retention));
    runbook = RestoreRunbook.startFleetAndBackUp(1, SETTINGS, settings, backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  void startFleetWithArchive(Path archive) {
    startFleetWithArchive(archive, Map.of());
  }

  /** {@code components} replace those of the commit nodes' settings. */
  void startFleetWithArchive(Path archive, Map<String, Object> components) {
    CommitSettings settings =
        SettingsRecords.replaceComponents(RecoveryCluster.COMMIT_SETTINGS, components);
    WriteLogSettings writeLog =
        SettingsRecords.replaceComponents(
            settings.writeLog(), Map.of("archiveDirectory", archive.toString()));
    runbook =
        RestoreRunbook.startFleetAndBackUp(
            1,
            SETTINGS,
            SettingsRecords.replaceComponents(settings, Map.of("writeLog", writeLog)),
            backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  /** Replaces the group, heals the network and confirms the gap. */
  PendingRestore restoreFromArchive(ArchiveReplay replay) {
    PendingRestore restore = restoreGroup(replay);
    confirmGap(600);
    return restore;
  }

  /** Reserves the whole stock of 100 at headquarters, for {@code site}. */
  void reserveStockForSite(String reservationId, String site, long lifetimeMillis) {
    long nowMillis =
        fleet.simulation.getNode("hq-1").getEnvironment().getClock().getWallClockMillis();
    commitCall(
        "hq-1",
        "reserve_stock",
        Map.of(
            "partition",
            "global",
            "sku",
            "bolt",
            "quantity",
            100,
            "reservation_id",
            reservationId,
            "for_site",
            site,
            "expires_at",
            Instant.ofEpochMilli(nowMillis + lifetimeMillis).toString()));
  }

  void recoverGroup(long waitSeconds) {
    restoreGroup();
    confirmGap(waitSeconds);
  }

  Map<String, Object> getStatus() {
    return runbook.runCommand("gap-status", Map.of());
  }

  /** Returns the keys of the lost catalog changes that keep the sites from resubmitting. */
  List<Object> listBlockingChanges() {
    return ((List<?>) getStatus().get("catalog_changes"))
        .stream()
            .map(change -> (Map<?, ?>) change)
            .filter(change -> change.get("blocking").equals(true))
            .<Object>map(change -> change.get("key") + " " + change.get("status"))
            .toList();
  }

  int countResubmittedNodes() {
    return ((List<?>) getStatus().get("resubmitted_nodes")).size();
  }

  List<List<String>> listCauseCodes(String node) {
    return listExceptions(node).stream().map(RecoveredState::listCauseCodes).toList();
  }

  List<String> listWrites() {
    return ((List<?>) runbook.runCommand("gap-writes", Map.of()).get("writes"))
        .stream()
            .map(write -> (Map<?, ?>) write)
            .map(
                write ->
                    write.get("kind") + " " + write.get("session") + " " + write.get("sequence"))
            .toList();
  }

  static WriteRequest createReservation(String session, long sequence, long quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "reserve_stock",
        Map.of(
            "partition",
            "global",
            "sku",
            "bolt",
            "reservation_id",
            session + sequence,
            "quantity",
            quantity));
  }

  /** Commits a call as the next write of the session of the node's site. */
  WriteRequest commitCall(String node, String procedure, Map<String, ?> arguments) {
    String session = "calls-" + fleet.simulation.getNode(node).getSite() + "-" + restoreCount;
    WriteRequest request =
        WriteRequest.createCall(
            session, lastSequences.merge(session, 1L, Long::sum), procedure, arguments);
    lastCsn = fleet.commitWrite(node, request).csn();
    return request;
  }

  /** Returns the verdict that the commit group has for a write of {@link NodePair#CONTEXT}. */
  WriteStatus getVerdict(WriteRequest write) {
    return fleet.sendRequest(
        "hq-1",
        (service, responder) ->
            service.getWrite(NodePair.CONTEXT, write.session(), write.sequence(), 0, responder));
  }

  List<ExceptionRecord> listExceptions(String node) {
    return fleet.sendRequest(
        node, (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 100, responder));
  }

  PendingRestore restoreGroup() {
    restoreCount++;
    return runbook.restoreGroup();
  }

  PendingRestore restoreGroup(ArchiveReplay replay) {
    restoreCount++;
    MEMBERS.forEach(fleet::wipeNode);
    network.healAll();
    long randomBits = fleet.simulation.getRandom().nextLong();
    PendingRestore restore =
        Backups.restoreBackup(backup, replay, fleet.getDisk("hq-1"), MEMBERS, randomBits, 0);
    fleet.startNodes(MEMBERS);
    return restore;
  }

  void confirmGap(long waitSeconds) {
    runbook.confirmGap(waitSeconds);
  }
}
