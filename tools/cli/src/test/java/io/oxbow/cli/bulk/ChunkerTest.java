package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChunkerTest {
  private static final String BOOKING = "booking/b";
  private static final String DAY = "dock/D/2027-03-01";

  @Test
  void editedBookingIsSentWithItsDay() {
    List<Chunk> chunks = createChunks(new ExportedVersion("address", "digest", null));

    assertThat(chunks).hasSize(1);
    assertThat(chunks.getFirst().rowCount()).isEqualTo(2);
    assertThat(
            Values.toJavaMap(Values.fromJson(new String(chunks.getFirst().argumentsJson(), UTF_8))))
        .containsEntry("records", Map.of(BOOKING, Map.of(), DAY, Map.of()))
        .containsEntry("expected_digests", Map.of(BOOKING, "digest", DAY, "digest"));
  }

  /** An import's id depends on its chunks, so those of an earlier release must stay. */
  @Test
  void bookingWithoutAVersionFollowsItsDay() {
    assertThat(createChunks(null)).extracting(Chunk::isDependent).containsExactly(true, false);
  }

  private static List<Chunk> createChunks(ExportedVersion version) {
    List<Chunk> chunks = new ArrayList<>();
    Chunker chunker = new Chunker(chunks::add, /* allowsUnknownPartition= */ false);
    for (String key : List.of(BOOKING, DAY)) {
      chunker.addRecord(
          new ImportRecord(1, "p", key, "{}".getBytes(UTF_8), version, false), version);
    }
    chunker.flushChunks();
    return chunks;
  }
}
