package io.oxbow.commit.execution;

import java.util.List;

/**
 * A rare kind of section that brings its own rules, so that {@link CommandPass} needs none for it.
 * Only a final pass records its verdicts.
 */
non-sealed interface SequentialSection extends DecodedSection {
  Source getSource();

  /** Returns the writes in the order of {@code Command.Section#decodeWrites}. */
  List<PendingWrite> listWrites();

  CommandResult.Status runSection(CommandPass pass);
}
