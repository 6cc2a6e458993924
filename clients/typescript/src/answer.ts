import { parseJson } from "./json.js";
import type { Problem } from "./protocol.js";

/** A complete response. With neither `problem` nor `reply`, it does not come from a node. */
export interface Answer {
  response: Response;
  problem?: Problem;
  reply?: unknown;
}

/** Reads the body of `response`, and calls `onProgress` for its head and for each chunk. */
export async function readAnswer(response: Response, onProgress: () => void): Promise<Answer> {
  const decoder = new TextDecoder();
  let text = "";
  onProgress();
  for await (const chunk of readChunks(response)) {
    text += decoder.decode(chunk, { stream: true });
    onProgress();
  }
  const contentType = response.headers.get("Content-Type") ?? "";
  const problem = contentType.startsWith("application/problem+json") && parseJson<Problem>(text);
  if (problem && problem.code) {
    return { response, problem };
  }
  if (response.status === 413) {
    const detail = `a proxy answered HTTP 413 for ${response.url}`;
    return { response, problem: { status: 413, code: "too_large", detail, retry_safe: false } };
  }
  return response.ok && contentType.startsWith("application/json")
    ? { response, reply: parseJson(text) }
    : { response };
}

/** Safari's streams are not async iterables. */
export async function* readChunks(response: Response): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  for (let chunk; (chunk = (await reader?.read())?.value);) {
    yield chunk;
  }
}
