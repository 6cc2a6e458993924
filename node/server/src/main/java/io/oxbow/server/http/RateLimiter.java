package io.oxbow.server.http;

/** A token bucket that holds one second of requests. */
final class RateLimiter {
  private final int requestsPerSecond;
  private double availableRequests;
  private long lastRefillNanos = System.nanoTime();

  RateLimiter(int requestsPerSecond) {
    this.requestsPerSecond = requestsPerSecond;
    availableRequests = requestsPerSecond;
  }

  boolean tryAcquire(long nowNanos) {
    double refill = (nowNanos - lastRefillNanos) / 1e9 * requestsPerSecond;
    availableRequests = Math.min(requestsPerSecond, availableRequests + refill);
    lastRefillNanos = nowNanos;
    if (availableRequests < 1) {
      return false;
    }
    availableRequests--;
    return true;
  }
}
