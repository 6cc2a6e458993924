package io.oxbow.site.replica;

import io.oxbow.engine.write.Write;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replication.Entry;
import io.oxbow.replication.state.StateView;
import java.util.List;
import java.util.function.Predicate;

/**
 * A node's published view with its inputs, for a check that computes it again. It is valid until
 * the main loop's current task ends.
 *
 * @param state the committed prefix, which writes read through {@code base}
 * @param entries the published part of the tail, in tentative order. {@code view} has no prediction
 *     for those of its writes that are duplicates, unless they are fallbacks.
 * @param isOnlyInRebase whether a running rebase brings a write's commit or its first copy, so that
 *     {@code view} omits the published copy too
 */
public record ViewInputs(
    StateView state,
    CommittedPrefix base,
    List<Entry> entries,
    WriteRunner runner,
    TentativeView view,
    Predicate<Write> isOnlyInRebase) {}
