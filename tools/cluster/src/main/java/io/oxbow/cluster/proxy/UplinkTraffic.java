package io.oxbow.cluster.proxy;

import java.util.stream.Stream;

/** Bytes that left and entered a site through the proxy since the cluster started. */
public record UplinkTraffic(long sentBytes, long receivedBytes) {
  public static UplinkTraffic sumTraffic(Stream<UplinkTraffic> traffic) {
    return traffic.reduce(
        new UplinkTraffic(0, 0),
        (sum, next) ->
            new UplinkTraffic(
                sum.sentBytes + next.sentBytes, sum.receivedBytes + next.receivedBytes));
  }

  public UplinkTraffic subtractTraffic(UplinkTraffic earlier) {
    return new UplinkTraffic(sentBytes - earlier.sentBytes, receivedBytes - earlier.receivedBytes);
  }
}
