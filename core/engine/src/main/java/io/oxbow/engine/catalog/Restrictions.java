package io.oxbow.engine.catalog;

import io.oxbow.engine.record.NameTrie;
import io.oxbow.engine.value.Values;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Restriction}s of a {@link Catalog}. A lifted one stays until every replica set is
 * sealed past its lifting, because it still applies to the writes that were predicted under it.
 * Immutable and thread-safe.
 */
public final class Restrictions {
  public static final String PLACED_PREFIX = "restriction/";

  /** Followed by a restriction's id. The record's version is the CSN of the lifting. */
  public static final String LIFTED_PREFIX = "lifted_restriction/";

  /** The result of {@link #getLiftedCsn} for a restriction that is in force. */
  public static final long NOT_LIFTED = Long.MAX_VALUE;

  private final List<Restriction> all;
  private final Map<String, Long> liftedCsns;
  private final NameTrie<List<Restriction>> restrictionsByKey;

  private Restrictions(Builder records) {
    all = List.copyOf(records.restrictions.values());
    liftedCsns = Map.copyOf(records.liftedCsns);
    restrictionsByKey = records.restrictionsByKey;
  }

  /** Returns the value of each record under {@link #LIFTED_PREFIX}. */
  public static byte[] encodeLifting() {
    return Values.fromJava(Map.of());
  }

  static boolean isRecordName(String name) {
    return name.startsWith(PLACED_PREFIX) || name.startsWith(LIFTED_PREFIX);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Includes the lifted restrictions. */
  public List<Restriction> getAll() {
    return all;
  }

  /** Returns the restrictions that are not lifted, ordered by name. */
  public List<Restriction> listActive() {
    return all.stream().filter(each -> getLiftedCsn(each) == NOT_LIFTED).toList();
  }

  public long getLiftedCsn(Restriction restriction) {
    return liftedCsns.getOrDefault(restriction.id(), NOT_LIFTED);
  }

  /** Returns the last CSN that placed or lifted a restriction, or 0. */
  public long computeCutoffCsn() {
    return Stream.concat(all.stream().map(Restriction::placedCsn), liftedCsns.values().stream())
        .max(Long::compare)
        .orElse(0L);
  }

  /** Returns the restrictions, lifted ones included, that name {@code key}. */
  public List<Restriction> listByKey(String key) {
    return Objects.requireNonNullElse(restrictionsByKey.get(key), List.of());
  }

  /** Collects the catalog's records in any order. Owned by one thread. */
  static final class Builder {
    private final Map<String, Restriction> restrictions = new TreeMap<>();
    private final Map<String, Long> liftedCsns = new TreeMap<>();

    /** Each list is ordered by id, and has a restriction as often as that names the key. */
    private NameTrie<List<Restriction>> restrictionsByKey = NameTrie.createEmpty();

    /** Null after a change. Other changes of the catalog reuse it. */
    private @Nullable Restrictions built;

    /** {@code name} satisfies {@link #isRecordName}. A null {@code value} is a deletion. */
    void applyRecord(String name, long version, byte @Nullable [] value) {
      String id = name.substring(name.indexOf('/') + 1);
      if (name.startsWith(PLACED_PREFIX)) {
        Restriction previous = restrictions.remove(id);
        if (previous != null) {
          removeKeys(previous);
        }
        if (value != null) {
          Restriction placed = Restriction.decode(id, value, version);
          restrictions.put(id, placed);
          addKeys(placed);
        }
      } else {
        liftedCsns.compute(id, (_, _) -> value == null ? null : version);
      }
      built = null;
    }

    private void addKeys(Restriction placed) {
      Map<String, Integer> countsByKey = new HashMap<>();
      placed.keys().forEach(key -> countsByKey.merge(key, 1, Integer::sum));
      List<Restriction> singleton = List.of(placed);
      countsByKey.forEach(
          (key, count) -> {
            List<Restriction> others = restrictionsByKey.get(key);
            List<Restriction> selecting =
                count == 1 ? singleton : Collections.nCopies(count, placed);
            if (others != null) {
              selecting =
                  Stream.concat(others.stream(), selecting.stream())
                      .sorted(Comparator.comparing(Restriction::id))
                      .toList();
            }
            restrictionsByKey = restrictionsByKey.withValue(key, selecting);
          });
    }

    private void removeKeys(Restriction removed) {
      for (String key : Set.copyOf(removed.keys())) {
        List<Restriction> others =
            Objects.requireNonNull(restrictionsByKey.get(key)).stream()
                .filter(each -> !each.id().equals(removed.id()))
                .toList();
        restrictionsByKey = restrictionsByKey.withValue(key, others.isEmpty() ? null : others);
      }
    }

    void copyFrom(Builder source) {
      restrictionsByKey = source.restrictionsByKey;
      restrictions.putAll(source.restrictions);
      liftedCsns.putAll(source.liftedCsns);
      built = source.built;
    }

    Restrictions build() {
      if (built == null) {
        built = new Restrictions(this);
      }
      return built;
    }
  }
}
