package io.oxbow.replay;

import io.oxbow.engine.record.RecordKey;

/** Learns which keys a running rebase may give another tentative value, or none. */
public interface RebaseKeyListener {
  /** Returns false to spare the view the loading of the keys. */
  boolean isListening();

  /** Called once for each such key, before the rebase is published. It must not use the view. */
  void onKeyStaged(RecordKey key);
}
