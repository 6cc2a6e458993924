package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order, certificate and age with which the next worker delivers signed writes. */
class SignedDeliveryTest {
  private static final Problem NO_ROUTE = createProblem(ErrorCode.NOT_READY, null);

  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  SignedDeliveryTest() throws IOException {
    device.core.startSigning(new MemoryLog<>(), Worker.DIRECT);
    site.runMillis(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {12_000, 14_000, 16_000, 18_000, 20_000, 22_000})
  void briefReturnOfTheNetworkKeepsTheOrderOfShifts(int gapMillis) throws IOException {
    changeShiftOffline();
    boolean[] passesProbe = {true};
    site.isReachable = true;
    site.requestRefusals =
        (node, request) -> {
          boolean passes = passesProbe[0] && request instanceof Request.CheckReady;
          passesProbe[0] &= !passes;
          return passes ? null : NO_ROUTE;
        };
    site.runMillis(12_000 + gapMillis);
    assertThat(passesProbe[0]).isFalse();
    site.requestRefusals =
        (node, request) -> {
          assertThat(request instanceof Request.SubmitWrites && site.deliveries.isEmpty())
              .as("overtakes")
              .isFalse();
          return null;
        };
    site.runMillis(20_000);
    assertThat(site.log).hasSize(1);
  }

  @Test
  void proxyThatDropsOnlyDeliveriesHoldsUpNoWrite() throws IOException {
    changeShiftOffline();
    site.isReachable = true;
    site.requestRefusals =
        (node, request) -> request instanceof Request.DeliverWrites ? NO_ROUTE : null;
    site.runMillis(40_000);
    assertThat(site.log).hasSize(1);
  }

  @Test
  void writesAreDeliveredAtTheirSiteAfterAVisitToAnother() throws IOException {
    site.validationScope = "site-002:1";
    device.pool.sendRequest(new Request.GetStatus(false), result -> {});
    site.runMillis(5000);
    changeShiftOffline();
    site.validationScope = "site-001:1";
    site.isReachable = true;
    site.runMillis(3000);
    assertThat(site.deliveries).hasSize(1);
  }

  @Test
  void writeDeliveredToAnotherSiteLeavesTheOutboxAfterItsVerdictHasExpired() throws IOException {
    changeShiftOffline();
    StoredWrite delivered = device.core.listPendingWrites().get(0).write();
    site.isReachable = true;
    site.runMillis(3000);
    site.commitWrites(
        Map.of(List.of("ana", delivered.session(), delivered.sequence()), delivered.toBody()));
    site.hasExpiredVerdicts = true;
    site.validationScope = "site-002:1";
    device.learnValidationScopes();
    site.receivedWrites.clear();

    device.principal = "ana";
    site.runMillis(10_000);

    assertThat(site.receivedWrites).isEmpty();
    assertThat(device.errors).contains("forbidden");
    assertThat(device.events).containsExactly("1 unknown expired");
    assertThat(device.core.getPendingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 32, -7_200_000})
  void batchAgeIsTheLargerOfWallClockAndMonotonicTime(long offsetMillis) throws IOException {
    changeShiftOffline();
    site.wallClockOffsetMillis = offsetMillis;
    site.runMillis(15_000);
    site.isReachable = true;
    site.runMillis(3000);
    assertThat(site.deliveries.get(0).ageMs() - Math.max(0, offsetMillis))
        .isBetween(15_000L, 60_000L);
  }

  @Test
  void batchesThatCannotBeStoredAreDelivered() throws IOException {
    boolean[] isFull = {false};
    device.restartWith(device.outbox);
    device.core.startSigning(
        new RecordLog<>() {
          @Override
          public List<SigningRecord> readRecords() {
            return List.of();
          }

          @Override
          public void appendRecord(SigningRecord record) throws IOException {
            replaceRecords(List.of(record));
          }

          @Override
          public void replaceRecords(List<SigningRecord> records) throws IOException {
            if (isFull[0] && !records.isEmpty()) {
              throw new IOException("No space left on device");
            }
          }
        },
        Worker.DIRECT);
    site.runMillis(2000);
    isFull[0] = true;
    changeShiftOffline();
    site.isReachable = true;
    site.runMillis(30_000);
    assertThat(site.deliveries).hasSize(1);
  }

  /** Feature version 0 stands for a node of release 0.7.0, whose certificates lack that claim. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "2, 2, false", "0, 3, false", "3, 0, false", "3, 3, true"})
  void payloadNamesAnEarlierTokenOnlyIfEachCertifyingSiteReadsIt(
      int firstFeatureVersion, int secondFeatureVersion, boolean hasField) throws IOException {
    device.bearerToken = createToken("first", 0);
    device.submitWrite("create");
    site.runMillis(2000);
    site.certificate = createToken("second", firstFeatureVersion);
    device.bearerToken = createToken("second", 0);
    site.runMillis(5000);
    site.validationScope = "site-002:1";
    site.certificate = createToken("second", secondFeatureVersion);
    device.pool.sendRequest(new Request.GetStatus(false), result -> {});
    site.runMillis(5000);
    site.deliveries.clear();

    device.core.signOut();
    device.principal = "bo";
    device.bearerToken = null;
    site.runMillis(5000);

    assertThat(site.deliveries).hasSize(1);
    assertThat(site.deliveries.get(0).payload().contains("\"submitted_with\":\"first\""))
        .isEqualTo(hasField);
  }

  private static String createToken(String credentialId, int featureVersion) {
    String claims =
        "{\"sub\":\"ana\",\"jti\":\"%s\"%s}"
            .formatted(
                credentialId, featureVersion == 0 ? "" : ",\"feature_version\":" + featureVersion);
    return "e30." + Base64.getUrlEncoder().encodeToString(claims.getBytes(UTF_8)) + ".signature";
  }

  private void changeShiftOffline() throws IOException {
    site.isReachable = false;
    device.submitWrite("create");
    device.core.signOut();
    device.principal = "bo";
    device.submitWrite("move");
    site.runMillis(12_000);
  }
}
