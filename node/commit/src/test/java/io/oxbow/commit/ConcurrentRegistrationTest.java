package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The executor's thread replaces the applied state while the main loop validates a write. The
 * simulator has one thread, so the registration runs from within an access to the request's token.
 */
final class ConcurrentRegistrationTest {
  private static final String MEMBER = "hq-2";

  private final TestGroup group = new TestGroup(2, new TestSettings());
  private int version;

  /** An empty list that commits a new version during one access. */
  private final class RegisteringMarks extends AbstractList<Mark> {
    private int remainingAccessCount;

    RegisteringMarks(int accessCount) {
      remainingAccessCount = accessCount;
    }

    @Override
    public int size() {
      if (--remainingAccessCount == 0) {
        registerVersion();
      }
      return 0;
    }

    @Override
    public Mark get(int index) {
      throw new IndexOutOfBoundsException(index);
    }
  }

  @Test
  void unpinnedCallRunsWheneverItsVersionIsSuperseded() {
    registerVersion();
    submitCall(1, new RegisteringMarks(0));

    // Call n + 1 gets the registration at access n, until a call has fewer accesses.
    for (int accessCount = 1; version == accessCount; accessCount++) {
      assertThat(submitCall(accessCount + 1L, new RegisteringMarks(accessCount)))
          .isInstanceOfSatisfying(
              WriteStatus.class, status -> assertThat(status.outcome()).isEqualTo(Outcome.APPLIED));
    }

    assertThat(version).isGreaterThan(1);
  }

  private void registerVersion() {
    Map<String, Object> update = Map.of("result", Map.of("version", String.valueOf(++version)));
    group.runAdminWrite(
        "register_procedure",
        Map.of("definition", Map.of("name", "probe", "update", List.of(update))));
  }

  private WriteResult submitCall(long sequence, RegisteringMarks marks) {
    RequestContext context =
        new RequestContext(
            TestGroup.SCANNER,
            new SessionToken(0, VersionVector.EMPTY, VersionVector.EMPTY, marks));
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(WriteRequest.createCall("s", sequence, "probe", Map.of())));
    return group
        .<List<WriteResult>>call(
            responder -> {
              group.getMember(MEMBER).submitWrites(context, submissions, 0, responder);
              // Later accesses come from within the simulation, which is not reentrant.
              marks.remainingAccessCount = 0;
            })
        .value()
        .getFirst();
  }
}
