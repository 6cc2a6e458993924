package io.oxbow.client;

import com.fasterxml.jackson.core.JsonParser;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.FleetChangesReply;
import io.oxbow.api.FleetRecord;
import io.oxbow.api.FleetReply;
import io.oxbow.api.PartitionsReply;
import io.oxbow.api.Protocol;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.http.HttpCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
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

  /** Returns a CSN that covers every commit so far. The client's later reads cover it too. */
  public long readLatestCsn() {
    return readPage(FleetQuery.ofKey("any").withLatestView(), null, Protocol.MAX_PAGE_SIZE).csn();
  }

  /**
   * Returns one page of records, ordered by partition.
   *
   * @param after the previous page's {@code next}, or null for the first page
   */
  public FleetReply readPage(FleetQuery query, @Nullable String after, int limit) {
    return parsePage(requestPage(query, after, limit).awaitReply());
  }

  /**
   * Returns all pages of {@code query}, which have one CSN. It requests each page before it parses
   * the previous one, so that the member and the client work at the same time.
   */
  public Stream<FleetReply> readPages(FleetQuery query) {
    AtomicReference<PendingReply<byte[]>> pending =
        new AtomicReference<>(requestPage(query, null, Protocol.MAX_PAGE_SIZE));
    return Pages.streamPages(
        after -> {
          byte[] body = Objects.requireNonNull(pending.get()).awaitReply();
          String next = parseNext(body);
          if (next != null) {
            pending.set(requestPage(query, next, Protocol.MAX_PAGE_SIZE));
          }
          return parsePage(body);
        },
        FleetReply::next);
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
    HttpCall<FleetChangesReply> call =
        HttpCall.create(FleetChangesReply.class, "GET", "/v1/changes")
            .withParameter("partition", Protocol.ALL_PARTITIONS)
            .withParameter("after", afterCsn)
            .withParameter("part", part == null ? Protocol.FIRST_PART : part)
            .withParameter("limit", Protocol.MAX_PAGE_SIZE)
            .withWait(wait);
    try {
      return fetchReply(call.withNodeState(part != null));
    } catch (RefusedException e) {
      if (part != null || !e.hasCode(ErrorCode.EXPIRED)) {
        throw e;
      }
      // Another member's log may start earlier, as that of a restore's founder does.
      return fetchReply(call.withNodeState(true));
    }
  }

  private PendingReply<byte[]> requestPage(FleetQuery query, @Nullable String after, int limit) {
    return sendRequest(
        query
            .toCall()
            .withParameter("after", after)
            .withParameter("limit", limit)
            .withNodeState(after != null));
  }

  private <T> T fetchReply(HttpCall<T> call) {
    return sendRequest(call).awaitReply();
  }

  private <T> PendingReply<T> sendRequest(HttpCall<T> call) {
    return new PendingReply<>(pool, lock, call.withServiceTime(SERVICE_TIME).withUplinkWait());
  }

  private static FleetReply parsePage(byte[] body) {
    try {
      return ApiJson.MAPPER.readValue(body, FleetReply.class);
    } catch (IOException e) {
      throw createMalformedError(e);
    }
  }

  /** Reads only the start of {@code body}, since a node sends {@code next} before the records. */
  private static @Nullable String parseNext(byte[] body) {
    try (JsonParser parser = ApiJson.MAPPER.createParser(body)) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
        parser.nextToken();
        if (field.equals("next")) {
          return parser.getValueAsString();
        }
      }
      return null;
    } catch (IOException e) {
      throw createMalformedError(e);
    }
  }

  private static UnavailableException createMalformedError(IOException cause) {
    return new UnavailableException("the body of a page is malformed: " + cause.getMessage());
  }
}
