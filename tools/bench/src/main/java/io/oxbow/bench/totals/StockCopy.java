package io.oxbow.bench.totals;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ChangesReply;
import io.oxbow.api.FleetChangesReply;
import io.oxbow.client.FleetReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a {@link ConstantStock}, which the fleet's change feed advances. One thread uses it.
 */
public final class StockCopy {
  private final ConstantStock stock;
  private final Map<String, Long> unitsByRecord = new HashMap<>();
  private long csn;

  StockCopy(ConstantStock stock, long csn) {
    this.stock = stock;
    this.csn = csn;
  }

  long getCsn() {
    return csn;
  }

  /**
   * Applies the changes through the next commit boundary, and checks the total. After an {@link
   * OxbowException} the copy is unchanged.
   */
  public void followChanges(FleetReader reader, Duration wait) {
    List<ChangesReply.Change> changes = new ArrayList<>();
    FleetChangesReply page = null;
    do {
      page = reader.getChanges(csn, page == null ? null : page.nextPart(), wait);
      changes.addAll(page.changes());
    } while (page.nextPart() != null);
    for (ChangesReply.Change change : changes) {
      if (change.key().startsWith(stock.getKeyPrefix())) {
        putRecord(change.partition(), change.key(), change.value());
        stock.incrementCount("feed_changes");
      }
    }
    csn = page.toCsn();
    checkTotal("feed_totals");
  }

  void putRecord(String partition, String key, @Nullable JsonNode value) {
    unitsByRecord.put(partition + "/" + key, value == null ? 0 : value.path("available").asLong());
  }

  void checkTotal(String source) {
    stock.checkTotal(source, csn, unitsByRecord.values().stream().mapToLong(Long::longValue).sum());
  }
}
