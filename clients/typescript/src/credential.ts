import { OxbowError } from "./errors.js";

export type BearerTokenSource = string | (() => string | Promise<string>);

export interface Credential {
  bearerToken: string;
  /** Undefined until a token has named one. */
  principal: string | undefined;
}

/** Supplies the bearer token, and tracks whose it is. Nodes verify tokens; this class does not. */
export class CredentialSource {
  /** The `sub` claim of the last token that had one. */
  principal: string | undefined;
  /** Called when `principal` has changed. */
  readonly changeListeners = new Set<() => void>();

  /** What the source last returned, which may be no token at all. */
  suppliedToken: string | undefined;

  #subject: string | undefined;

  constructor(private readonly source: BearerTokenSource) {}

  async readCredential(): Promise<Credential> {
    const { source } = this;
    const bearerToken = (typeof source === "string" ? source : await source()).trim();
    this.suppliedToken = bearerToken;
    this.#subject = findSubject(bearerToken);
    // The error of `fetch` would print the token.
    if (!/^[!-~]+$/.test(bearerToken)) {
      throw new TypeError("bearerToken must be one line of printable ASCII");
    }
    const principal = this.#subject ?? this.principal;
    if (principal !== this.principal) {
      this.principal = principal;
      this.changeListeners.forEach((listener) => listener());
    }
    return { bearerToken, principal };
  }

  /** Like `refreshPrincipal`, but returns undefined while the token names nobody. */
  async readSubject(): Promise<string | undefined> {
    await this.refreshPrincipal();
    return this.#subject;
  }

  /** Keeps the last principal if the source fails, as a renewal does during an outage. */
  refreshPrincipal(): Promise<string | undefined> {
    return this.readCredential().then(
      ({ principal }) => principal,
      () => this.principal,
    );
  }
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
  try {
    const claims = decodeBase64Url(bearerToken.split(".")[1] ?? "");
    const { sub } = JSON.parse(new TextDecoder().decode(claims)) as { sub?: unknown };
    return typeof sub === "string" ? sub : undefined;
  } catch {
    return undefined;
  }
}
