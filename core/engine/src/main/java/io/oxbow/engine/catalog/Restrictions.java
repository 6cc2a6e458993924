package io.oxbow.engine.catalog;

import io.oxbow.engine.value.Values;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<String, List<Restriction>> restrictionsByKey = new HashMap<>();

  private Restrictions(Collection<Restriction> restrictions, Map<String, Long> liftedCsns) {
    all = List.copyOf(restrictions);
    this.liftedCsns = Map.copyOf(liftedCsns);
    for (Restriction restriction : all) {
      List<Restriction> singleton = List.of(restriction);
      for (String key : restriction.keys()) {
        restrictionsByKey.merge(
            key, singleton, (one, other) -> Stream.concat(one.stream(), other.stream()).toList());
      }
    }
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
    return restrictionsByKey.getOrDefault(key, List.of());
  }

  /** Collects the catalog's records in any order. Owned by one thread. */
  static final class Builder {
    private final Map<String, Restriction> restrictions = new TreeMap<>();
    private final Map<String, Long> liftedCsns = new TreeMap<>();

    /** Null after a change. Other changes of the catalog reuse it. */
    private @Nullable Restrictions built;

    /** {@code name} satisfies {@link #isRecordName}. A null {@code value} is a deletion. */
    void applyRecord(String name, long version, byte @Nullable [] value) {
      String id = name.substring(name.indexOf('/') + 1);
      if (name.startsWith(PLACED_PREFIX)) {
        restrictions.compute(
            id, (_, _) -> value == null ? null : Restriction.decode(id, value, version));
      } else {
        liftedCsns.compute(id, (_, _) -> value == null ? null : version);
      }
      built = null;
    }

    void copyFrom(Builder source) {
      restrictions.putAll(source.restrictions);
      liftedCsns.putAll(source.liftedCsns);
      built = source.built;
    }

    Restrictions build() {
      if (built == null) {
        built = new Restrictions(restrictions.values(), liftedCsns);
      }
      return built;
    }
  }
}
