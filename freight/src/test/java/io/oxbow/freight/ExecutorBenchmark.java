package io.oxbow.freight;

import com.github.luben.zstd.Zstd;
import com.sun.management.ThreadMXBean;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Measures decoding and executing freight writes, without storage: reads return the values that a
 * first run recorded. Run its main method on the test class path; journal/evaluator.md has figures.
 */
final class ExecutorBenchmark {
  private static final String SITE = "site-001";
  private static final int WRITE_COUNT = 200_000;
  private static final int KEY_COUNT = 10_000;
  private static final int SESSION_COUNT = 30;
  private static final int BLOCK_WRITES = 1000;
  private static final int ROUND_COUNT = 31;

  private final PartitionSet partitions = new PartitionSet(List.of(SITE, "region-01", "global"));
  private final Catalog catalog =
      FreightPack.createCatalog(List.of(new SiteRecord(SITE, SITE, partitions, partitions, 0)));
  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private final Random random = new Random();
  private final Map<RecordKey, byte[]> records = new HashMap<>();
  private final long[] sequences = new long[SESSION_COUNT];
  private final int[] locations = new int[KEY_COUNT];
  private final Deque<String> reservations = new ArrayDeque<>();
  private final Deque<String> bookings = new ArrayDeque<>();
  private final List<byte[]> writes = new ArrayList<>();
  private final List<byte[]> reads = new ArrayList<>();
  private long nowMillis = 1_800_000_000_000L;
  private int idCount;
  private int conflictCount;

  private ExecutorBenchmark() {}

  public static void main(String[] arguments) throws WriteRefusedException {
    ExecutorBenchmark benchmark = new ExecutorBenchmark();
    benchmark.generateWrites();
    benchmark.measureExecution();
  }

  private void generateWrites() throws WriteRefusedException {
    for (int index = 0; index < KEY_COUNT; index++) {
      submitWrite("create_pallet", Map.of("pallet_id", "P" + index, "location", "L0"));
      submitWrite("receive_stock", Map.of("sku", "SKU" + index, "quantity", 100_000));
    }
    writes.clear();
    reads.clear();
    while (writes.size() < WRITE_COUNT) {
      submitRandomWrite();
    }
  }

  /** 45% moves, 35% reservations, 10% receipts, 5% claims and 5% docks, on log-uniform keys. */
  private void submitRandomWrite() throws WriteRefusedException {
    int percentile = random.nextInt(100);
    int key = (int) Math.pow(KEY_COUNT, random.nextDouble()) - 1;
    if (percentile < 45) {
      String from = "L" + locations[key];
      locations[key] = random.nextInt(500);
      submitWrite(
          "move_pallet",
          Map.of(
              "pallet_id", "P" + key, "from", from, "to", "L" + locations[key], "holder", "truck"));
    } else if (percentile < 80 && reservations.size() > 100 && random.nextBoolean()) {
      submitWrite(
          random.nextBoolean() ? "release_stock" : "pick_stock",
          Map.of("reservation_id", reservations.remove()));
    } else if (percentile < 80) {
      reservations.add("r" + idCount++);
      submitWrite(
          "reserve_stock",
          Map.of(
              "sku",
              "SKU" + key,
              "reservation_id",
              reservations.getLast(),
              "quantity",
              1 + random.nextInt(9)));
    } else if (percentile < 90) {
      submitWrite("receive_stock", Map.of("sku", "SKU" + key, "quantity", 1 + random.nextInt(99)));
    } else if (percentile < 95) {
      submitWrite(
          random.nextBoolean() ? "claim_pallet" : "release_pallet",
          Map.of("pallet_id", "P" + key, "holder", "truck"));
    } else if (bookings.size() > 500) {
      submitWrite("cancel_booking", Map.of("booking_id", bookings.remove()));
    } else {
      bookings.add("b" + idCount++);
      Instant start = Instant.ofEpochSecond(1_800_000_000L + 1800L * random.nextInt(48 * 7));
      submitWrite(
          "book_dock",
          Map.of(
              "booking_id",
              bookings.getLast(),
              "dock",
              "D" + random.nextInt(12),
              "start",
              start.toString(),
              "end",
              start.plusSeconds(1800).toString()));
    }
  }

