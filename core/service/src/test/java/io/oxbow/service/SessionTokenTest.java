package io.oxbow.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.SessionToken.Mark;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTokenTest {
  private static final SessionKey SCANNER = SessionKey.of("ana", "scanner-17");
  private static final SessionToken TOKEN =
      new SessionToken(
          9120,
          VersionVector.EMPTY.advance(-5, 7).advance(11, 300),
          VersionVector.EMPTY.advance(11, 200),
          List.of(new Mark(SCANNER, 8, 5)));

  @Test
  void survivesEncoding() {
    assertThat(SessionToken.decode(TOKEN.encode())).isEqualTo(TOKEN);
  }

  @Test
  void hashesOfTheFirstAndLastWritesSurviveEncodingInVersionOne() {
    long last = (1L << 53) - 1;
    SessionToken token = TOKEN;
    for (long sequence = last - 100; sequence <= last; sequence++) {
      token = token.withMark(new Mark(SCANNER, sequence, 0, WriteHashes.of(sequence, -sequence)));
    }

    SessionToken decoded = SessionToken.decode(token.encode());

    assertThat(decoded).isEqualTo(token);
    assertThat(decoded.findMark(SCANNER).hashes().getCount()).isEqualTo(WriteHashes.MAX_COUNT + 1);
    assertThat(Base64.getUrlDecoder().decode(token.encode())[0]).isEqualTo((byte) 1);
  }

  @Test
  void hasSiteWritesSurvivesEveryOperationAndEncodingInVersionOne() {
    SessionToken token = TOKEN.withSiteWrites();

    assertThat(TOKEN.hasSiteWrites()).isFalse();
    assertThat(SessionToken.decode(token.encode())).isEqualTo(token);
    assertThat(Base64.getUrlDecoder().decode(token.encode())[0]).isEqualTo((byte) 1);
    assertThat(
            List.of(
                TOKEN.merge(token),
                token.merge(TOKEN),
                token.dropReadGuarantees(),
                token.resolveAt(10_000),
                token.advanceCsn(10_000),
                token.withMarks(List.of()),
                token.withMark(new Mark(SCANNER, 9, 9)),
                token.updateHashes(_ -> WriteHashes.EMPTY),
                token.addReadVector(TOKEN.readVector(), 0),
                token.addCommitVector(TOKEN.readVector())))
        .allMatch(SessionToken::hasSiteWrites);
  }

  @Test
  void refusesEveryBitFlipAndTruncation() {
    byte[] bytes = Base64.getUrlDecoder().decode(TOKEN.encode());
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      String text = Base64.getUrlEncoder().encodeToString(damaged);
      assertThatThrownBy(() -> SessionToken.decode(text))
          .isInstanceOf(MalformedDataException.class);
    }
    for (int length = 0; length < TOKEN.encode().length(); length++) {
      String text = TOKEN.encode().substring(0, length);
      assertThatThrownBy(() -> SessionToken.decode(text))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void mergeTakesTheMaximumOfEachPart() {
    SessionToken other =
        new SessionToken(
            9000,
            VersionVector.EMPTY.advance(11, 301),
            VersionVector.EMPTY,
            List.of(new Mark(SCANNER, 7, 6)));
    assertThat(TOKEN.merge(other))
        .isEqualTo(other.merge(TOKEN))
        .isEqualTo(
            new SessionToken(
                9120,
                VersionVector.EMPTY.advance(-5, 7).advance(11, 301),
                TOKEN.commitVector(),
                List.of(new Mark(SCANNER, 8, 6))));
  }

  @Test
  void mergeKeepsTheNewestVerdictInEitherOrder() {
    SessionToken older = SessionToken.fromCsn(10);
    for (int index = 0; index < SessionToken.MAX_MARKS; index++) {
      older = older.withMark(new Mark(SessionKey.of("ana", "old-" + index), 1, 1));
    }
    SessionToken newer = older.withMark(new Mark(SCANNER, 3, 3));

    assertThat(older.merge(newer).getVerdictSequence(SCANNER)).isEqualTo(3);
    assertThat(newer.merge(older).getVerdictSequence(SCANNER)).isEqualTo(3);
  }

  @Test
  void evictsOnlyCommittedMarks() {
    SessionToken token = TOKEN;
    for (int index = 0; index < 50; index++) {
      token = token.withMark(new Mark(SessionKey.of("ana", "session-" + index), 1, 1));
    }
    assertThat(token.marks()).hasSize(SessionToken.MAX_MARKS).contains(new Mark(SCANNER, 8, 5));
  }

  @Test
  void droppingReadGuaranteesKeepsTheVerdictSequence() {
    assertThat(TOKEN.dropReadGuarantees())
        .isEqualTo(
            new SessionToken(
                0,
                VersionVector.EMPTY,
                VersionVector.EMPTY,
                List.of(new Mark(SCANNER, 0, 5)),
                0,
                false,
                9120));
  }

  @Test
  void droppedCsnStaysUntilTheTokenReachesIt() {
    SessionToken lagging =
        SessionToken.decode(TOKEN.dropReadGuarantees().advanceCsn(9119).encode());

    assertThat(SessionToken.EMPTY.merge(lagging).dropReadGuarantees().droppedCsn()).isEqualTo(9120);
    assertThat(lagging.advanceCsn(9120).droppedCsn()).isZero();
  }
}
