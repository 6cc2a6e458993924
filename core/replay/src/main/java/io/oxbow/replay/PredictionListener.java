package io.oxbow.replay;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;

/** Learns which predictions a published rebase changed. */
@FunctionalInterface
public interface PredictionListener {
  /**
   * Called once, in tentative order, for each write that stayed in the tail and whose outcome or
   * result changed. The first prediction of an inserted write is not a change. The listener may
   * read the view but not modify it.
   */
  void onPredictionChanged(Stamp stamp, Write write, Prediction prediction);
}
