package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeBatchTest {
  private final NodePair pair = new NodePair(1, new SimulatedDisk(1), new SimulatedDisk(2));
  private final List<String> answeredBatches = new ArrayList<>();

  @BeforeEach
  void createFleet() {
    pair.createFleet(CommitSettings.DEFAULTS);
  }

  @Test
  void singleWriteOvertakesBatchesWhichKeepTheirOrder() {
    submitBatch("first", 1, 1000);
    submitBatch("second", 1, 1000);
    submitBatch("single", 1, 1);

    waitUntilAnswered(3);
    assertThat(answeredBatches).containsExactly("single#1", "first#1", "second#1");
  }

  @Test
  void batchThatWaitsForItsPredecessorDoesNotBlockIt() {
    submitBatch("session", 1001, 1000);
    submitBatch("session", 1, 1000);

    waitUntilAnswered(2);
    assertThat(answeredBatches).containsExactly("session#1", "session#1001");
  }

  private void waitUntilAnswered(int batchCount) {
    pair.simulation.runUntil(() -> answeredBatches.size() == batchCount, NodePair.TIMEOUT_MILLIS);
    pair.waitUntilDrained();
  }

  private void submitBatch(String session, long firstSequence, int writeCount) {
    List<WriteSubmission> submissions =
        LongStream.range(firstSequence, firstSequence + writeCount)
            .mapToObj(sequence -> WriteRequest.createCall(session, sequence, "noop", Map.of()))
            .map(WriteSubmission::new)
            .toList();
    pair.siteNode.submitWrites(
        NodePair.CONTEXT,
        submissions,
        0,
        new Responder<>() {
          @Override
          public void respond(List<WriteResult> results, SessionToken token) {
            assertThat(results).hasSize(writeCount).hasOnlyElementsOfType(WriteStatus.class);
            answeredBatches.add(session + "#" + firstSequence);
          }

          @Override
          public void refuse(Refusal refusal) {
            throw new AssertionError(refusal);
          }
        });
  }
}
