import { OxbowError } from "./errors.js";

export type BearerTokenSource = string | (() => string | Promise<string>);

export interface Credential {
  /** It may be no token at all. */
  bearerToken: string;
  /** The `sub` claim, or undefined if the token is unreadable. */
  principal: string | undefined;
  tokenHash: string;
  /** The `jti` claim, which a revocation names. */
  credentialId?: string | undefined;
}

const NO_CREDENTIAL: Credential = { bearerToken: "", principal: undefined, tokenHash: "" };

/** Supplies the bearer token, and tracks whose it is. Nodes verify tokens; this class does not. */
export class CredentialSource {
  /** What the source last returned. */
  latest = NO_CREDENTIAL;
  /** Called when `latest` has changed, or a node has verified a token. */
  readonly changeListeners = new Set<() => void>();
  /** Whether the principal of `latest` has signed out. */
  #isSignedOut = false;
  #parsed: [bearerToken: string, credential: Promise<Credential>] | undefined;

  constructor(private readonly source: BearerTokenSource) {}

  get principal(): string | undefined {
    return this.latest.principal;
  }

  /** Undefined until the source has returned, and while it fails after a sign-out. */
  get suppliedToken(): string | undefined {
    return this.latest === NO_CREDENTIAL ? undefined : this.latest.bearerToken;
  }

  markSignedOut(): void {
    this.#isSignedOut = true;
  }

  async readCredential(): Promise<Credential> {
    const credential = await this.#callSource();
    // The error of `fetch` would print the token.
    if (!isPrintable(credential.bearerToken)) {
      throw new TypeError("bearerToken must be one line of printable ASCII");
    }
    return credential;
  }

  /** Keeps the last token if the source fails during an outage, unless its principal has signed out. */
  refreshCredential(): Promise<Credential> {
    return this.#callSource().catch(() => this.latest);
  }

  async refreshPrincipal(): Promise<string | undefined> {
    return (await this.refreshCredential()).principal;
  }

  async #callSource(): Promise<Credential> {
    const { source } = this;
    let bearerToken: string;
    try {
      bearerToken = ((typeof source === "string" ? source : await source()) ?? "").trim();
    } catch (error) {
      if (this.#isSignedOut) {
        this.#parsed = undefined;
        this.#setLatest(NO_CREDENTIAL);
      }
      throw error;
    }
    if (this.#parsed?.[0] !== bearerToken) {
      this.#parsed = [bearerToken, parseCredential(bearerToken)];
    }
    const parsed = this.#parsed;
    const credential = await parsed[1];
    if (parsed === this.#parsed) {
      this.#setLatest(credential);
    }
    return credential;
  }

  #setLatest(credential: Credential): void {
    if (credential !== this.latest) {
      this.latest = credential;
      this.#isSignedOut = false;
      this.changeListeners.forEach((listener) => listener());
    }
  }
}

async function parseCredential(bearerToken: string): Promise<Credential> {
  // A page without a secure context has no `subtle`. It can only read, and needs no hash.
  const digest = await crypto.subtle?.digest("SHA-256", new TextEncoder().encode(bearerToken));
  return {
    bearerToken,
    principal: isPrintable(bearerToken) ? findSubject(bearerToken) : undefined,
    tokenHash: encodeBase64Url(new Uint8Array(digest)),
    credentialId: findCredentialId(bearerToken),
  };
}

function isPrintable(bearerToken: string): boolean {
  return /^[!-~]+$/.test(bearerToken);
}

export function requirePrincipal(principal: string | undefined): string {
  if (principal === undefined) {
    throw new OxbowError("bearerToken has not supplied a JSON Web Token with a sub claim");
  }
  return principal;
}

export function decodeBase64Url(text: string): Uint8Array<ArrayBuffer> {
  const binary = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(binary, (character) => character.charCodeAt(0));
}

export function encodeBase64Url(bytes: Uint8Array): string {
  const base64 = btoa(String.fromCharCode(...bytes));
  return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function findSubject(bearerToken: string): string | undefined {
  const sub = readClaims(bearerToken)?.sub;
  return typeof sub === "string" ? sub : undefined;
}

/** `token` is a bearer token, or the certificate of a signing key. */
export function findCredentialId(token: string): string | undefined {
  const jti = readClaims(token)?.jti;
  return typeof jti === "string" ? jti : undefined;
}

/** Returns the unverified claims, or undefined if `bearerToken` is unreadable. */
export function readClaims(bearerToken: string): Record<string, unknown> | undefined {
  try {
    const parts = bearerToken.split(".");
    return JSON.parse(
      new TextDecoder().decode(decodeBase64Url(parts.length === 3 ? parts[1]! : "")),
    );
  } catch {
    return undefined;
  }
}
