package io.oxbow.checker;

import io.oxbow.checker.history.HistoryEvent;

/** An event together with its encoding, so that sorting it again does not encode it again. */
record EncodedEvent(HistoryEvent event, byte[] buffer, int offset, int length) {}
