package io.oxbow.commit.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SectionRecordsTest {
  @Test
  void recordKeepsVerbatimAndCompressedPayloadsInOrder() {
    Random random = new Random(1);
    SectionRecords record = new SectionRecords(7, new ByteWriter(16));
    List<LoggedSection> expected = new ArrayList<>();
    for (int payloadBytes : new int[] {0, 4096, 100, 70_000, 4095, 5000}) {
      for (Command.Kind kind : List.of(Command.Kind.UPLOAD, Command.Kind.DIRECT)) {
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        Command command = new Command(1, 2, List.of(new Command.Section(kind, "set", 3, payload)));
        long fromCsn = 7L + expected.size();
        expected.add(
            new LoggedSection(fromCsn, fromCsn + 1, expected.size(), command, new byte[] {4, 5}));
        record.addSection(expected.getLast());
      }
    }

    assertThat(SectionRecords.decode(record.encode()))
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }
}
