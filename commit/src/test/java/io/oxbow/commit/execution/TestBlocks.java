package io.oxbow.commit.execution;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Role;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Builds one site's consecutive blocks, which change stock in a partition that all sites share. */
final class TestBlocks {
  static final List<String> SITES = List.of("a", "b");
  static final Catalog CATALOG = createCatalog(List.of("global"));
  private static final Caller SCANNER = new Caller("ana", "key", Role.SCANNER, Caller.ANY_SITE);

  private final String site;
  private long sequence;
  private long timestamp;

  TestBlocks(String site) {
    this.site = site;
  }

  static Catalog createCatalog(List<String> writablePartitions) {
    Catalog catalog = FreightPack.createCatalog(List.of());
    for (String site : SITES) {
      Map<String, ?> args =
          Map.of(
              "site",
              site,
              "subscriptions",
              List.of("global"),
              "writable_partitions",
              writablePartitions);
      catalog =
          FreightPack.applyRequest(
              catalog, WriteRequest.createCall("setup", 1, "put_site", args), 0);
    }
    return catalog;
  }

  /** Returns a block with a receipt of one unit for each of {@code skuNumbers}. */
  Command.Section buildReceipts(IntStream skuNumbers) {
    List<Write> writes = new ArrayList<>();
    for (int skuNumber : skuNumbers.toArray()) {
      Map<String, ?> args =
          Map.of("partition", "global", "sku", skuNumber + "-sku", "quantity", 1L);
      WriteRequest request = WriteRequest.createCall(site, ++sequence, "receive_stock", args);
      writes.add(Write.create(request.withVersion(1), SCANNER, site, 0));
    }
    BlockBuilder builder =
        new BlockBuilder(VersionVector.EMPTY.advance(site.hashCode(), timestamp));
    writes.stream()
        .gather(Gatherers.windowFixed(Stamp.MAX_ENTRY_WRITES))
        .forEach(entry -> builder.addEntry(Entry.fromWrites(site.hashCode(), ++timestamp, entry)));
    return new Command.Section(Command.Kind.UPLOAD, site, 0, builder.build(true).toByteArray());
  }
}
