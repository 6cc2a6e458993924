package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlocksTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsStampsAndWrites(boolean compressed) {
    Block block = buildBlock(compressed, createEntry(7, 3, 1, 40), createEntry(9, 3, 41, 41));

    List<Entry> entries = Blocks.decodeEntries(block);

    assertThat(block.getCompressed()).isEqualTo(compressed);
    assertThat(Vectors.fromWire(block.getEnd()))
        .isEqualTo(VersionVector.EMPTY.advance(7, 3).advance(9, 3));
    assertThat(entries).extracting(Entry::originId).containsExactly(7L, 9L);
    assertThat(entries.stream().flatMap(entry -> entry.decodeWrites().stream()))
        .extracting(Write::getSequence)
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 41).boxed().toList());
  }

  @Test
  void refusesEntriesOutOfTentativeOrder() {
    Block block = buildBlock(false, createEntry(9, 3, 1, 1), createEntry(7, 3, 2, 2));
    assertThatThrownBy(() -> Blocks.decodeEntries(block))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("out of order");
  }

  @Test
  void refusesWrongDeclaredSizes() {
    Block block = buildBlock(true, createEntry(7, 3, 1, 40));
    for (Block.Builder wrong :
        List.of(
            block.toBuilder().setRawBytes(block.getRawBytes() - 1),
            block.toBuilder().setRawBytes(block.getRawBytes() + 1),
            block.toBuilder().setRawBytes(Blocks.MAX_RAW_BYTES + 1),
            block.toBuilder().setWriteCount(1))) {
      assertThatThrownBy(() -> Blocks.decodeEntries(wrong.build()))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static Block buildBlock(boolean compressed, Entry... entries) {
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    List.of(entries).forEach(builder::addEntry);
    return builder.build(compressed);
  }

  private static Entry createEntry(
      long originId, long timestamp, long firstSequence, long lastSequence) {
    Caller caller = new Caller("ana", "credential", Role.SCANNER, "site-001");
    return Entry.fromWrites(
        originId,
        timestamp,
        LongStream.rangeClosed(firstSequence, lastSequence)
            .mapToObj(sequence -> WriteRequest.createCall("scanner", sequence, "noop", Map.of()))
            .map(request -> Write.create(request, caller, "site-001", 0))
            .toList());
  }
}
