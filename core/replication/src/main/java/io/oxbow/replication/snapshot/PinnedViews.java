package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The views that a node serves snapshots from. One outlives an interrupted round for a while: a
 * receiver that resumes from the same view need not revisit its finished ranges, so it completes
 * even if no link lasts for one scan. Owned by the source's loop.
 */
final class PinnedViews {
  /** Beyond this many views, an interrupted round's view is not retained. */
  private static final int MAX_RETAINED_VIEWS = 256;

  private final EventLoop loop;
  private final long retentionMillis;
  private final List<Pin> pins = new ArrayList<>();

  PinnedViews(EventLoop loop, long retentionMillis) {
    this.loop = loop;
    this.retentionMillis = retentionMillis;
  }

  /** Takes ownership of {@code view}, and returns its pin with one user. */
  Pin addView(StateView view) {
    Pin pin = new Pin(view);
    pins.add(pin);
    return pin;
  }

  /** Returns the pin at exactly {@code csn} with one more user, or null if there is none. */
  @Nullable Pin retainView(long historyId, long csn) {
    // Of two views at one CSN, the later has the later subscription.
    for (Pin pin : pins.reversed()) {
      if (pin.view.getPosition().getHistoryId() == historyId
          && pin.view.getPosition().getCsn() == csn) {
        pin.retain();
        return pin;
      }
    }
    return null;
  }

  /** Revokes the present views, because their store is about to close. */
  void revokeViews() {
    pins.forEach(Pin::revoke);
    List.copyOf(pins).forEach(Pin::endRetention);
    pins.clear();
  }

  /** A view, which is closed once it has no user and is not retained. */
  final class Pin {
    private final StateView view;
    private int userCount = 1;
    private volatile boolean revoked;
    private EventLoop.@Nullable Timer retentionTimer;

    private Pin(StateView view) {
      this.view = view;
    }

    StateView getView() {
      return view;
    }

    /** Any thread may call it. */
    boolean isRevoked() {
      return revoked;
    }

    void revoke() {
      revoked = true;
    }

    void retain() {
      userCount++;
    }

    void release() {
      if (--userCount == 0) {
        pins.remove(this);
        view.close();
      }
    }

    /** Releases the view after the retention time, which replaces any earlier retention. */
    void releaseLater() {
      endRetention();
      if (pins.size() > MAX_RETAINED_VIEWS) {
        release();
      } else {
        retentionTimer = loop.schedule(retentionMillis, this::endRetention);
      }
    }

    private void endRetention() {
      if (retentionTimer != null) {
        retentionTimer.cancel();
        retentionTimer = null;
        release();
      }
    }
  }
}
