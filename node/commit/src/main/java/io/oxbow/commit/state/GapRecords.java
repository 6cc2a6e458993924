package io.oxbow.commit.state;

import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogDigest;
import io.oxbow.replication.wire.NodeProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the commit group knows about forked nodes, from the partition of the {@link
 * GapConfirmation}.
 *
 * <ul>
 *   <li>{@code "node/" name}: a {@link NodeProgress}.
 *   <li>{@code "change/" key}: the latest lost {@link CatalogDigest} of that catalog record.
 *   <li>{@code "checked"}: a marker, which is written whenever a resubmission begins. No catalog
 *       change that was recorded before its version blocks another.
 * </ul>
 *
 * @param catalog at least as recent as the records
 */
public record GapRecords(
    Catalog catalog,
    GapConfirmation confirmation,
    Map<String, StoredProgress> progressByNode,
    List<LostChange> lostChanges) {
  public static final RecordKey CHECKED_KEY = createKey("checked");

  public record StoredProgress(NodeProgress progress, long version) {}

  /** {@code isBlocking} unless the change is repeated, or an admin has decided against that. */
  public record LostChange(
      CatalogDigest change, LostCatalogChanges.Status status, boolean isBlocking) {}

  public static RecordKey createNodeKey(String nodeName) {
    return createKey("node/" + nodeName);
  }

  public static RecordKey createChangeKey(String catalogKey) {
    return createKey("change/" + catalogKey);
  }

  public static NodeProgress decodeProgress(byte[] value) {
    return LegacyRecoveryRecords.decodeValue(NodeProgress.parser(), value);
  }

  public static CatalogDigest decodeChange(byte[] value) {
    return LegacyRecoveryRecords.decodeValue(CatalogDigest.parser(), value);
  }

  /** Blocks on the disk. */
  public static GapRecords readRecords(CommitState state) {
    return state.readView(view -> readRecords(view, state.getApplied().catalog()));
  }

  /** Returns the version of each catalog record that an admin's command may delete. */
  public static Map<String, Long> readDeletableVersions(StateView view) {
    Map<String, Long> versionsByName = new TreeMap<>();
    for (String prefix : LostCatalogChanges.DELETABLE_PREFIXES) {
      for (Effect record :
          view.scan(RecordKey.of(Catalog.SYSTEM_PARTITION, prefix), null, Integer.MAX_VALUE)) {
        versionsByName.put(record.key().getKey(), record.version());
      }
    }
    return versionsByName;
  }

  /** Returns the CSN at which the last resubmission began, or 0. */
  public static long readResubmissionCsn(StateView view) {
    Effect checked = view.get(CHECKED_KEY);
    return checked == null ? 0 : checked.version();
  }

  private static GapConfirmation readConfirmation(StateView view) {
    Effect stored = view.get(GapConfirmation.KEY);
    return stored == null
        ? GapConfirmation.NONE
        : GapConfirmation.decode(stored.getLiveValue(), stored.version());
  }

  private static GapRecords readRecords(StateView view, Catalog catalog) {
    GapConfirmation confirmation = readConfirmation(view);
    Map<String, StoredProgress> progressByNode = new TreeMap<>();
    for (Effect record : view.scan(createNodeKey(""), null, Integer.MAX_VALUE)) {
      NodeProgress progress = decodeProgress(record.getLiveValue());
      progressByNode.put(progress.getNodeName(), new StoredProgress(progress, record.version()));
    }
    long acceptedCsn = Math.max(confirmation.ignoredCsn(), readResubmissionCsn(view));
    List<LostChange> lostChanges = new ArrayList<>();
    for (Effect record : view.scan(createChangeKey(""), null, Integer.MAX_VALUE)) {
      CatalogDigest change = decodeChange(record.getLiveValue());
      LostCatalogChanges.Status status = readStatus(view, catalog, change);
      if (status == LostCatalogChanges.Status.MISSING
          && precedesLostRetirement(view, catalog, change)) {
        status = LostCatalogChanges.Status.REPEAT_AFTERWARDS;
      }
      lostChanges.add(
          new LostChange(
              change, status, status.blocksResubmission() && record.version() > acceptedCsn));
    }
    lostChanges.sort(Comparator.comparingLong(lost -> lost.change().getCsn()));
    return new GapRecords(catalog, confirmation, progressByNode, lostChanges);
  }

  public boolean hasBlockingChange() {
    return lostChanges.stream().anyMatch(LostChange::isBlocking);
  }

  /** Returns the record of a node that has offered {@code csn}, or null. */
  public @Nullable NodeProgress findProgress(String nodeName, long csn) {
    StoredProgress stored = progressByNode.get(nodeName);
    return stored != null && stored.progress().getOfferedCsn() == csn ? stored.progress() : null;
  }

  /** Returns whether the node has finished a resubmission since {@code csn}. */
  public boolean hasResubmittedSince(String nodeName, long csn) {
    StoredProgress stored = progressByNode.get(nodeName);
    return stored != null
        && stored.version() > csn
        && stored.progress().getState() == NodeProgress.State.RESUBMITTED;
  }

  /** Returns whether the node was recorded as forked before the last confirmation, and still is. */
  public boolean wasForkedAtConfirmation(String nodeName) {
    StoredProgress stored = progressByNode.get(nodeName);
    return stored != null
        && stored.version() < confirmation.csn()
        && stored.progress().getState() == NodeProgress.State.FORKED;
  }

  /** Returns the forked nodes that can resubmit only after an admin has acted. */
  public List<String> listUnconfirmedNodes() {
    return progressByNode.values().stream()
        .map(StoredProgress::progress)
        .filter(progress -> progress.getState() != NodeProgress.State.RESUBMITTED)
        .filter(
            progress ->
                hasBlockingChange()
                    || !confirmation.permitsNode(catalog.getRestores(), progress.getOfferedCsn()))
        .map(NodeProgress::getNodeName)
        .toList();
  }

  private static LostCatalogChanges.Status readStatus(
      StateView view, Catalog catalog, CatalogDigest change) {
    Effect current = view.get(RecordKey.of(Catalog.SYSTEM_PARTITION, change.getKey()));
    return LostCatalogChanges.getStatus(
        catalog,
        new LostCatalogChanges.Change(change.getKey(), change.getCsn(), change.getDigest()),
        current == null ? null : current.value(),
        current != null && current.version() > change.getCsn());
  }

  /**
   * The retirement of a site replaces the changes before it, such as that which made it read-only.
   */
  private static boolean precedesLostRetirement(
      StateView view, Catalog catalog, CatalogDigest change) {
    String key = LostCatalogChanges.findRetirementKey(catalog, change.getKey());
    byte[] retirement = key == null ? null : view.readValue(createChangeKey(key));
    return retirement != null && decodeChange(retirement).getCsn() > change.getCsn();
  }

  private static RecordKey createKey(String name) {
    return RecordKey.of(GapConfirmation.PARTITION, name);
  }
}
