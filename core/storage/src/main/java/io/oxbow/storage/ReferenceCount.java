package io.oxbow.storage;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Frees a shared resource once its owner has closed it and its last user has released it. For
 * native memory, this turns a use after close into an exception. Any thread may use it.
 */
public final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final String resourceName;
  private final Runnable freeResource;

  public ReferenceCount(String resourceName, Runnable freeResource) {
    this.resourceName = resourceName;
    this.freeResource = freeResource;
  }

  /** Adds a user, or throws if the resource has been freed. */
  public void retain() {
    if (count.getAndUpdate(current -> current == 0 ? 0 : current + 1) == 0) {
      throw new IllegalStateException(resourceName + " is closed");
    }
  }

  public void release() {
    if (count.decrementAndGet() == 0) {
      freeResource.run();
    }
  }

  /** Releases the owner's reference. Later calls do nothing. */
  public void close() {
    if (closed.compareAndSet(false, true)) {
      release();
    }
  }
}
