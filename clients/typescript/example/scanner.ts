// A scanner page: receives and reserves stock, and shows each write's prediction and verdict.
import {
  Freight,
  IndexedDbStore,
  OxbowClient,
  formatJson,
  type Stock,
  type SubmittedWrite,
  type WriteBody,
  type WriteReply,
} from "../src/index.js";

const MAX_DISPLAYED_WRITES = 200;

const connectForm = getElement("connect") as HTMLFormElement;
const scanForm = getElement("scan") as HTMLFormElement;

handleSubmit(connectForm, async () => {
  const client = new OxbowClient({
    nodeUrls: getField(connectForm, "nodes").split(/[\s,]+/),
    bearerToken: getField(connectForm, "token"),
  });
  const freight = new Freight(getField(connectForm, "partition"));
  // Asks the browser not to evict the outbox when the disk is nearly full.
  void navigator.storage?.persist();
  const session = await client.openSession(getField(connectForm, "session"), new IndexedDbStore(), {
    onVerdict: showReply,
    onPredictionChanged: showReply,
    onRefusal: (write, problem) => showWrite(write, "rejected", `refused: ${problem.detail}`),
    onError: showError,
  });
  session.getPendingWrites().forEach(trackWrite);
  connectForm.hidden = true;
  scanForm.hidden = false;

  handleSubmit(scanForm, async (action) => {
    const sku = getField(scanForm, "sku");
    const quantity = BigInt(getField(scanForm, "quantity"));
    if (action === "read") {
      const stock = await client.getRecord<Stock>(freight.partition, `stock/${sku}`);
      getElement("stock").textContent =
        `${sku}: ${stock?.value.available ?? 0} available${stock?.tentative ? " (tentative)" : ""}`;
      return;
    }
    const call =
      action === "receive"
        ? freight.receiveStock({ sku, quantity })
        : freight.reserveStock({
            sku,
            quantity,
            min_quantity: 1,
            reservation_id: crypto.randomUUID(),
          });
    trackWrite(await session.submitWrite(call));
  });
});

function trackWrite(write: SubmittedWrite): void {
  showWrite(write.body, "saved", "saved on this device");
  // The listener shows a refusal.
  write.acknowledgement.then(
    (reply) => showReply(write.body, reply),
    () => {},
  );
}

function showReply(write: WriteBody, reply: WriteReply): void {
  const detail = reply.reason?.message ?? formatJson(reply.result ?? {});
  showWrite(write, reply.status, `${reply.status}: ${reply.outcome} ${detail}`);
  getElement("error").textContent = "";
}

function showWrite(write: WriteBody, state: string, description: string): void {
  const list = getElement("writes");
  const id = `write-${write.sequence}`;
  let item = document.getElementById(id);
  if (!item) {
    list.prepend((item = Object.assign(document.createElement("li"), { id })));
    list.children[MAX_DISPLAYED_WRITES]?.remove();
  }
  const { sku, quantity } = write.args as { sku: string; quantity: number };
  item.className = state;
  item.textContent = `#${write.sequence} ${write.procedure} ${quantity} × ${sku}\n${description}`;
}

function showError(error: Error): void {
  getElement("error").textContent = error.message;
}

function handleSubmit(form: HTMLFormElement, handler: (action: string) => Promise<void>): void {
  form.onsubmit = (event) => {
    event.preventDefault();
    getElement("error").textContent = "";
    handler((event.submitter as HTMLButtonElement).value).catch(showError);
  };
}

function getField(form: HTMLFormElement, name: string): string {
  return String(new FormData(form).get(name)).trim();
}

function getElement(id: string): HTMLElement {
  return document.getElementById(id) as HTMLElement;
}
