package io.oxbow.client;

import io.oxbow.client.http.HttpCall;

/** What a {@link FleetReader} selects in each partition. Immutable. */
public final class FleetQuery {
  private final HttpCall<byte[]> call;
  private final boolean isLatest;

  private FleetQuery(HttpCall<byte[]> call, boolean isLatest) {
    this.call = call;
    this.isLatest = isLatest;
  }

  /**
   * Selects the record with {@code key}.
   *
   * @throws IllegalArgumentException for the keys "." and "..", which only a prefix can select
   */
  public static FleetQuery ofKey(String key) {
    return new FleetQuery(HttpCall.create(byte[].class, "GET", "/v1/records/*/%s", key), false);
  }

  /** Selects the records whose keys start with {@code prefix}, in key order. */
  public static FleetQuery ofPrefix(String prefix) {
    return new FleetQuery(
        HttpCall.create(byte[].class, "GET", "/v1/records/*")
            .withParameter("prefix", prefix.isEmpty() ? null : prefix),
        false);
  }

  /** Selects the records in {@code range}, in the order of {@code index}. */
  public static FleetQuery ofIndex(String index, IndexRange range) {
    return new FleetQuery(
        range.addTo(HttpCall.create(byte[].class, "GET", "/v1/indexes/*/%s", index)), false);
  }

  /** Returns the linearizable form of this query, whose view has every commit before the read. */
  public FleetQuery withLatestView() {
    return new FleetQuery(call, true);
  }

  HttpCall<byte[]> toCall() {
    return call.withParameter("view", isLatest ? "latest" : null);
  }
}
