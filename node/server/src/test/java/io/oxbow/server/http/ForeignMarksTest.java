package io.oxbow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.service.MarkStamp;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One token passes through many principals, of which each writes once and awaits no verdict. */
final class ForeignMarksTest {
  private static final int PRINCIPAL_COUNT = 30;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenKeepsTheLatestMarksAndCoversEveryWrite(boolean readsBetweenWrites) {
    SessionToken token = SessionToken.EMPTY;
    VersionVector written = VersionVector.EMPTY;
    for (int index = 1; index <= PRINCIPAL_COUNT; index++) {
      token = addWrite(token, index, new MarkStamp(index, 7, /* isDeferred= */ false));
      written = written.advance(index, 7);
      if (readsBetweenWrites) {
        ForeignMarks foreign = ForeignMarks.find(token, "reader");
        token = foreign.addTo(foreign.removeFrom(token), /* hasServedRead= */ true);
      }
    }

    assertThat(token.marks())
        .hasSize(SessionToken.MAX_MARKS)
        .extracting(Mark::session)
        .startsWith(createKey(PRINCIPAL_COUNT - SessionToken.MAX_MARKS + 1))
        .endsWith(createKey(PRINCIPAL_COUNT));
    assertThat(ForeignMarks.find(token, "reader").removeFrom(token).readVector())
        .isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenThatMergesEachWritersTokenKeepsTheLatestMarks(boolean hasServedRead) {
    SessionToken token = SessionToken.EMPTY;
    VersionVector written = VersionVector.EMPTY;
    for (int index = 1; index <= PRINCIPAL_COUNT; index++) {
      MarkStamp stamp = new MarkStamp(index, 7, /* isDeferred= */ false);
      SessionToken merged = token.merge(addWrite(SessionToken.EMPTY, index, stamp));
      written = written.advance(index, 7);
      ForeignMarks foreign = ForeignMarks.find(merged, "reader");
      token = foreign.addTo(foreign.removeFrom(merged), hasServedRead);
    }

    assertThat(token.marks())
        .hasSize(SessionToken.MAX_MARKS)
        .extracting(Mark::session)
        .endsWith(createKey(PRINCIPAL_COUNT));
    assertThat(ForeignMarks.find(token, "reader").removeFrom(token).readVector())
        .isEqualTo(written);
  }

  /** Release 0.4.0 issued no stamps, so no vector can stand for such a mark. */
  @Test
  void tokenKeepsAMarkWithoutAStampAndAwaitsTheCommitOfADeferredWrite() {
    Mark unstamped = new Mark(createKey(0), 1, 0);
    SessionToken token =
        addWrite(SessionToken.EMPTY.withMark(unstamped), 1, new MarkStamp(1, 7, true));

    for (int index = 2; index <= PRINCIPAL_COUNT; index++) {
      token = addWrite(token, index, new MarkStamp(index, 7, /* isDeferred= */ false));
    }

    assertThat(token.marks()).hasSize(SessionToken.MAX_MARKS).contains(unstamped);
    assertThat(token.commitVector()).isEqualTo(VersionVector.EMPTY.advance(1, 7));
  }

  private static SessionToken addWrite(SessionToken token, int principalIndex, MarkStamp stamp) {
    SessionKey key = createKey(principalIndex);
    ForeignMarks foreign = ForeignMarks.find(token, key.getPrincipal());
    SessionToken issued = foreign.removeFrom(token).withMark(new Mark(key, 1, 0).withStamp(stamp));
    return SessionToken.decode(foreign.addTo(issued, /* hasServedRead= */ false).encode());
  }

  private static SessionKey createKey(int principalIndex) {
    return SessionKey.of("worker-" + principalIndex, "s");
  }
}
