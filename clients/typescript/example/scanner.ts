// A scanner page: receives and reserves stock, and shows each write's prediction and verdict. It
// loads, reads and scans without a network.
import {
  Freight,
  IndexedDbStore,
  OutboxInUseError,
  OxbowClient,
  PersistenceDeniedError,
  RefusedError,
  UnavailableError,
  type LocalCopy,
  type Session,
  type Stock,
  type SubmittedWrite,
} from "../src/index.js";
import { NoticeStore } from "./notice-store.js";
import { forgetToken, recallToken, rememberToken } from "./remembered-token.js";
import { StatusBar, formatAge, formatScanCount, setText } from "./status-bar.js";
import { WriteList, type StockArguments } from "./write-list.js";

const DEVICE_SETTINGS = ["nodes", "partition", "session"];

/** A barcode has more digits, also one with leading zeros. */
const MAX_PLAUSIBLE_QUANTITY_DIGITS = 4;
const STATUS_INTERVAL_MILLIS = 1000;
/** How long a sign-in waits for a node to check a new token. After that it continues offline. */
const TOKEN_CHECK_MILLIS = 3000;
const STOCK_PREFIX = "stock/";

const signInForm = getElement("sign-in") as HTMLFormElement;
const scanForm = getElement("scan") as HTMLFormElement;
/** The SKU of the stock line, unless a write has cleared that line. */
let shownSku: string | undefined;
/** The writes that the local copy may lack. */
let uncopiedCount = 0;

/** What a signed-in page works with. */
interface Scanner {
  session: Session;
  stock: LocalCopy;
  freight: Freight;
  list: WriteList;
  statusBar: StatusBar;
  /** Whether the page shows what the device has stored for the worker. */
  showsStoredWrites: boolean;
}

navigator.serviceWorker?.register("/service-worker.js", { type: "module" }).catch(() => {
  getElement("warning").textContent = "This browser cannot load the page without a network.";
});

