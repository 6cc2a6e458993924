package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.state.Effect;
import org.junit.jupiter.api.Test;

final class CommittedOriginsTest {
  private static final SetRecords SET = new SetRecords("site-001");

  @Test
  void originWithoutCommittedEntryDisplacesNoOther() {
    CommittedOrigins origins = CommittedOrigins.EMPTY.withRecord(createRecord(1, 0));
    int lastOriginId = CommittedOrigins.MAX_ORIGIN_COUNT + 1;
    for (int originId = 2; originId <= lastOriginId; originId++) {
      origins = origins.withRecord(createRecord(originId, 7));
    }

    origins = origins.withRecord(createRecord(lastOriginId + 1, 0));

    assertThat(origins.vector().size()).isEqualTo(CommittedOrigins.MAX_ORIGIN_COUNT);
    assertThat(origins.vector().getTimestamp(2)).isEqualTo(7);
    assertThat(origins.isPruned()).isFalse();
  }

  private static Effect createRecord(long originId, long timestamp) {
    long csn = 100 + originId;
    return new Effect(SET.createOriginKey(originId), csn, SetRecords.encodeTimestamp(timestamp));
  }
}
