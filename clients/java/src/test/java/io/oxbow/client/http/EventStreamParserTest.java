package io.oxbow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventStreamParserTest implements Transport.StreamHandler {
  private final List<String> events = new ArrayList<>();

  @Test
  void deliversVerdictsWithTheirTokenWhereverChunksEnd() throws IOException {
    byte[] stream =
        """
        :

        id: 1
        event: verdict
        data: {"session":"é","sequence":1}

        event: token
        data: T

        event: prediction
        data: {"sequence":2}

        event: verdict
        data: {"sequence":2}

        """
            .getBytes(UTF_8);
    for (int split = 0; split <= stream.length; split++) {
      events.clear();
      EventStreamParser parser = new EventStreamParser(this, Runnable::run);
      parser.parseChunk(stream, split);
      parser.parseChunk(Arrays.copyOfRange(stream, split, stream.length), stream.length - split);

      assertThat(events).containsExactly("verdict é T", "prediction 2");
    }
  }

  @Override
  public void onVerdicts(List<WriteReply> verdicts, String sessionToken) {
    verdicts.forEach(verdict -> events.add("verdict " + verdict.session() + " " + sessionToken));
  }

  @Override
  public void onPrediction(WriteReply prediction) {
    events.add("prediction " + prediction.sequence());
  }

  @Override
  public void onHeartbeat() {}

  @Override
  public void onEnd(Problem problem) {}
}
