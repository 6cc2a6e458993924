package io.oxbow.server.exceptions;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.ListedException;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CsnPageTest {
  private static final Map<String, List<Long>> CSNS_BY_SET =
      Map.of("a", List.of(2L, 5L, 6L), "b", List.of(1L, 5L, 9L), "c", List.of(5L, 7L));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 8})
  void pagesHaveEveryEntryOfEverySetOnce(int limit) {
    List<Long> listedCsns = new ArrayList<>();
    long afterCsn = 0;
    CsnPage<Long> page;
    do {
      page = readPage(afterCsn, limit);
      listedCsns.addAll(page.getItems());
      afterCsn = page.getNextCursor(afterCsn);
    } while (page.hasMore());

    assertThat(listedCsns).containsExactly(1L, 2L, 5L, 5L, 5L, 6L, 7L, 9L);
  }

  private static CsnPage<Long> readPage(long afterCsn, int limit) {
    CsnPage<Long> page = new CsnPage<>(limit);
    CSNS_BY_SET.forEach(
        (set, csns) -> {
          for (long csn : csns) {
            Effect record =
                new Effect(new SetRecords(set).createExceptionKey(csn), csn, new byte[1]);
            if (csn > afterCsn
                && !page.addItem(new ListedException(set, record, null, false), csn)) {
              return;
            }
          }
        });
    return page;
  }
}
