package io.oxbow.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.oxbow.engine.value.Values;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command may hold 1,000 changes of the catalog, so each must share the previous one's memory.
 */
final class LargeCatalogTest {
  private static final long MAX_BYTES_PER_CHANGE = 256 << 10;

  @Test
  void restrictionDoesNotCopyTheKeysOfTheOthers() {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    for (int index = 0; index < 10; index++) {
      int first = 10_000 * index;
      List<String> keys = IntStream.range(first, first + 10_000).mapToObj(id -> "p/" + id).toList();
      builder.applyRecord(Catalog.createKey("restriction/r/" + index), 1, encodeRestriction(keys));
    }
    Catalog catalog = builder.build();

    assertThat(
            measureAllocatedBytes(
                () -> withRecord(catalog, "restriction/s/1", 2, encodeRestriction(List.of("p/1")))))
        .isLessThan(MAX_BYTES_PER_CHANGE);
  }

  @Test
  void revocationDoesNotCopyTheOthers() {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    for (int index = 0; index < 50_000; index++) {
      builder.applyRecord(
          Catalog.createKey(Catalog.REVOKED_PRINCIPAL_PREFIX + index), 1, encodeRevocation(1));
    }
    Catalog catalog = builder.build();

    assertThat(
            measureAllocatedBytes(
                () ->
                    withRecord(
                        catalog, Catalog.REVOKED_PRINCIPAL_PREFIX + "x", 2, encodeRevocation(2))))
        .isLessThan(MAX_BYTES_PER_CHANGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void changesInAnyOrderGiveWhatTheRecordsSay(int seed) {
    Random random = new Random(seed);
    Map<String, List<String>> keysById = new TreeMap<>();
    Map<String, Long> cutoffsByPrincipal = new TreeMap<>();
    Catalog catalog = Catalog.EMPTY;
    for (int step = 0; step < 1500; step++) {
      String name = "n" + random.nextInt(random.nextBoolean() ? 4 : 200);
      boolean isDeletion = random.nextInt(3) == 0;
      Catalog previous = catalog;
      if (random.nextBoolean()) {
        List<String> keys = random.ints(5, 0, 300).mapToObj(id -> "p/" + id / 3).toList();
        keysById.compute(name, (_, _) -> isDeletion ? null : keys);
        catalog =
            withRecord(
                catalog, "restriction/" + name, 0, isDeletion ? null : encodeRestriction(keys));
      } else {
        long cutoffCsn = random.nextInt(1000);
        Long oldCutoffCsn = cutoffsByPrincipal.get(name);
        cutoffsByPrincipal.compute(name, (_, _) -> isDeletion ? null : cutoffCsn);
        byte[] value = isDeletion ? null : encodeRevocation(cutoffCsn);
        catalog = withRecord(catalog, Catalog.REVOKED_PRINCIPAL_PREFIX + name, 1, value);
        assertThat(previous.isPrincipalRevoked(name)).isEqualTo(oldCutoffCsn != null);
        assertThat(catalog.hasSameRecords(previous))
            .isEqualTo(
                isDeletion ? oldCutoffCsn == null : Long.valueOf(cutoffCsn).equals(oldCutoffCsn));
      }

      String key = "p/" + random.nextInt(100);
      assertThat(catalog.getRestrictions().listByKey(key).stream().map(Restriction::id))
          .containsExactlyElementsOf(
              keysById.keySet().stream()
                  .flatMap(id -> keysById.get(id).stream().filter(key::equals).map(_ -> id))
                  .toList());
      String principal = "n" + random.nextInt(200);
      assertThat(catalog.isPrincipalRevoked(principal))
          .isEqualTo(cutoffsByPrincipal.containsKey(principal));
      assertThat(catalog.getRequestedSealCsn("a"))
          .isEqualTo(cutoffsByPrincipal.values().stream().max(Long::compare).orElse(0L));
    }
  }

  private static Catalog withRecord(Catalog catalog, String name, long version, byte[] value) {
    Catalog.Builder builder = catalog.toBuilder();
    builder.applyRecord(Catalog.createKey(name), version, value);
    return builder.build();
  }

  private static byte[] encodeRestriction(List<String> keys) {
    return Values.fromJava(Map.of("name", "r", "reason", "test", "keys", keys));
  }

  private static byte[] encodeRevocation(long cutoffCsn) {
    return new Revocation(cutoffCsn, Revocation.NO_TIME).encode(0);
  }

  /** Measures the second call, since the first may load classes. */
  private static long measureAllocatedBytes(Supplier<Catalog> change) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = change.get();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = change.get();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
