export interface ServerSentEvent {
  type: string;
  data: string;
}

/**
 * Parses a node's server-sent events, whose data is always one line. `EventSource` cannot be used,
 * because it cannot send an `Authorization` header.
 */
export class EventStreamParser {
  readonly #decoder = new TextDecoder();
  #partialLine = "";
  #type = "";

  /** Returns the events that `chunk` completes. */
  parseChunk(chunk: Uint8Array): ServerSentEvent[] {
    const lines = (this.#partialLine + this.#decoder.decode(chunk, { stream: true })).split("\n");
    this.#partialLine = lines.pop() ?? "";
    const events: ServerSentEvent[] = [];
    for (const line of lines) {
      if (line.startsWith("event:")) {
        this.#type = line.slice("event:".length).trim();
      } else if (line.startsWith("data:")) {
        events.push({ type: this.#type, data: line.slice("data:".length).trim() });
      }
    }
    return events;
  }
}
