package io.oxbow.commit.execution;

import io.oxbow.commit.log.Command;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds one site's consecutive blocks, which change stock in its own partition or in one that all
 * sites share.
 */
final class TestBlocks {
  /** A call that requires the write at {@code requiredDistance} before it, unless that is 0. */
  record Call(String procedure, Map<String, ?> args, int requiredDistance) {
    static Call createReceipt(String partition, int skuNumber) {
      return new Call(
          "receive_stock",
          Map.of("partition", partition, "sku", skuNumber + "-sku", "quantity", 1L),
          0);
    }

    static Call createTransfer(String partition, String toPartition, int skuNumber) {
      return new Call(
          "transfer_stock",
          Map.of(
              "partition",
              partition,
              "to_partition",
              toPartition,
              "sku",
              skuNumber + "-sku",
              "quantity",
              1L),
          0);
    }
  }

  static final List<String> SITES = List.of("a", "b");

  /** Deletes the first stock record, but reads no range unless the SKU 7 exists. */
  private static final String DELETE_FIRST =
      """
      {"name": "delete_first", "parameters": {"partition": "partition"},
       "let": {"found": "read(partition, 'stock/7-sku') == null ? [] : scan(partition, 'stock/', 1)"},
       "update": [{"for": "first", "in": "found",
                   "do": [{"delete": {"partition": "partition", "key": "first.key"}}]}]}
      """;

  static final Catalog CATALOG = createCatalog(List.of("global"));
  private static final Caller SCANNER = new Caller("ana", "key", Role.SCANNER, Caller.ANY_SITE);

  private final String site;
  private final Map<RecordKey, byte[]> predictedRecords = new HashMap<>();
  private final List<WriteRequest> requests = new ArrayList<>();
  private long sequence;
  private long timestamp;

  TestBlocks(String site) {
    this.site = site;
  }

