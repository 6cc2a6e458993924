package io.oxbow.bench.load;

import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.client.core.Request;
import io.oxbow.client.http.HttpCodec;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The issued writes without a known verdict, whose clients may never fetch one. Thread-safe. */
final class OpenWrites {
  private static final int LOOKUP_THREAD_COUNT = 8;
  private static final long LOOKUP_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_LOOKUP_ATTEMPTS = 10;

  /** {@code site} is where the write's principal can look it up. */
  private record OpenWrite(SiteContext site, boolean wasReplicated) {}

  private final Map<WriteReference, OpenWrite> writesById = new ConcurrentHashMap<>();

  void addWrite(WriteReference id, SiteContext site) {
    writesById.put(id, new OpenWrite(site, false));
  }

  void recordAcceptance(WriteReference id, SiteContext site, WriteReply reply) {
    recordAcceptance(id, site, reply.durability());
  }

  void recordAcceptance(
      WriteReference id, SiteContext site, WriteReply.@Nullable Durability durability) {
    // The only other copy of a single_disk write is at a client that may be lost.
    if (durability != WriteReply.Durability.SINGLE_DISK) {
      writesById.replace(id, new OpenWrite(site, true));
    }
  }

  void removeWrite(WriteReference id) {
    writesById.remove(id);
  }

  /** Records each write's verdict, or that it is missing. No site may have a tail. */
  void auditWrites(LoadDriver driver) {
    ParallelTasks.runAll(
        writesById.entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    entry -> Math.floorMod(entry.getKey().hashCode(), LOOKUP_THREAD_COUNT)))
            .values(),
        group -> group.forEach(entry -> auditWrite(driver, entry.getKey(), entry.getValue())));
  }

  private static void auditWrite(LoadDriver driver, WriteReference id, OpenWrite write) {
    String session = Objects.requireNonNull(id.session());
    String path = HttpCodec.encodeRequest(new Request.GetWrite(session, id.sequence())).target();
    HttpEndpoint endpoint = write.site().endpoints().getFirst();
    HttpReply reply = endpoint.fetchPath(path, LOOKUP_TIMEOUT_MILLIS);
    for (int attempt = 1; !reply.hasResponse() && attempt < MAX_LOOKUP_ATTEMPTS; attempt++) {
      reply = endpoint.fetchPath(path, LOOKUP_TIMEOUT_MILLIS);
    }
    WriteReply status = reply.toResponse(WriteReply.class).value();
    if (status != null && status.hasVerdict()) {
      driver.recordEvent(write.site().toVerdict(status, /* isRetryResponse= */ false));
    } else if (write.wasReplicated() || reply.status() != 404) {
      driver.recordEvent(
          new HistoryEvent.MissingVerdict(
              write.site().nodes().getFirst().name(),
              session,
              id.sequence(),
              reply.describeOutcome()));
    }
  }
}
