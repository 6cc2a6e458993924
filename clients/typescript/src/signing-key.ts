import { decodeBase64Url, encodeBase64Url, readClaims, type Credential } from "./credential.js";

const ALGORITHM = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };

/**
 * The key of one sign-in, which lasts as long as its bearer token is the current one. Binary values
 * are in base64url.
 */
export interface SigningKey {
  principal: string;
  /** A client cannot verify a token, so any other may be forged, whichever principal it names. */
  tokenHash: string;
  /** The expiry of that token, unless an earlier release stored the key. */
  expiresAtMillis?: number;
  privateKey: string;
  publicKey: string;
  /** Absent until a node has certified the key. */
  certificate?: string;
  /** The newest certificate of each site, which accepts no other site's. */
  certificatesBySite?: Record<string, string>;
}

export async function generateKey(
  principal: string,
  { bearerToken, tokenHash }: Credential,
): Promise<SigningKey> {
  const pair = await crypto.subtle.generateKey(ALGORITHM, true, ["sign"]);
  return {
    principal,
    tokenHash,
    expiresAtMillis: 1000 * Number(readClaims(bearerToken)?.exp ?? 0),
    privateKey: await encodeResult(crypto.subtle.exportKey("pkcs8", pair.privateKey)),
    publicKey: await encodeResult(crypto.subtle.exportKey("spki", pair.publicKey)),
  };
}

export async function signPayload({ privateKey }: SigningKey, payload: string): Promise<string> {
  const bytes = decodeBase64Url(privateKey);
  const key = await crypto.subtle.importKey("pkcs8", bytes, ALGORITHM, false, ["sign"]);
  return encodeResult(crypto.subtle.sign(ALGORITHM, key, new TextEncoder().encode(payload)));
}

async function encodeResult(result: Promise<ArrayBuffer>): Promise<string> {
  return encodeBase64Url(new Uint8Array(await result));
}
