package io.oxbow.server.exceptions;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.SiteChange;

/** Another site's last change of a record between a write's prediction and its verdict. */
public record CompetingWrite(RecordKey key, SiteChange change) {}
