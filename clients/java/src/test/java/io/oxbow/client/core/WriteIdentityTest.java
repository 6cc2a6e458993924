package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedDevice.createCall;
import static io.oxbow.client.core.ScriptedSite.createProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteIdentityTest {
  private static final Problem FORBIDDEN = createProblem(ErrorCode.FORBIDDEN, null);

  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  WriteIdentityTest() throws IOException {}

  @Test
  void restoredAndClonedOutboxesGiveNewWritesNewIds() throws IOException {
    device.submitWrite("receive");
    MemoryOutbox backup = device.outbox.copy();
    device.submitWrite("receive");
    device.restartWith(backup);
    device.submitWrite("receive");
    ScriptedDevice clone = new ScriptedDevice(site, 2);
    clone.restartWith(backup);
    clone.submitWrite("receive");

    assertThat(site.log.values()).extracting(WriteBody::sequence).containsExactly(1L, 2L, 2L, 2L);
  }

  @Test
  void verdictOfCloneWithSameSequenceIsNotTaken() throws IOException {
    device.submitWrite("receive");
    MemoryOutbox backup = device.outbox.copy();
    device.submitWrite("receive");
    var originalWrites = new LinkedHashMap<>(site.log);
    device.restartWith(backup);
    device.submitWrite("receive");
    originalWrites.values().removeIf(write -> write.sequence() == 1);
    site.commitWrites(originalWrites);
    var firstWrite = new LinkedHashMap<>(site.log);
    firstWrite.values().removeIf(write -> write.sequence() == 2);
    site.commitWrites(firstWrite);

    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void resetDeviceGetsVerdictsAfterOldOnesExpired() throws IOException {
    device.submitWrite("receive");
    site.commitLog();
    site.hasExpiredVerdicts = true;
    device.restartWith(new MemoryOutbox());
    device.submitWrite("receive");
    site.hasExpiredVerdicts = false;
    site.commitLog();

    assertThat(site.log).hasSize(2);
    assertThat(device.events).containsExactly("1 COMMITTED", "1 COMMITTED");
  }

  @Test
  void linkAndDependencyPassOverOpeningWithoutWrites() throws IOException {
    site.isReachable = false;
    StoredWrite first = device.submitWrite("receive");
    device.restartWith(device.outbox);
    device.restartWith(device.outbox);
    StoredWrite second = device.submitWrite("reserve", 1L);
    site.isReachable = true;
    site.runMillis(2000);

    WriteReference firstId = new WriteReference(first.session(), 1);
    assertThat(getLastAccepted().previous()).isEqualTo(firstId);
    assertThat(getLastAccepted().dependencies()).containsExactly(firstId);
    assertThat(device.core.resolveSession(1)).isEqualTo(first.session());
    assertThat(device.core.resolveSession(2))
        .isEqualTo(second.session())
        .isNotEqualTo(first.session());
  }

  @Test
  void writeIsSentOnlyWithItsPrincipalsToken() throws IOException {
    device.submitWrite("receive");
    device.principal = "bob";
    device.restartWith(device.outbox);
    device.submitWrite("reserve");
    site.commitLog();
    site.runMillis(10_000);

    assertThat(site.log.keySet()).extracting(id -> id.get(0)).containsExactly("ana", "bob");
    assertThat(device.core.getPendingCount()).isZero();
    assertThat(device.core.listPendingWrites())
        .extracting(entry -> entry.write().principal())
        .containsExactly("ana");

    device.principal = "ana";
    site.runMillis(2000);

    assertThat(device.core.listPendingWrites()).isEmpty();
    assertThat(site.log).hasSize(2);
  }

  @Test
  void acknowledgedWritesSurviveRefusalAtAnotherSite() throws IOException {
    var firstSiteLog = carryWritesToOtherSite();
    device.submitWrite("local");
    site.commitLog();

    assertThat(getLastAccepted().first()).isTrue();
    assertThat(device.events).containsExactly("3 COMMITTED");
    assertThat(device.errors).containsExactly("forbidden");
    assertThatThrownBy(() -> device.submitWrite("local", 2L))
        .isInstanceOf(BlockedDependencyException.class);

    site.commitWrites(firstSiteLog);

    assertThat(device.events).containsExactly("3 COMMITTED", "1 COMMITTED", "2 COMMITTED");
  }

  @Test
  void abandonedWriteHasUnknownOutcomeAndReleasesItsChain() throws IOException {
    carryWritesToOtherSite();
    assertThatThrownBy(() -> device.core.abandonWrite(2))
        .hasMessageContaining("not a blocked write");

    device.core.abandonWrite(1);
    site.runMillis(10);

    assertThat(device.events).containsExactly("1 unknown outcome_unknown");
    assertThat(getLastAccepted().skip()).extracting(WriteReference::sequence).containsExactly(1L);
  }

  @Test
  void refusedWriteAndItsDependentsAreSkipped() throws IOException {
    refuseProcedure("refused", FORBIDDEN);
    device.core.submitWrites(
        List.of(createCall("receive"), createCall("refused"), createCall("pick", 2L)));
    site.runMillis(100);
    device.restartWith(device.outbox);
    device.submitWrite("pick", 3L);
    device.submitWrite("receive");

    assertThat(device.events)
        .containsExactly(
            "2 refused forbidden",
            "3 refused dependency_rejected",
            "4 refused dependency_rejected");
    assertThat(getLastAccepted().previous().sequence()).isEqualTo(1);
    assertThat(getLastAccepted().skip())
        .extracting(WriteReference::sequence)
        .containsExactly(2L, 3L, 4L);
  }

  @Test
  void restartRemembersWhichWritesWereNeverSent() throws IOException {
    site.pausedNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("receive");
    device.submitWrite("refused");
    site.pausedNodes.clear();
    refuseProcedure("refused", createProblem(ErrorCode.INVALID, "args.sku"));
    device.restartWith(device.outbox);
    site.runMillis(100);

    assertThat(device.events).containsExactly("2 refused invalid");
  }

  @Test
  void refusalIsFinalOnlyOnceTheSilentNodeRefusesToo() throws IOException {
    device.learnValidationScopes();
    refuseProcedure("refused", FORBIDDEN);
    site.pausedNodes.add(0);
    device.submitWrite("refused");
    site.runMillis(20_000);
    assertThat(device.events).isEmpty();

    site.pausedNodes.clear();
    site.runMillis(6000);

    assertThat(device.events).containsExactly("1 refused forbidden");
  }

  @Test
  void refusalThatFollowsFromBytesIsFinalDespiteSilentNode() throws IOException {
    device.learnValidationScopes();
    refuseProcedure("huge", createProblem(ErrorCode.TOO_LARGE, "args"));
    site.pausedNodes.add(0);
    device.submitWrite("huge");
    site.runMillis(300);

    assertThat(device.events).containsExactly("1 refused too_large");
  }

  @Test
  void nodeThatLacksOrderingFieldsRefusesNoWrite() throws IOException {
    refuseProcedure("receive", createProblem(ErrorCode.INVALID, "first"));
    device.submitWrite("receive");

    assertThat(device.events).isEmpty();
    assertThat(device.errors).containsExactly("invalid");
  }

  @Test
  void expiredVerdictIsAnUnknownOutcomeInLookupsAndResends() throws IOException {
    site.hasExpiredVerdicts = true;
    device.submitWrite("receive");
    site.commitLog();
    site.runMillis(3000);
    device.submitWrite("receive");
    site.commitLog();
    device.submitWrite("receive");
    device.restartWith(device.outbox);
    site.runMillis(10);

    assertThat(device.events).containsExactly("1 unknown expired", "2 unknown expired");
    assertThat(device.core.getPendingCount()).isEqualTo(1);
  }

  @Test
  void verdictDecidesBetweenOldNoopAndItsWrite() throws IOException {
    List<StoredWrite> writes = new ArrayList<>();
    ChainPosition link = ChainPosition.startChain(1);
    for (long sequence = 1; sequence <= 2; sequence++) {
      writes.add(
          StoredWrite.create(
              "ana", link, WriteBody.of("scanner", sequence, "receive", null), FORBIDDEN));
      link = writes.get(writes.size() - 1).getNextLink();
      site.log.put(
          List.of("ana", "scanner", sequence), WriteBody.of("scanner", sequence, "noop", null));
    }
    device.outbox.appendRecord(
        new OutboxRecord("scanner", "ana", 3, link, 2, List.of(), writes, List.of(), null, null));
    device.restartWith(device.outbox);
    site.runMillis(5000);
    assertThat(device.events).isEmpty();

    site.log.put(List.of("ana", "scanner", 1L), writes.get(0).toBody());
    site.commitLog();
    site.runMillis(5000);

    assertThat(device.events).containsExactly("1 COMMITTED", "2 refused forbidden");
  }

  @Test
  void compactionBoundsLogAndKeepsPendingWritesAndLookups() throws IOException {
    StoredWrite first = device.submitWrite("receive");
    device.restartWith(device.outbox);
    for (int index = 0; index < 100; index++) {
      site.commitLog();
      device.submitWrite("x".repeat(20_000));
    }
    device.restartWith(device.outbox);

    assertThat(device.outbox.readRecords()).hasSizeLessThan(40);
    assertThat(device.core.listPendingWrites())
        .extracting(entry -> entry.write().sequence())
        .containsExactly(101L);
    assertThat(device.core.resolveSession(1)).isEqualTo(first.session());
    assertThat(device.pool.getSessionTokens()).containsExactly("token");
  }

  /**
   * Returns the log of the cut site that acknowledged two writes. The other site refuses the first.
   */
  private Map<List<Object>, WriteBody> carryWritesToOtherSite() throws IOException {
    device.submitWrite("foreign");
    device.submitWrite("shared");
    var firstSiteLog = new LinkedHashMap<>(site.log);
    site.log.clear();
    refuseProcedure("foreign", FORBIDDEN);
    device.restartWith(device.outbox);
    site.runMillis(30_000);
    return firstSiteLog;
  }

  private void refuseProcedure(String procedure, Problem problem) {
    site.writeRefusals = write -> write.procedure().equals(procedure) ? problem : null;
  }

  private WriteBody getLastAccepted() {
    return List.copyOf(site.log.values()).get(site.log.size() - 1);
  }
}
