package io.oxbow.site.replica;

import io.oxbow.engine.write.SessionKey;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Learns that the published view has grown. It is called on the main loop. */
public interface PublicationListener {
  /** {@code sessions} got verdicts; null if any session may have. */
  void onCommitsPublished(@Nullable Collection<SessionKey> sessions);

  void onEntriesPublished();
}
