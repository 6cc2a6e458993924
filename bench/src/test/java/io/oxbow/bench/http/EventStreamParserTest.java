package io.oxbow.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EventStreamParserTest {
  @Test
  void parsesEventsWhereverChunksEnd() {
    byte[] stream =
        "id: 6\nevent: verdict\ndata: {\"é\":1}\n\n:\n\nevent: token\ndata: abc\n\n"
            .getBytes(UTF_8);
    for (int split = 0; split <= stream.length; split++) {
      List<String> events = new ArrayList<>();
      EventStreamParser parser =
          new EventStreamParser((name, data) -> events.add(name + " " + new String(data, UTF_8)));
      parser.parseChunk(Arrays.copyOfRange(stream, 0, split));
      parser.parseChunk(Arrays.copyOfRange(stream, split, stream.length));
      assertThat(events).containsExactly("verdict {\"é\":1}", "token abc");
    }
  }
}
