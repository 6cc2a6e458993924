package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

class LongSessionTokenTest {
  /** A node that lacks the writes can only merge their tokens, and refuses a longer result. */
  @Test
  void tokensOfManyPendingSessionsMergeIntoOneThatARequestMayCarry() {
    SessionToken merged = SessionToken.EMPTY;
    for (int index = 0; index < 1000; index++) {
      Mark pending = new Mark(SessionKey.of("ana", "scanner-" + index + ".q3ZkXw8aq3ZkXw8a"), 1, 0);
      merged = merged.merge(SessionToken.EMPTY.withMark(pending));
    }
    int length = merged.encode().length();

    ExpectedFailure.expectFailure(
        "many-outboxes-exceed-token-limit",
        () -> assertThat(length).isLessThanOrEqualTo(SessionToken.MAX_REQUEST_TEXT_LENGTH));
  }
}
