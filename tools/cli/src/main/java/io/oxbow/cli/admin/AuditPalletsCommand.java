package io.oxbow.cli.admin;

import io.oxbow.api.FleetRecord;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.OxbowClient;
import io.oxbow.fleet.CatalogAdmin;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code oxbow admin audit-pallets}, which calls {@code audit_pallets} for every pallet id. */
@Command(
    name = "audit-pallets",
    description =
        "Records where each pallet is, after an upgrade or a bulk load, and lists duplicates.")
final class AuditPalletsCommand implements Runnable {
  /** An exception shows only the first 100 causes of its write. */
  private static final int MAX_BATCH_IDS = 100;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    OxbowClient client = connection.createClient();
    long recordCount = auditRecords(client, "handover/") + auditRecords(client, "pallet/");
    output.printResult(
        "Audited %,d records. `oxbow exceptions list --fleet --code duplicate_pallet` shows any duplicates."
            .formatted(recordCount),
        Map.of("record_count", recordCount));
  }

  private static long auditRecords(OxbowClient client, String prefix) {
    CatalogAdmin admin = new CatalogAdmin(client);
    return client
        .getFleetReader()
        .readRecords(FleetQuery.ofPrefix(prefix).withLatestView())
        .gather(Gatherers.windowFixed(MAX_BATCH_IDS))
        .mapToLong(records -> auditBatch(admin, prefix, records))
        .sum();
  }

  private static int auditBatch(CatalogAdmin admin, String prefix, List<FleetRecord> records) {
    records.stream()
        .collect(
            Collectors.groupingBy(
                FleetRecord::partition,
                Collectors.mapping(
                    record -> record.key().substring(prefix.length()), Collectors.toList())))
        .forEach(
            (partition, ids) ->
                admin.commitCall(
                    "audit_pallets", Map.of("partition", partition, "pallet_ids", ids)));
    return records.size();
  }
}
