package io.oxbow.client;

import io.oxbow.api.FleetChangesReply;
import io.oxbow.api.FleetRecord;
import io.oxbow.api.FleetReply;
import io.oxbow.api.PartitionsReply;
import io.oxbow.api.Protocol;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.http.HttpCall;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records of all partitions that the caller may read. Thread-safe. Methods
 * block, and throw {@link OxbowException}.
 *
 * <p>Only the member that sent a read's first page has its view. If that member has stopped, or the
 * view has timed out, a later page throws {@link RefusedException} with the code {@code expired}.
 * The caller then discards the pages that it has, and starts again.
 */
public final class FleetReader {
  /** A member reads at low priority, and may flush first. A hedged page would pin a second view. */
  private static final Duration SERVICE_TIME = Duration.ofSeconds(2);

  private final NodePool pool;
  private final CoreLock lock;

  FleetReader(NodePool pool, CoreLock lock) {
    this.pool = pool;
    this.lock = lock;
  }

  /** Returns the names of the partitions, sorted. */
  public List<String> listPartitions() {
    return fetchReply(HttpCall.create(PartitionsReply.class, "GET", "/v1/partitions"))
        .partitions()
        .stream()
        .map(PartitionsReply.Partition::name)
        .collect(Collectors.toList());
  }

  /**
   * Returns one page of records, ordered by partition.
   *
   * @param after the previous page's {@code next}, or null for the first page
   */
  public FleetReply readPage(FleetQuery query, @Nullable String after, int limit) {
    return fetchReply(
        query
            .toCall()
            .withParameter("after", after)
            .withParameter("limit", limit)
            .withNodeState(after != null));
  }

  /** Returns all pages of {@code query}, which have one CSN, and fetches them on demand. */
  public Stream<FleetReply> readPages(FleetQuery query) {
    return Pages.streamPages(
        after -> readPage(query, after, Protocol.MAX_PAGE_SIZE), FleetReply::next);
  }

  /** Returns the records of {@link #readPages}. */
  public Stream<FleetRecord> readRecords(FleetQuery query) {
    return readPages(query).flatMap(page -> page.records().stream());
  }

  /**
   * Returns the next changes, and waits up to {@code wait} for the first. After {@code expired} for
   * a {@code part}, discard the earlier parts and repeat the call without it.
   *
   * @param afterCsn the {@code csn} of a read, or the previous page's {@code toCsn}
   * @param part the previous page's {@code nextPart}
   */
  public FleetChangesReply getChanges(long afterCsn, @Nullable String part, Duration wait) {
    return fetchReply(
        HttpCall.create(FleetChangesReply.class, "GET", "/v1/changes")
            .withParameter("partition", Protocol.ALL_PARTITIONS)
            .withParameter("after", afterCsn)
            .withParameter("part", part == null ? Protocol.FIRST_PART : part)
            .withParameter("limit", Protocol.MAX_PAGE_SIZE)
            .withWait(wait)
            .withNodeState(part != null));
  }

  private <T> T fetchReply(HttpCall<T> call) {
    return new PendingReply<>(pool, lock, call.withServiceTime(SERVICE_TIME).withUplinkWait())
        .awaitReply();
  }
}
