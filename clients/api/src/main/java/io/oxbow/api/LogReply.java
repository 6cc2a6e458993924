package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The matching writes of CSNs ({@code fromCsn}, {@code next}], in commit order.
 *
 * @param next the following request's {@code after}
 * @param csn the node's CSN; the reader has caught up if {@code next} equals it
 */
public record LogReply(List<Entry> writes, long fromCsn, long next, long csn) {
  /**
   * A committed or rejected write. An inline write has no {@code procedure}, and its body as {@code
   * args}.
   */
  public record Entry(
      long csn,
      String principal,
      String site,
      String session,
      long sequence,
      String acceptedAt,
      @Nullable String procedure,
      int version,
      @Nullable JsonNode args,
      WriteReply.Status status,
      WriteReply.Outcome outcome,
      @Nullable JsonNode result,
      @Nullable Reason reason) {}
}
