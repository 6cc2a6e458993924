package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Each decoder returns a consistent value or throws {@link MalformedDataException}. */
final class DecoderFuzzTest {
  private static final long LAST_SEQUENCE = 2;

  @MethodSource("listBlocks")
  @FuzzTest(maxDuration = "30s")
  void fuzzBlock(byte[] input) {
    Block block;
    List<Write> writes;
    try {
      block = Block.parseFrom(input == null ? new byte[0] : input);
      var _ = Vectors.fromWire(block.getBase()).merge(Vectors.fromWire(block.getEnd()));
      writes =
          Blocks.decodeEntries(block).stream()
              .flatMap(entry -> entry.decodeWrites().stream())
              .toList();
    } catch (InvalidProtocolBufferException | MalformedDataException expected) {
      return;
    }
    assertThat(writes).hasSize(block.getWriteCount());
    assertThat(writes).allMatch(write -> write.getSequence() > 0);
  }

  @MethodSource("listVerdictRuns")
  @FuzzTest(maxDuration = "30s")
  void fuzzVerdictRun(byte[] input) {
    VerdictRun run;
    try {
      run = VerdictRun.decode(LAST_SEQUENCE, input == null ? new byte[0] : input);
    } catch (MalformedDataException expected) {
      return;
    }
    assertThat(run.firstSequence()).isBetween(1L, LAST_SEQUENCE);
    assertThat(run.findVerdict(LAST_SEQUENCE) == null).isEqualTo(run.isExpired());
    assertThat(run.findVerdict(LAST_SEQUENCE + 1)).isNull();
  }

  @MethodSource("listExceptionRecords")
  @FuzzTest(maxDuration = "30s")
  void fuzzExceptionRecord(byte[] input) {
    ExceptionRecord record;
    try {
      record = ExceptionRecord.decode(input == null ? new byte[0] : input);
    } catch (MalformedDataException expected) {
      return;
    }
    assertThat(ExceptionRecord.decode(record.encode()).encode()).isEqualTo(record.encode());
    assertThat(record.write().getSessionKey().getSession()).isNotEmpty();
  }

  static Stream<byte[]> listBlocks() {
    return Stream.of(false, true)
        .map(
            compressed -> {
              BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY.advance(7, 1));
              for (long sequence = 1; sequence <= (compressed ? 20 : 2); sequence++) {
                builder.addEntry(Entry.fromWrites(7, sequence + 1, List.of(createWrite(sequence))));
              }
              return builder.build(compressed).toByteArray();
            });
  }

  static Stream<byte[]> listVerdictRuns() {
    VerdictRun.Builder run = new VerdictRun.Builder(1, 1000);
    byte[] expired = run.build();
    run.addVerdict(createVerdict(1));
    run.addVerdict(createVerdict(LAST_SEQUENCE));
    return Stream.of(expired, run.build());
  }

  static Stream<byte[]> listExceptionRecords() {
    return Stream.of(
        new ExceptionRecord(createWrite(1), createVerdict(1), List.of()).encode(),
        new ExceptionRecord(
                createWrite(1),
                createVerdict(1),
                List.of(ExceptionCause.create("code", "message", Map.of()).reason()))
            .encode());
  }

  private static Verdict createVerdict(long sequence) {
    return new Verdict(sequence, 10 + sequence, Outcome.MERGED, Values.fromJson("{\"n\":1}"), 5);
  }

  private static Write createWrite(long sequence) {
    return Write.create(
        WriteRequest.createCall("scanner", sequence, "noop", Map.of("n", sequence)),
        new Caller("ana", "credential", Role.SCANNER, "site-001"),
        "site-001",
        0);
  }
}