  private void submitWrite(String procedure, Map<String, ?> fields) throws WriteRefusedException {
    Map<String, Object> args = new HashMap<>(fields);
    args.put("partition", SITE);
    int session = random.nextInt(SESSION_COUNT);
    nowMillis += random.nextInt(15);
    Caller caller =
        new Caller(
            "scanner-" + session,
            Long.toHexString(new Random(session).nextLong()),
            Role.SCANNER,
            SITE);
    WriteRequest request =
        WriteRequest.createCall("shift-" + session, ++sequences[session], procedure, args);
    Write write = validator.validate(catalog, request, caller, SITE, nowMillis);
    Execution execution =
        executor.execute(
            catalog,
            write,
            key -> {
              reads.add(records.get(key));
              return reads.getLast();
            });
    for (int index = 0; index < execution.getEffectCount(); index++) {
      records.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
    conflictCount += execution.getOutcome() == Outcome.CONFLICT ? 1 : 0;
    writes.add(write.withPrediction(execution).getEncoded());
  }

  private void measureExecution() {
    List<byte[]> blocks = new ArrayList<>();
    for (int start = 0; start < WRITE_COUNT; start += BLOCK_WRITES) {
      ByteWriter block = new ByteWriter(1024);
      writes.subList(start, start + BLOCK_WRITES).forEach(block::writeBytes);
      blocks.add(block.toByteArray());
    }
    byte[][] values =
        reads.stream().map(value -> value == null ? null : value.clone()).toArray(byte[][]::new);
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] nanos = new long[ROUND_COUNT];
    // On a shared machine, each block's fastest round is the only figure that repeats well.
    long[] fastestBlockNanos = new long[blocks.size()];
    Arrays.fill(fastestBlockNanos, Long.MAX_VALUE);
    long allocatedBytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startBytes = thread.getCurrentThreadAllocatedBytes();
      long startNanos = thread.getCurrentThreadCpuTime();
      int[] readCount = {0};
      int conflicts = 0;
      for (int index = 0; index < blocks.size(); index++) {
        long blockStartNanos = System.nanoTime();
        conflicts += executeBlock(blocks.get(index), _ -> values[readCount[0]++]);
        fastestBlockNanos[index] =
            Math.min(fastestBlockNanos[index], System.nanoTime() - blockStartNanos);
      }
      nanos[round] = (thread.getCurrentThreadCpuTime() - startNanos) / WRITE_COUNT;
      allocatedBytes = (thread.getCurrentThreadAllocatedBytes() - startBytes) / WRITE_COUNT;
      Invariants.check(
          conflicts == conflictCount && readCount[0] == values.length,
          "round %s differs from the recorded run",
          round);
    }
    Arrays.sort(nanos);
    System.out.printf(
        "ns/write best %d median %d; allocated %d B; conflicts %d; encoded %d B, zstd %.1f B%n",
        Arrays.stream(fastestBlockNanos).sum() / WRITE_COUNT,
        nanos[ROUND_COUNT / 2],
        allocatedBytes,
        conflictCount,
        blocks.stream().mapToLong(block -> block.length).sum() / WRITE_COUNT,
        blocks.stream().mapToDouble(block -> Zstd.compress(block, 1).length).sum() / WRITE_COUNT);
  }

  private int executeBlock(byte[] block, RecordReader reader) {
    int conflicts = 0;
    for (ByteReader input = new ByteReader(block); input.hasRemaining(); ) {
      int length = input.readLength();
      Write write = Write.wrap(block, input.skip(length), length);
      conflicts +=
          executor.execute(catalog, write, reader).getOutcome() == Outcome.CONFLICT ? 1 : 0;
    }
    return conflicts;
  }
}
