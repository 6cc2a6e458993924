package io.oxbow.engine.write;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.SCANNER;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.encodeJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteTest {
  private final WriteRequest request =
      createCall("move", "{`to`:`B`}")
          .withVersion(3)
          .withRequires(List.of(976L, 1999L, 976L))
          .withAcknowledgedSequence(7);
  private final Write write = Write.create(request, SCANNER, "a", 1234);

  @Test
  void sliceKeepsEveryField() {
    byte[] block = new byte[write.getLength() + 9];
    System.arraycopy(write.getEncoded(), 0, block, 5, write.getLength());
    Write slice = Write.wrap(block, 5, write.getLength());
    assertThat(slice.getEncoded()).isEqualTo(write.getEncoded());
    assertThat(slice.getSessionKey()).isEqualTo(SessionKey.of("scanner", "session"));
    assertThat(slice.getRequires()).containsExactly(1999, 976);
    assertThat(List.of(slice.getSite(), slice.getCredentialId(), slice.getProcedure()))
        .containsExactly("a", "scanner-1", "move");
    assertThat(
            List.of(
                slice.getSequence(), slice.getAcknowledgedSequence(), slice.getAcceptTimeMillis()))
        .containsExactly(2000L, 7L, 1234L);
    assertThat(slice.getProcedureVersion()).isEqualTo(3);
    assertThat(slice.getArgs()).isEqualTo(request.args());
    assertThat(slice.getPredictedOutcome()).isNull();
  }

  @Test
  void anExtensionSurvivesAPredictionAndIsNotContent() {
    byte[] content = new byte[200];
    Write extended =
        Write.wrap(
            write
                .withExtension(WriteExtension.CHOICE, content)
                .withPrediction(Execution.DEFERRED)
                .getEncoded());

    assertThat(extended.findExtension(WriteExtension.CHOICE)).isEqualTo(content);
    assertThat(extended.getPredictedOutcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(extended.getContentHash()).isEqualTo(write.getContentHash());
    assertThat(write.findExtension(WriteExtension.CHOICE)).isNull();
    byte[] version4 = extended.getEncoded().clone();
    version4[0] = 4;
    assertThatThrownBy(() -> Write.wrap(version4)).hasMessageContaining("trailing bytes");
  }

  @Test
  void version1IsReadWithTheSameContentHash() {
    String fields =
        "0001610f7363616e6e65720073657373696f6e097363616e6e65722d3107"
            + "0002018008046d6f766507070582746f8142"
            + "0300d00fd209";
    Write stored = Write.wrap(HexFormat.of().parseHex("01" + fields + "0000"));

    assertThat(HexFormat.of().formatHex(write.getEncoded())).isEqualTo("05" + fields + "000000");
    assertThat(write.getContentHash())
        .isEqualTo(stored.getContentHash())
        .isEqualTo(-8039421063212993466L);
    assertThat(stored.getSequence()).isEqualTo(2000);
    assertThat(stored.getAcceptedCsn()).isZero();
    assertThat(stored.getLink()).isNull();
    assertThat(stored.getObserved()).isNull();
  }

  @Test
  void onlyARetryOfVersion4HasTheIdOfItsOriginal() {
    ExceptionRetry retry = new ExceptionRetry(5, "i", "", -7L);
    Write current = Write.create(request.withRetry(retry), SCANNER, "a", 1);
    String hex = HexFormat.of().formatHex(current.getEncoded());
    // The id's hash precedes the two bytes of the prediction.
    String version3Hex = "03" + hex.substring(2, hex.length() - 2 * (Long.BYTES + 2)) + "0000";

    assertThat(current.getRetry()).isEqualTo(retry);
    assertThat(Write.wrap(HexFormat.of().parseHex(version3Hex)).getRetry())
        .isEqualTo(new ExceptionRetry(5, "i", "", null));
  }

  @Test
  void contextIsStoredOutsideTheContentHash() {
    WriteLink link = new WriteLink(new WriteId("old", 1998), List.of(new WriteId("old", 1999)));
    Write copy =
        Write.create(request.withLink(link).withCsns(3L << 45, 4L << 45), SCANNER, "a", 1)
            .withObserved(encodeJson("[5]"))
            .withPrediction(createMerged("1"));

    for (Write stored : List.of(copy, Write.wrap(copy.getEncoded()))) {
      assertThat(stored.getContentHash()).isEqualTo(write.getContentHash());
      assertThat(stored.getAcceptedCsn()).isEqualTo(3L << 45);
      assertThat(stored.getAwaitedCsn()).isEqualTo(4L << 45);
      assertThat(stored.getLink()).isEqualTo(link);
      assertThat(stored.getObserved()).isEqualTo(encodeJson("[5]"));
    }
  }

  @Test
  void impliedLinkIsNotStored() {
    WriteRequest linked = request.withLink(WriteLink.createAfter("session", 1999));
    assertThat(Write.create(linked, SCANNER, "a", 1234).getEncoded()).isEqualTo(write.getEncoded());
  }

  @Test
  void requiredIdsAreHashedAsASet() {
    WriteId first = new WriteId("x".repeat(SessionKey.MAX_SESSION_BYTES), 3);
    WriteId second = new WriteId("old", 4);
    Write stored =
        Write.create(request.withRequiredIds(List.of(second, first, second)), SCANNER, "a", 1);

    assertThat(stored.getRequiredIds()).containsExactly(first, second);
    assertThat(stored.getRequires()).containsExactly(1999, 976);
    assertThat(stored.getContentHash())
        .isEqualTo(Write.computeContentHash(request.withRequiredIds(List.of(first, second))))
        .isNotEqualTo(write.getContentHash());
  }

  @Test
  void contentHashCoversOnlyTheClientsFields() {
    Write retry =
        Write.create(request.withVersion(4).withAcknowledgedSequence(8), ADMIN, "b", 99)
            .withPrediction(createMerged("1"));
    assertThat(retry.getContentHash())
        .isEqualTo(write.getContentHash())
        .isEqualTo(Write.computeContentHash(request));
    for (WriteRequest other :
        List.of(
            request.withRequires(List.of()),
            request.withRejectOnPredictedConflict(true),
            createCall("move", "{`to`:`C`}").withRequires(request.requires()),
            createCall("copy", "{`to`:`B`}").withRequires(request.requires()))) {
      assertThat(Write.computeContentHash(other)).isNotEqualTo(write.getContentHash());
    }
  }

  @Test
  void predictionDiffersByOutcomeOrMergedResult() {
    Write predicted = write.withPrediction(createMerged("1"));
    assertThat(predicted.differsFromPrediction(createMerged("1"))).isFalse();
    assertThat(predicted.differsFromPrediction(createMerged("2"))).isTrue();
    Execution applied =
        Execution.createSuccess(Outcome.APPLIED, Values.fromJson("5"), new LinkedHashMap<>());
    assertThat(predicted.withPrediction(applied).differsFromPrediction(applied)).isFalse();
    assertThat(predicted.withPrediction(applied).differsFromPrediction(Execution.NO_CHANGE))
        .isTrue();
    assertThat(predicted.differsFromPrediction(Execution.NO_CHANGE)).isTrue();
    assertThat(
            predicted.withPrediction(Execution.DEFERRED).differsFromPrediction(Execution.NO_CHANGE))
        .isFalse();
  }

  @Test
  void everyTruncationIsMalformed() {
    for (int index = 0; index < write.getLength(); index++) {
      int length = index;
      assertThatThrownBy(() -> Write.wrap(write.getEncoded(), 0, length))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static Execution createMerged(String result) {
    return Execution.createSuccess(Outcome.MERGED, encodeJson(result), new LinkedHashMap<>());
  }
}
