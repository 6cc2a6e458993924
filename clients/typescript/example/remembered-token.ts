// Keeps the token across a reload. It lasts as long as the tab, so the next user of a shared device
// does not inherit it. A duplicated tab has a copy, which is valid only until the next sign-in or
// sign-out in any tab.

export function rememberToken(token: string): void {
  const signInId = crypto.randomUUID();
  localStorage.setItem("sign-in-id", signInId);
  sessionStorage.setItem("sign-in-id", signInId);
  sessionStorage.setItem("token", token);
}

export function recallToken(): string | null {
  const signInId = sessionStorage.getItem("sign-in-id");
  if (signInId === null || signInId !== localStorage.getItem("sign-in-id")) {
    forgetToken();
  }
  return sessionStorage.getItem("token");
}

export function forgetToken({ inAllTabs = false } = {}): void {
  sessionStorage.removeItem("token");
  if (inAllTabs) {
    localStorage.removeItem("sign-in-id");
  }
}
