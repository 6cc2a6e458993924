package io.oxbow.engine.exception;

import static io.oxbow.engine.TestStore.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What release 0.2.0 left: pending writes of its retries, and one write on two lists. */
final class LockedRetryTest {
  private static final long CSN = 7;
  private static final Caller SUPERVISOR =
      new Caller("sam", "sam-1", Role.SUPERVISOR, Caller.ANY_SITE);
  private static final String SESSION = createSession(1);

  private final TestStore store = new TestStore();

  @BeforeEach
  void listExceptionAtTwoSites() throws Exception {
    for (String site : new String[] {"a", "b"}) {
      store.commitCall(
          "put_site", "{`site`:`" + site + "`,`subscriptions`:[`p`],`writable_partitions`:[`p`]}");
      store.records.put(new ExceptionLocation(site, CSN).createExceptionKey(), new byte[1]);
      store.records.put(ExceptionResolution.createBackdatedKey(site), new byte[] {1});
    }
    store.register(
        "{`name`:`move`,`parameters`:{},`update`:[{`put`:{`partition`:`'p'`,`key`:`'k'`,`value`:`{}`}}]}");
  }

  @Test
  void pendingCallResolvesItsExceptionAndTheNextWriteAddsTheNote() throws Exception {
    assertThat(store.commit(createOldCall()).getOutcome()).isEqualTo(Outcome.APPLIED);
    assertThat(readResolution("a").retrySession()).isEqualTo(SESSION);

    Map<String, ?> args = Map.of("csns", List.of(CSN), "note", "n", "retry_session", SESSION);
    store.commit(
        createOldWrite(WriteRequest.createCall(SESSION, 3, ExceptionProcedures.RESOLVE, args)));

    assertThat(readResolution("a").note()).isEqualTo("n");
    assertRejected(store.commit(createRetry("b")), ExceptionRetry.NOT_OPEN);
  }

  @Test
  void pendingCallIsRejectedAfterAnotherRetry() throws Exception {
    assertThat(store.commit(createRetry("b")).getOutcome()).isEqualTo(Outcome.APPLIED);

    assertRejected(store.commit(createOldCall()), ExceptionRetry.NOT_OPEN);
    assertThat(readResolution("a")).isEqualTo(readResolution("b")).isNotNull();
  }

  @Test
  void callInAnOldCommandIsAnOrdinaryWrite() throws Exception {
    RecordReader withoutIndex =
        new RecordReader() {
          @Override
          public byte[] read(RecordKey key) {
            assertThat(key.isInternal()).as("%s is internal", key).isFalse();
            return store.records.get(key);
          }

          @Override
          public boolean holdsPartition(RecordKey key) {
            return !ExceptionIndex.isIndexKey(key);
          }
        };

    Execution execution =
        WriteExecutor.createForCommitGroup().execute(store.catalog, createOldCall(), withoutIndex);

    assertThat(execution.getEffectCount()).isOne();
  }

  private Write createRetry(String site) throws WriteRefusedException {
    WriteRequest request =
        WriteRequest.createCall(createSession(2), 1, "move", Map.of())
            .withRetry(new ExceptionRetry(CSN, "id", "", 1L));
    return store.accept(request, SUPERVISOR, site);
  }

  private Write createOldCall() throws WriteRefusedException {
    return createOldWrite(
        WriteRequest.createCall(SESSION, LockedRetry.CALL_SEQUENCE, "move", Map.of()));
  }

  private Write createOldWrite(WriteRequest request) throws WriteRefusedException {
    byte[] encoded = store.accept(request, SUPERVISOR, "a").getEncoded();
    encoded[0] = 2;
    return Write.wrap(encoded);
  }

  private ExceptionResolution readResolution(String site) {
    return ExceptionResolution.readFrom(
        store.records::get, new ExceptionLocation(site, CSN).createResolutionKey());
  }

  private static String createSession(long number) {
    return ExceptionRetry.SESSION_PREFIX + CSN + "-" + new UUID(0, number);
  }
}
