package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs in the normal suite; JAZZER_FUZZ=1 searches for new ones. */
class WireFormatFuzzTest {
  private static final Membership MEMBERSHIP =
      Membership.newBuilder().setIndex(2).addVoters("commit-0").build();
  private static final LogRecord COMMAND_RECORD =
      LogRecord.encode(new LogPosition(1, 1), 0, 0, null, new byte[] {1, 2, 3});
  private static final LogRecord MEMBERSHIP_RECORD =
      LogRecord.encode(new LogPosition(1, 2), 1, 0, MEMBERSHIP, new byte[0]);

  /** Returns valid inputs, and each with every eighth prefix. */
  static Stream<byte[]> createSeedInputs() {
    return Stream.of(
            MEMBERSHIP_RECORD.bytes(),
            encodeAppendRequest(COMMAND_RECORD, MEMBERSHIP_RECORD),
            encodeManifest("000001.sst"))
        .flatMap(
            bytes ->
                IntStream.iterate(bytes.length, length -> length > 0, length -> length - 8)
                    .mapToObj(length -> Arrays.copyOf(bytes, length)));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodersReturnValidValuesOrRefuse(byte[] input) {
    List<Runnable> decoders =
        List.of(
            () -> {
              LogRecord record = LogRecord.decode(input);
              assertThat(record.commitIndex()).isBetween(0L, record.index() - 1);
              assertThat(record.toCommittedEntry().command().length).isLessThan(input.length);
            },
            () -> {
              AppendRequest request = WireFormat.decodeEnvelope(input).getAppendRequest();
              long expectedIndex = request.getPreviousIndex();
              for (LogRecord record : WireFormat.decodeRecords(request)) {
                assertThat(record.index()).isEqualTo(++expectedIndex);
              }
            },
            () ->
                assertThat(WireFormat.decodeTransferMessage(input).getManifest().getFilesList())
                    .noneMatch(file -> file.getName().contains("/")));
    for (Runnable decoder : decoders) {
      try {
        decoder.run();
      } catch (MalformedDataException e) {
        assertThat(e).message().isNotBlank();
      }
    }
  }

  @Test
  void recordsOutOfOrderAreRefused() {
    AppendRequest request =
        WireFormat.decodeEnvelope(encodeAppendRequest(MEMBERSHIP_RECORD, COMMAND_RECORD))
            .getAppendRequest();
    assertThatThrownBy(() -> WireFormat.decodeRecords(request))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void manifestCannotNameFileOutsideItsDirectory() {
    for (String name : List.of("../metadata", "..", "", "/state")) {
      assertThatThrownBy(() -> WireFormat.decodeTransferMessage(encodeManifest(name)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] encodeAppendRequest(LogRecord... records) {
    AppendRequest.Builder request = AppendRequest.newBuilder().setTerm(1);
    for (LogRecord record : records) {
      request.addRecords(ByteString.copyFrom(record.bytes()));
    }
    return WireFormat.encodeMessage(Envelope.newBuilder().setAppendRequest(request).build());
  }

  private static byte[] encodeManifest(String fileName) {
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setBase(LogBase.newBuilder().setIndex(2).setTerm(1).setMembership(MEMBERSHIP))
            .addFiles(ManifestFile.newBuilder().setName(fileName).setSizeBytes(10));
    return WireFormat.encodeMessage(TransferMessage.newBuilder().setManifest(manifest).build());
  }
}
