package io.oxbow.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.service.SessionToken.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashMarksTest {
  @Test
  void marksFitTheSessionNamesOfRelease010() {
    long last = (1L << 53) - 1;
    WriteHashes hashes = WriteHashes.of(last / 2, -1);
    for (long sequence = last - 100; sequence <= last; sequence++) {
      hashes = hashes.merge(WriteHashes.of(sequence, -1));
    }
    List<Mark> marks = List.of(new Mark(SessionKey.of("scanner", "session"), last, 0, hashes));

    List<Mark> encoded = HashMarks.addHashMarks(marks, /* hasSiteWrites= */ true);

    assertThat(encoded).allMatch(mark -> mark.session().getSession().length() <= 128);
    assertThat(HashMarks.resolveHashMarks(encoded)).isEqualTo(marks);
  }
}
