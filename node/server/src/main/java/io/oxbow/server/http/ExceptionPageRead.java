package io.oxbow.server.http;

import com.fasterxml.jackson.core.io.SerializedString;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.server.exceptions.CompetitorFinder;
import io.oxbow.server.exceptions.CsnPage;
import io.oxbow.server.exceptions.ExceptionEntry;
import io.oxbow.server.exceptions.ExceptionQuery;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Answers one request for a page of exceptions. A site node reads and encodes it in parts, since
 * 10,000 decoded entries outlive its young generation, and cause a full collection. Main loop.
 */
final class ExceptionPageRead {
  private static final int MAX_SITE_PART_ENTRIES = 500;

  private final ApiContext api;
  private final PageEncoder encoder;
  private final CompetitorFinder competitorFinder;
  private final Exchange exchange;
  private final ExceptionQuery query;
  private final int limit;
  private long searchMillis = CompetitorFinder.TIMEOUT_MILLIS;
  private int entryCount;
  private long recordBytes;

  ExceptionPageRead(
      ApiContext api,
      PageEncoder encoder,
      CompetitorFinder competitorFinder,
      Exchange exchange,
      ExceptionQuery query) {
    this.api = api;
    this.encoder = encoder;
    this.competitorFinder = competitorFinder;
    this.exchange = exchange;
    this.query = query;
    limit = exchange.getQuery().getLimit();
  }

  /** Reads the entries after {@code afterCsn}, which follow those that are already encoded. */
  void readPart(long afterCsn) {
    int maxCount = api.self().isCommitNode() ? limit : MAX_SITE_PART_ENTRIES;
    CsnPage<ExceptionEntry> part = new CsnPage<>(Math.min(limit - entryCount, maxCount));
    ExceptionScan scan = query.createScan(afterCsn, entry -> part.addItem(entry.listed(), entry));
    exchange.<ExceptionScan>callService(
        responder -> api.service().scanExceptions(exchange.getContext().token(), scan, responder),
        _ -> encodePart(part, part.getNextCursor(afterCsn)));
  }

  private void encodePart(CsnPage<ExceptionEntry> part, long nextCsn) {
    List<ExceptionEntry> entries = part.getItems();
    String prefix = entryCount == 0 ? "{\"exceptions\":[" : entries.isEmpty() ? "" : ",";
    entryCount += entries.size();
    recordBytes += part.getByteCount();
    boolean isLast =
        !part.hasMore()
            || entryCount >= limit
            || recordBytes >= CsnPage.MAX_PAGE_BYTES
            || api.self().isCommitNode();
    String suffix = isLast ? "],\"next\":" + nextCsn + ",\"has_more\":" + part.hasMore() + "}" : "";
    long startNanos = System.nanoTime();
    competitorFinder.findCompetitors(
        exchange.getCaller(),
        entries,
        searchMillis,
        competitors -> {
          searchMillis -= TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
          encoder.appendPart(
              exchange,
              ExceptionJson.estimateBytes(entries),
              json -> {
                json.setRootValueSeparator(new SerializedString(","));
                json.writeRaw(prefix);
                new ExceptionJson(json, api.self().site(), competitors).writeEntries(entries);
                json.writeRaw(suffix);
              },
              isLast ? exchange::sendJsonParts : () -> readPart(nextCsn));
        });
  }
}