  static Catalog createCatalog(List<String> writablePartitions) {
    Catalog catalog = FreightPack.createCatalog(List.of());
    Map<String, ?> definition =
        Map.of("definition", Values.toJavaMap(Values.fromJson(DELETE_FIRST)));
    try {
      WriteRequest registration =
          WriteRequest.createCall("setup", 1, "register_procedure", definition);
      catalog = FreightPack.applyRequest(catalog, WriteValidator.compile(registration), 0);
    } catch (WriteRefusedException e) {
      throw new AssertionError(e);
    }
    for (String site : SITES) {
      Map<String, ?> args =
          Map.of(
              "site",
              site,
              "subscriptions",
              List.of("global", site),
              "writable_partitions",
              Stream.concat(writablePartitions.stream(), Stream.of(site)).toList());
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
    return buildBlock(writes);
  }

  /**
   * Returns a block of receipts, reservations and releases, some of which require an earlier write.
   * A release finds its SKU in the reservation, so its keys depend on what it reads.
   */
  Command.Section buildRandomWrites(RandomGenerator random, int writeCount) {
    List<Write> writes = new ArrayList<>();
    while (writes.size() < writeCount) {
      String sku = "sku-" + random.nextInt(40);
      String id = "r-" + random.nextInt(30);
      long quantity = random.nextLong(1, 4);
      WriteRequest request =
          switch (random.nextInt(3)) {
            case 0 -> createCall("receive_stock", Map.of("sku", sku, "quantity", quantity));
            case 1 ->
                createCall(
                    "reserve_stock",
                    Map.of("sku", sku, "reservation_id", id, "quantity", quantity));
            default -> createCall("release_stock", Map.of("reservation_id", id));
          };
      if (sequence > 3 && random.nextInt(3) == 0) {
        request = request.withRequires(List.of(sequence - random.nextInt(1, 4)));
      }
      requests.add(request);
      writes.add(Write.create(request.withVersion(1), SCANNER, site, 0));
    }
    return buildBlock(writes);
  }

  /**
   * Returns a block with copies of the latest random writes of {@code source}, which may be this
   * site, and with new receipts between them.
   */
  Command.Section buildCopies(TestBlocks source, RandomGenerator random) {
    List<Write> writes = new ArrayList<>();
    int count = source.requests.size();
    for (int index = Math.max(0, count - random.nextInt(1, 40)); index <= count; index++) {
      Map<String, ?> args = Map.of("sku", "sku-" + random.nextInt(40), "quantity", 1L);
      WriteRequest request =
          index == count || random.nextInt(4) == 0
              ? createCall("receive_stock", args)
              : source.requests.get(index);
      writes.add(Write.create(request.withVersion(1), SCANNER, site, 0));
    }
    return buildBlock(writes);
  }

  /** Returns the leader's first part of {@code block}, which ends inside the block's only entry. */
  static Command.Section buildFirstPart(Command.Section block, RandomGenerator random) {
    Entry entry = block.decodeEntries().getFirst();
    List<Write> writes = entry.decodeWellFormedWrites();
    BlockBuilder builder =
        new BlockBuilder(VersionVector.EMPTY.advance(entry.originId(), entry.timestamp() - 1));
    builder.addEntry(
        Entry.fromWrites(
            entry.originId(),
            entry.timestamp(),
            writes.subList(0, 1 + random.nextInt(writes.size()))));
    byte[] payload = builder.build(true).toBuilder().setHasPartialEntry(true).build().toByteArray();
    return new Command.Section(Command.Kind.UPLOAD, block.replicaSet(), 0, payload);
  }

  /**
   * Returns a block of {@code calls}, each with the outcome that this site's earlier ones predict.
   */
  Command.Section buildPredictedCalls(List<Call> calls) {
    WriteExecutor executor = WriteExecutor.createForSite();
    List<Write> writes = new ArrayList<>();
    for (Call call : calls) {
      WriteRequest request =
          WriteRequest.createCall(site, ++sequence, call.procedure(), call.args());
      if (call.requiredDistance() > 0 && call.requiredDistance() < sequence) {
        request = request.withRequires(List.of(sequence - call.requiredDistance()));
      }
      Write write = Write.create(request.withVersion(1), SCANNER, site, 0);
      Execution execution = executor.execute(CATALOG, write, predictedRecords::get);
      for (int index = 0; index < execution.getEffectCount(); index++) {
        predictedRecords.put(execution.getEffectKey(index), execution.getEffectValue(index));
      }
      writes.add(write.withPrediction(execution));
    }
    return buildBlock(writes);
  }

  /** Returns a block in which a call of {@code delete_first} follows each receipt. */
  Command.Section buildReceiptsAndDeletions(IntStream skuNumbers) {
    return buildBlock(
        skuNumbers
            .mapToObj(number -> Map.of("sku", number + "-sku", "quantity", 1L))
            .flatMap(
                args ->
                    Stream.of(
                        createCall("receive_stock", args), createCall("delete_first", Map.of())))
            .map(request -> Write.create(request.withVersion(1), SCANNER, site, 0))
            .toList());
  }

  /**
   * Returns a block with a supervisor's built-in call before and after a receipt that was predicted
   * to fail, and so becomes an exception.
   */
  Command.Section buildMispredictionBetweenCalls(String procedure, Map<String, ?> args) {
    Caller supervisor = new Caller("ana", "key", Role.SUPERVISOR, Caller.ANY_SITE);
    WriteRequest before = WriteRequest.createCall(site, ++sequence, procedure, args);
    WriteRequest receipt = createCall("receive_stock", Map.of("sku", "bolt", "quantity", 1L));
    WriteRequest after = WriteRequest.createCall(site, ++sequence, procedure, args);
    return buildBlock(
        List.of(
            Write.create(before, supervisor, site, 0),
            Write.create(receipt.withVersion(1), SCANNER, site, 0)
                .withPrediction(Execution.createConflict("predicted", "predicted", Map.of())),
            Write.create(after, supervisor, site, 0)));
  }

  /**
   * Returns a reservation of two units of SKU 0, a receipt that requires it and the block's last
   * write, and that write, which is of another session and is rejected.
   */
  Command.Section buildDependencyOnALaterWrite() {
    WriteRequest reservation =
        createCall("reserve_stock", Map.of("sku", "0-sku", "reservation_id", "r", "quantity", 2L));
    WriteRequest receipt =
        createCall("receive_stock", Map.of("sku", "bolt", "quantity", 1L))
            .withRequires(List.of(reservation.sequence()))
            .withRequiredIds(List.of(new WriteId("other", 1)));
    WriteRequest release =
        WriteRequest.createCall(
            "other", 1, "release_stock", Map.of("partition", "global", "reservation_id", "none"));
    return buildBlock(
        Stream.of(reservation, receipt, release)
            .map(request -> Write.create(request.withVersion(1), SCANNER, site, 0))
            .toList());
  }

  private WriteRequest createCall(String procedure, Map<String, ?> args) {
    Map<String, Object> allArgs = new HashMap<>(args);
    allArgs.put("partition", "global");
    return WriteRequest.createCall(site, ++sequence, procedure, allArgs);
  }

  private Command.Section buildBlock(List<Write> writes) {
    BlockBuilder builder =
        new BlockBuilder(VersionVector.EMPTY.advance(site.hashCode(), timestamp));
    writes.stream()
        .gather(Gatherers.windowFixed(Stamp.MAX_ENTRY_WRITES))
        .forEach(entry -> builder.addEntry(Entry.fromWrites(site.hashCode(), ++timestamp, entry)));
    return new Command.Section(Command.Kind.UPLOAD, site, 0, builder.build(true).toByteArray());
  }
}
