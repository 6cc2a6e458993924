// A scanner page: receives and reserves stock, and shows each write's prediction and verdict.
import {
  Freight,
  IndexedDbStore,
  OxbowClient,
  PersistenceDeniedError,
  RefusedError,
  type Session,
  type Stock,
  type SubmittedWrite,
} from "../src/index.js";
import { NoticeStore } from "./notice-store.js";
import { WriteList } from "./write-list.js";

const DEVICE_SETTINGS = ["nodes", "partition", "session"];
/** The token lasts as long as the tab, so the next user of a shared device does not inherit it. */
const TAB_SETTINGS = [...DEVICE_SETTINGS, "token"];

/** A barcode has more digits, also one with leading zeros. */
const MAX_PLAUSIBLE_QUANTITY_DIGITS = 4;
/** Another scanner's write can make a line tentative, and this page gets no verdict for that. */
const TENTATIVE_REFRESH_MILLIS = 2000;

const connectForm = getElement("connect") as HTMLFormElement;
const scanForm = getElement("scan") as HTMLFormElement;
/** Counts reads and writes, since a later one outdates the answer to a read. */
let actionCount = 0;
/** The writes that a read may lack, since no node has acknowledged them. */
let unacknowledgedCount = 0;
/** Repeats the read behind the stock line, unless a write has cleared that line. */
let refreshStock: (() => Promise<void>) | undefined;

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
handleSubmit(connectForm, connectScanner);
getElement("disconnect").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
for (const name of TAB_SETTINGS) {
  const input = getInput(name);
  input.value = sessionStorage.getItem(name) ?? localStorage.getItem(name) ?? input.value;
}
if (connectForm.checkValidity()) {
  connectForm.requestSubmit();
}

async function connectScanner(): Promise<void> {
  const client = new OxbowClient({
    nodeUrls: getValue("nodes").split(/[\s,]+/),
    bearerToken: getValue("token"),
  });
  const freight = new Freight(getValue("partition"));
  const principal = await client.getPrincipal();
  if (principal === undefined) {
    throw new Error("The token is malformed: expected a JSON Web Token with a sub claim.");
  }
  // Scanning must not wait for a node, so a node's refusal of the token is shown later.
  client.getRecord(freight.partition, "stock/").catch((error: Error) => {
    if (error instanceof RefusedError) {
      showError(error);
    }
  });
  const notices = new NoticeStore(`${principal}/${getValue("session")}`);
  const list = new WriteList(getElement("writes"), getElement("notices"), notices, showError);
  const session: Session = await client.openSession(getValue("session"), new IndexedDbStore(), {
    onVerdict: (write, verdict) => {
      refreshStock?.().catch(showError);
      return list.showReply(write, verdict);
    },
    onPredictionChanged: (write, prediction) => list.showReply(write, prediction),
    onRefusal: (write, problem) => list.addNotice(write, "rejected", `refused: ${problem.detail}`),
    onOutcomeUnknown: (write, problem) =>
      list.addNotice(write, "unknown", `outcome unknown, check the stock: ${problem.detail}`),
    onError: (error) => {
      showError(error);
      showWaitingWrites(session, list);
    },
  });
  session.getPendingWrites().forEach((write) => trackWrite(list, write));
  showWaitingWrites(session, list);
  await list.showStoredNotices();
  DEVICE_SETTINGS.forEach((name) => localStorage.setItem(name, getValue(name)));
  TAB_SETTINGS.forEach((name) => sessionStorage.setItem(name, getValue(name)));
  handleSubmit(scanForm, (action) =>
    action === "read" ? showStock(client, freight) : submitScan(session, freight, list, action),
  );
  connectForm.hidden = true;
  scanForm.hidden = false;
  getInput("sku").focus();
}

function showStock(client: OxbowClient, freight: Freight): Promise<void> {
  const sku = getValue("sku");
  // The next scan replaces the selected text.
  getInput("sku").select();
  refreshStock = () => readStock(client, freight, sku);
  return refreshStock();
}

async function readStock(client: OxbowClient, freight: Freight, sku: string): Promise<void> {
  const actionNumber = ++actionCount;
  const mayLackWrites = unacknowledgedCount > 0;
  const stock = await client.getRecord<Stock>(freight.partition, `stock/${sku}`);
  if (actionNumber !== actionCount) {
    return;
  }
  const note = mayLackWrites
    ? " (may lack writes that are saved on this device)"
    : stock?.tentative
      ? " (tentative)"
      : "";
  getElement("stock").textContent = `${sku}: ${stock?.value.available ?? 0} available${note}`;
  if (stock?.tentative) {
    scheduleRefresh(actionNumber);
  }
}

/** Repeats the read `actionNumber`, until it succeeds or a later action outdates it. */
function scheduleRefresh(actionNumber: number): void {
  setTimeout(() => {
    if (actionNumber === actionCount) {
      refreshStock?.().catch(() => scheduleRefresh(actionNumber + 1));
    }
  }, TENTATIVE_REFRESH_MILLIS);
}

/** Asks in a dialog whose default button cancels, since a barcode reader ends with Enter. */
function confirmQuantity(question: string): Promise<boolean> {
  const dialog = getElement("confirm") as HTMLDialogElement;
  getElement("question").textContent = question;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

async function submitScan(
  session: Session,
  freight: Freight,
  list: WriteList,
  action: string | undefined,
): Promise<void> {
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
  actionCount++;
  refreshStock = undefined;
  getElement("stock").textContent = "";
  // A read can also begin while the write is being saved.
  unacknowledgedCount++;
  try {
    trackWrite(list, await session.submitWrite(call));
  } catch (error) {
    skuInput.value ||= args.sku;
    throw error;
  } finally {
    unacknowledgedCount--;
  }
}

function trackWrite(list: WriteList, write: SubmittedWrite): void {
  list.showProgress(write.body, "saved", "saved on this device");
  // The listener shows verdicts and refusals.
  write.acknowledgement.then(
    (reply) => {
      getElement("error").textContent = "";
      return reply.status === "tentative" ? list.showReply(write.body, reply) : undefined;
    },
    () => {},
  );
  unacknowledgedCount++;
  void Promise.allSettled([write.acknowledgement]).then(() => {
    if (--unacknowledgedCount === 0) {
      refreshStock?.().catch(showError);
    }
  });
}

/** Shows the writes that wait for another user or another site. */
function showWaitingWrites(session: Session, list: WriteList): void {
  const entries = session.listPendingWrites();
  const ownWrites = new Set(session.getPendingWrites().map((write) => write.body));
  const principals = entries.flatMap((entry) =>
    ownWrites.has(entry.write) ? [] : entry.principal,
  );
  getElement("waiting").textContent =
    principals.length > 0
      ? `Writes that wait for ${[...new Set(principals)].join(", ")} to connect: ${principals.length}`
      : "";
  for (const { write, blockingProblem } of entries) {
    if (blockingProblem && ownWrites.has(write)) {
      list.showBlock(write, blockingProblem, () => session.abandonWrite(write.sequence));
    }
  }
}

function showError(error: Error): void {
  if (error instanceof PersistenceDeniedError) {
    getElement("warning").textContent =
      "This browser may delete unsent scans when its storage is low. Install this page as an app to prevent that.";
  } else {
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
