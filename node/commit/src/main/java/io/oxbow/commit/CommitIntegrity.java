package io.oxbow.commit;

import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.requests.PartitionDirectory;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.digest.DigestAuditor;
import io.oxbow.replication.digest.DigestServer;
import io.oxbow.replication.digest.DigestSettings;
import io.oxbow.replication.digest.DigestSource;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a member from serving damaged or diverged state. Any thread may use it. */
final class CommitIntegrity implements DigestSource {
  private final CommitState state;
  private final MemberReadiness readiness;
  private final Executor readers;
  private final PartitionDirectory directory;

  CommitIntegrity(CommitState state, FeedLog feedLog, MemberReadiness readiness, Executor readers) {
    directory = new PartitionDirectory(state, feedLog);
    this.state = state;
    this.readiness = readiness;
    this.readers = readers;
  }

  /**
   * Starts to answer other nodes' comparisons, and to compare with the other members, seldom while
   * {@code isDraining}.
   *
   * @param divergedRange the range that caused this start's repair, which is compared first
   */
  void startDigests(
      Environment environment,
      Disk disk,
      DigestSettings settings,
      String nodeName,
      Supplier<List<String>> commitNodeNames,
      BooleanSupplier isDraining,
      @Nullable KeyRange divergedRange) {
    DigestAuditor.Subject subject =
        new DigestAuditor.Subject(
            nodeName, this, _ -> listPartitions(), () -> !isDraining.getAsBoolean());
    DigestAuditor auditor =
        new DigestAuditor(environment, disk, settings, subject, commitNodeNames);
    DigestServer.start(
        environment,
        settings,
        this,
        this::mayCompare,
        range -> {
          var _ = auditor.verifyRange(range);
        });
    auditor.scheduleComparison();
    state.getPeerDifferences().setAuditor(auditor);
    if (divergedRange != null) {
      CommitRepair.runWhenReady(environment, readiness, () -> auditor.reportRange(divergedRange));
    }
  }

  @Override
  public void readState(Consumer<StateView> reader) {
    readers.execute(
        () ->
            state.readView(
                view -> {
                  reader.accept(view);
                  return true;
                }));
  }

  @Override
  public long estimateRecordCount() {
    return state.useStore(CommittedStore::estimateRecordCount);
  }

  private boolean mayCompare(String site, String partition) {
    return readiness.isReady()
        && (site.equals(Catalog.HEADQUARTERS)
            || state.getApplied().catalog().getHeldPartitions(site).contains(partition));
  }

  /** Those that must exist are compared even if this member has lost all their records. */
  private List<String> listPartitions() {
    Set<String> partitions = new TreeSet<>(directory.listAllPartitions());
    partitions.add(Catalog.SYSTEM_PARTITION);
    partitions.add(SessionRecord.PARTITION);
    partitions.add(Catalog.getSetPartition(Catalog.HEADQUARTERS));
    state
        .getApplied()
        .catalog()
        .getSites()
        .forEach(site -> partitions.addAll(site.getHeldPartitions()));
    return List.copyOf(partitions);
  }
}
