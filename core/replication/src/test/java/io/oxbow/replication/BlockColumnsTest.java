package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

final class BlockColumnsTest {
  private static final Caller CALLER = new Caller("ana", "credential", Role.SCANNER, "site-001");

  private final Random random = new Random(1);

  @Test
  void restoresArbitraryWritesByteForByte() {
    int columnBlockCount = 0;
    for (int count = 0; count < 200; count++) {
      List<Entry> entries = createEntries(this::createArbitraryWrite);
      Block block = createBuilder(entries).buildColumns();
      columnBlockCount += block.getHasColumns() ? 1 : 0;
      assertThat(createBuilder(Blocks.decodeEntries(block)).build(false))
          .isEqualTo(createBuilder(entries).build(false));
    }
    assertThat(columnBlockCount).isGreaterThan(100);
  }

  @Test
  void similarCallsTakeLessThanInRows() {
    List<Entry> entries = createEntries(this::createMove);
    assertThat(createBuilder(entries).buildColumns().getPayload().size())
        .isLessThan(createBuilder(entries).build(true).getPayload().size() * 3 / 4);
  }

  @Test
  void refusesWrongDeclaredSizes() {
    Block block = createBuilder(createEntries(this::createMove)).buildColumns();
    for (int rawBytes : new int[] {0, block.getRawBytes() - 1, block.getRawBytes() + 1}) {
      assertThatThrownBy(
              () -> Blocks.decodeEntries(block.toBuilder().setRawBytes(rawBytes).build()))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  /** A member must not fail on a block from a faulty site. Any other exception fails the test. */
  @Test
  void damagedColumnsAreMalformedOrDecode() {
    Block block = createBuilder(createEntries(this::createMove)).buildColumns();
    byte[] payload = block.getPayload().toByteArray();
    ByteReader header = new ByteReader(payload);
    int columnBytes = 0;
    for (long count = header.readVarint(); count > 0; count--) {
      columnBytes += (int) header.readVarint();
    }
    int headerBytes = header.getPosition();
    byte[] columns =
        Blocks.CODEC.decompressExactly(payload, headerBytes, payload.length, columnBytes);
    int malformedCount = 0;
    for (int count = 0; count < 5000; count++) {
      byte[] damaged = columns.clone();
      // The first columns have the structure.
      damaged[random.nextInt(columnBytes / 4)] = (byte) random.nextInt();
      ByteWriter output = new ByteWriter(payload.length);
      output.writeRaw(payload, 0, headerBytes);
      output.writeRaw(Zstd.compress(damaged));
      if (count % 10 == 0) {
        output.getBuffer()[random.nextInt(headerBytes)] = (byte) random.nextInt();
      }
      try {
        ByteString bytes = ByteString.copyFrom(output.toByteArray());
        var _ = Blocks.decodeEntries(block.toBuilder().setPayload(bytes).build());
      } catch (MalformedDataException _) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isGreaterThan(1000);
  }

  private List<Entry> createEntries(LongFunction<Write> createWrite) {
    List<Entry> entries = new ArrayList<>();
    for (long sequence = 100, timestamp = 0; sequence < 400; ) {
      List<Write> writes = new ArrayList<>();
      for (int count = random.nextBoolean() ? 1 : 1 + random.nextInt(30); count > 0; count--) {
        writes.add(createWrite.apply(sequence++));
      }
      timestamp += 1 + random.nextInt(200);
      entries.add(Entry.fromWrites(random.nextInt(3) - 1, timestamp, writes));
    }
    return entries;
  }

  private Write createMove(long sequence) {
    String location = "L" + random.nextInt(1000, 9999);
    Map<String, Object> arguments =
        Map.of("partition", "site-001", "pallet_id", "P" + random.nextInt(9999), "to", location);
    return predictResult(
        createWrite(sequence, arguments, 1_000 + sequence), Map.of("at", location));
  }

  private Write createArbitraryWrite(long sequence) {
    Write write = createWrite(sequence, createMap(6), random.nextLong() >>> random.nextInt(1, 64));
    if (random.nextBoolean()) {
      write = write.withObserved(Values.fromJava(List.of(createValue(2))));
    }
    if (random.nextBoolean()) {
      write = predictResult(write, createMap(2));
    }
    if (random.nextInt(4) == 0) {
      byte[] choice = new byte[1 + random.nextInt(8)];
      random.nextBytes(choice);
      write = write.withExtension(WriteExtension.CHOICE, choice);
    }
    return random.nextInt(8) == 0 ? damageBytes(write) : write;
  }

  /** A peer's write may have malformed arguments, since only its execution checks them. */
  private Write damageBytes(Write write) {
    byte[] bytes =
        Arrays.copyOfRange(
            write.getBuffer(), write.getOffset(), write.getOffset() + write.getLength());
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    try {
      return Write.wrap(bytes);
    } catch (MalformedDataException _) {
      return write;
    }
  }

  private Map<String, Object> createMap(int depth) {
    Map<String, Object> map = new HashMap<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      map.put("name" + random.nextInt(60), createValue(depth - 1));
    }
    return map;
  }

  private Object createValue(int depth) {
    return switch (random.nextInt(depth > 0 ? 8 : 6)) {
      case 0 -> random.nextBoolean();
      case 1 -> random.nextLong() >> random.nextInt(64);
      case 2 -> "x".repeat(random.nextInt(200));
      case 3 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 4 -> "";
      case 5 -> "repeated";
      case 6 -> List.of(createValue(depth - 1), createValue(depth - 1));
      default -> createMap(depth);
    };
  }

  private Write createWrite(long sequence, Map<String, Object> arguments, long timeMillis) {
    WriteRequest request =
        WriteRequest.createCall("scanner-" + random.nextInt(5), sequence, "call", arguments);
    return Write.create(
        request.withCsns(random.nextLong(2) * 500, 0), CALLER, "site-001", timeMillis);
  }

  private static Write predictResult(Write write, Map<String, Object> result) {
    return write.withPrediction(
        new Execution(Outcome.APPLIED, Values.fromJava(result), new RecordKey[0], new byte[0][]));
  }

  private static BlockBuilder createBuilder(List<Entry> entries) {
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    builder.addEntries(entries);
    return builder;
  }
}