// The second click of a double click would repeat an action, or dismiss the next notice.
document.addEventListener(
  "click",
  (event) => {
    if (event.detail > 1 && event.target instanceof HTMLButtonElement) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);
handleSubmit(signInForm, () =>
  signIn().catch((error: unknown) => {
    forgetToken();
    throw error;
  }),
);
for (const name of DEVICE_SETTINGS) {
  getInput(name).value = localStorage.getItem(name) ?? getInput(name).value;
}
lockSessionName();
getInput("token").value = recallToken() ?? "";
getElement("error").textContent = sessionStorage.getItem("sign-out-reason");
sessionStorage.removeItem("sign-out-reason");
signInForm.hidden = false;
if (signInForm.checkValidity()) {
  signInForm.requestSubmit();
}

/** A device has one outbox. Under a second name, the scans in the first would stay unsent and unseen. */
function lockSessionName(): void {
  const name = localStorage.getItem("session");
  if (name !== null) {
    Object.assign(getInput("session"), { value: name, readOnly: true });
  }
}

async function signIn(): Promise<void> {
  // After a failed sign-in, the next person must not find the token in this tab.
  const bearerToken = getValue("token");
  getInput("token").value = "";
  lockSessionName();
  const client = new OxbowClient({ nodeUrls: getValue("nodes").split(/[\s,]+/), bearerToken });
  const freight = new Freight(getValue("partition"));
  const principal = await client.getPrincipal();
  if (principal === undefined) {
    throw new Error("The token is malformed: expected a JSON Web Token with a sub claim.");
  }
  const notices = new NoticeStore(`${principal}/${getValue("session")}`);
  const list = new WriteList(getElement("writes"), getElement("notices"), notices, showError);
  const session: Session = await client.openSession(getValue("session"), new IndexedDbStore(), {
    onVerdict: (write, verdict) => list.showReply(write, verdict),
    onPredictionChanged: (write, prediction) => list.showChangedPrediction(write, prediction),
    onRefusal: (write, problem) => list.addNotice(write, "rejected", `refused: ${problem.detail}`),
    onOutcomeUnknown: (write, problem) =>
      list.addNotice(write, "unknown", `outcome unknown, check the stock: ${problem.detail}`),
    onError: showError,
  });
  await checkToken(client, session).catch((error: unknown) =>
    session.close().then(() => Promise.reject(error)),
  );
  const statusBar = new StatusBar(
    getElement("connection"),
    getElement("waiting"),
    session,
    principal,
  );
  const stock = await session
    .openCopy(freight.partition, {
      prefix: STOCK_PREFIX,
      onUpdate: () => {
        if (statusBar.hasFailed) {
          statusBar.hasFailed = false;
          getElement("error").textContent = "";
        }
        refreshPage(scanner);
      },
      onError: (error) => {
        statusBar.hasFailed = true;
        showError(error);
        if (isTokenRefusal(error)) {
          signOut(session, `Sign in again: ${error.problem.detail}.`).catch(showError);
        }
      },
    })
    .catch((error: unknown) => session.close().then(() => Promise.reject(error)));
  const scanner: Scanner = { session, stock, freight, list, statusBar, showsStoredWrites: false };
  DEVICE_SETTINGS.forEach((name) => localStorage.setItem(name, getValue(name)));
  rememberToken(bearerToken);
  await showStoredWrites(scanner);
  handleSubmit(scanForm, (action) =>
    action === "read" ? selectStock(scanner) : submitScan(scanner, action),
  );
  getElement("sign-out").onclick = () => signOut(session).catch(showError);
  setInterval(() => refreshPage(scanner), STATUS_INTERVAL_MILLIS);
  refreshPage(scanner);
  signInForm.hidden = true;
  scanForm.hidden = getElement("sign-out").hidden = false;
  getInput("sku").focus();
}

/** Rejects if the nodes refuse a token that this device has not seen verified. */
async function checkToken(client: OxbowClient, session: Session): Promise<void> {
  if (navigator.onLine && !(await session.hasVerifiedToken())) {
    await Promise.race([
      client
        .getSessionState("sign-in")
        .catch((error: unknown) => isTokenRefusal(error) && Promise.reject(error)),
      new Promise((resolve) => setTimeout(resolve, TOKEN_CHECK_MILLIS)),
    ]);
  }
}

function isTokenRefusal(error: unknown): error is RefusedError {
  return error instanceof RefusedError && error.problem.code === "unauthorized";
}

/** Anybody can type a token with a worker's name, so this waits until a node has verified it. */
async function showStoredWrites(scanner: Scanner): Promise<void> {
  const { session, list } = scanner;
  if (!(await session.hasVerifiedToken()) || scanner.showsStoredWrites) {
    return;
  }
  scanner.showsStoredWrites = true;
  const ownWrites = session.getPendingWrites();
  ownWrites.forEach((write) => trackWrite(scanner, write));
  const ownBodies = new Set(ownWrites.map((write) => write.body));
  for (const { write, acknowledged } of session.listPendingWrites()) {
    if (acknowledged && ownBodies.has(write)) {
      list.showProgress(write, "tentative", "at the site, not yet final");
    }
  }
  await list.showStoredNotices();
}

/** The next worker's token then delivers the scans that are still on the device. */
async function signOut(session: Session, reason = ""): Promise<void> {
  scanForm.hidden = true;
  forgetToken({ inAllTabs: true });
  sessionStorage.setItem("sign-out-reason", reason);
  await session.signOut();
  location.reload();
}

function refreshPage(scanner: Scanner): void {
  if (scanner.showsStoredWrites) {
    showBlockedWrites(scanner);
  }
  Promise.all([
    showStoredWrites(scanner),
    scanner.statusBar.showStatus(scanner.stock),
    showStock(scanner),
  ]).catch(showError);
}

function selectStock(scanner: Scanner): Promise<void> {
  if (!getInput("sku").reportValidity()) {
    return Promise.resolve();
  }
  shownSku = getValue("sku");
  // The next scan replaces the selected text.
  getInput("sku").select();
  return showStock(scanner);
}

/** Reads from the local copy, so it answers at once. */
async function showStock({ stock, statusBar }: Scanner): Promise<void> {
  const sku = shownSku;
  if (sku === undefined) {
    return;
  }
  const read = await stock
    .getRecord<Stock>(STOCK_PREFIX + sku)
    .catch((error: unknown) =>
      error instanceof UnavailableError ? undefined : Promise.reject(error),
    );
  if (sku !== shownSku) {
    return;
  }
  if (!read) {
    showStockLines(`${sku}: unknown until this device has connected`, "");
    return;
  }
  const age = statusBar.isCurrent(read.ageMillis) ? "" : ` ${formatAge(read.ageMillis)} ago`;
  const note =
    uncopiedCount > 0
      ? " (may lack writes that are saved on this device)"
      : read.record?.tentative
        ? " (tentative)"
        : "";
  const quantitiesByProcedure = new Map<string, bigint[]>();
  for (const { write, acknowledged } of read.listPendingWrites()) {
    const args = write.args as StockArguments;
    if (!acknowledged && args.sku === sku) {
      const quantities = quantitiesByProcedure.get(write.procedure) ?? [];
      quantitiesByProcedure.set(write.procedure, [...quantities, BigInt(args.quantity)]);
    }
  }
  const unsent = [...quantitiesByProcedure].map(
    ([procedure, quantities]) =>
      `${procedure} ${quantities.reduce((sum, each) => sum + each)} in ${formatScanCount(quantities.length)}`,
  );
  showStockLines(
    `${sku}: ${read.record?.value.available ?? 0} available${age}${note}`,
    unsent.length > 0 ? `Waiting on this device: ${unsent.join(", ")}` : "",
  );
}

function showStockLines(stock: string, unsent: string): void {
  setText(getElement("stock"), stock);
  setText(getElement("unsent"), unsent);
}

/** Asks in a dialog whose default button cancels, since a barcode reader ends with Enter. */
function confirmQuantity(question: string): Promise<boolean> {
  const dialog = getElement("confirm") as HTMLDialogElement;
  getElement("question").textContent = question;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

async function submitScan(scanner: Scanner, action: string | undefined): Promise<void> {
  const { session, freight } = scanner;
  const args = { sku: getValue("sku"), quantity: BigInt(getValue("quantity")) };
  if (
    getValue("quantity").length > MAX_PLAUSIBLE_QUANTITY_DIGITS &&
    !(await confirmQuantity(
      `${action === "receive" ? "Receive" : "Reserve"} ${args.quantity.toLocaleString("en")} units of ${args.sku}? The quantity may be a scanned barcode.`,
    ))
  ) {
    getInput("quantity").value = "";
    getInput("quantity").focus();
    return;
  }
  const call =
    action === "receive"
      ? freight.receiveStock(args)
      : freight.reserveStock({ ...args, min_quantity: 1, reservation_id: crypto.randomUUID() });
  // A write consumes its scan. The field is required, so a second click cannot submit the form.
  const skuInput = getInput("sku");
  skuInput.value = "";
  skuInput.focus();
  // The write makes the shown stock out of date.
  shownSku = undefined;
  showStockLines("", "");
  // A read can also begin while the write is being saved.
  uncopiedCount++;
  try {
    trackWrite(scanner, await session.submitWrite(call));
  } catch (error) {
    skuInput.value ||= args.sku;
    throw error;
  } finally {
    uncopiedCount--;
  }
  refreshPage(scanner);
}

function trackWrite(scanner: Scanner, write: SubmittedWrite): void {
  const { list, stock } = scanner;
  list.showProgress(write.body, "saved", "saved on this device");
  // The listener shows verdicts and refusals.
  write.acknowledgement.then(
    (reply) => {
      getElement("error").textContent = "";
      return reply.status === "tentative" ? list.showReply(write.body, reply) : undefined;
    },
    () => {},
  );
  uncopiedCount++;
  void Promise.allSettled([write.acknowledgement])
    .then(() => stock.waitForRefresh())
    .then(() => --uncopiedCount === 0 && refreshPage(scanner));
}

/** Shows the writes that wait for another site. */
function showBlockedWrites({ session, list }: Scanner): void {
  const ownWrites = new Set(session.getPendingWrites().map((write) => write.body));
  for (const { write, blockingProblem } of session.listPendingWrites()) {
    if (blockingProblem && ownWrites.has(write)) {
      list.showBlock(write, blockingProblem, () => session.abandonWrite(write.sequence));
    }
  }
}

/** The status bar says when no node answers. */
function showError(error: Error): void {
  if (error instanceof PersistenceDeniedError) {
    getElement("warning").textContent =
      "This browser may delete unsent scans when its storage is low. Install this page as an app to prevent that.";
  } else if (error instanceof OutboxInUseError) {
    getElement("error").textContent =
      "The scanner is open in another tab. Use that tab, or close it and sign in here.";
  } else if (!(error instanceof UnavailableError)) {
    getElement("error").textContent = error.message;
  }
}

function handleSubmit(form: HTMLFormElement, handler: (action?: string) => Promise<void>): void {
  form.onsubmit = (event) => {
    event.preventDefault();
    getElement("error").textContent = "";
    handler((event.submitter as HTMLButtonElement | null)?.value).catch(showError);
  };
}

function getValue(name: string): string {
  return getInput(name).value.trim();
}

function getInput(name: string): HTMLInputElement {
  return document.querySelector(`input[name=${name}]`) as HTMLInputElement;
}

function getElement(id: string): HTMLElement {
  return document.getElementById(id) as HTMLElement;
}
