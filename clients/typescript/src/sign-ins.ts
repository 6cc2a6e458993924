import { Notifier, sleep } from "./concurrency.js";
import { findCredentialId, findSubject, readClaims, type Credential } from "./credential.js";
import { RefusedError } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { NodePool } from "./node-pool.js";
import type { ChainState } from "./outbox-state.js";
import type { Outbox } from "./outbox.js";
import type { PendingWrite } from "./pending-write.js";
import { generateKey, signPayload, type SigningKey } from "./signing-key.js";
import type { SignedBatch, SigningState } from "./signing-state.js";
import { formatWrite } from "./write-format.js";
import type { WriteQueue } from "./write-queue.js";

const POLL_INTERVAL_MILLIS = 1000;
const REFUSED_RETRY_MILLIS = 30_000;
const ROUND_INTERVAL_MILLIS = 5000;

/** A certificate is valid only as long as that of its node. */
const RENEWAL_MILLIS = 3_600_000;

/** Small enough for a slow link and for any proxy. */
const MAX_BATCH_LENGTH = 16 << 10;
const SUBMITTER_FEATURE_VERSION = 3;

/** A node's first signature loads its cryptography, which must not look like a silent node. */
const SERVICE_TIME_MILLIS = 1000;

/** A readiness probe that takes longer may have outlasted a gap in the network. */
const PROBE_TIMEOUT_MILLIS = 3000;
/** The rate for which a payload gets time, which is 128 kbit/s. */
const CHARACTERS_PER_MILLI = 16;

interface DeliveryReply {
  durability: "replicated" | "single_disk";
  /** Why the site did not accept every write. */
  code?: string;
}

/**
 * Keeps a certified signing key for the current bearer token. When the token changes, it signs the
 * writes that are still pending, and erases the key. So a submission costs no signature, and the
 * signatures cover the ordering fields too. It delivers the signed writes of other principals.
 *
 * Its state changes only inside `Outbox.runExclusively`.
 */
export class SignIns {
  /** The token that the key, if there is one, is known to belong to. */
  #keyToken: string | undefined;
  /** It gets no new key until its principal submits again, or the source has ceased to give it. */
  #signedOutToken: string | undefined;
  #nextCertificationMillis = 0;
  #lastSite: string | undefined;
  readonly #tokenChanges = new Notifier();
  /** Whether a round of deliveries has had its chance since the last sign-out. */
  #hasFinishedRound = false;
  /** Whether the last delivery got no answer, so that the site is probed during the next. */
  #isProbing = false;
  /** The value of `performance.now()` at this opening's signings. */
  readonly #signingMillis = new WeakMap<SignedBatch, number>();

  constructor(
    private readonly outbox: Outbox,
    private readonly pool: NodePool,
    private readonly state: SigningState,
    private readonly onError: (error: unknown) => void,
    private readonly signal: AbortSignal,
  ) {
    if (state.key?.certificate) {
      // An outbox of release 0.7.0 has no other record of a verified token.
      pool.getVerifiedTokens(state.key.principal).addHash(state.key.tokenHash);
    }
    outbox.prepareSubmission = (credential) => {
      this.#signedOutToken = undefined;
      return this.#checkToken(credential);
    };
    outbox.awaitsDelivery = () => this.#awaitsDelivery();
    outbox.isHeldElsewhere = (principal, write) => this.#isHeldElsewhere(principal, write);
    void this.#repeatStep(() => this.#pollToken());
    void this.#repeatStep(() => this.#certifyKey());
    void this.#repeatStep(() => this.#deliverBatches(), this.#tokenChanges);
  }

  signOut(): Promise<void> {
    return this.outbox.runExclusively(() => {
      this.#signedOutToken = this.pool.credentials.suppliedToken;
      return this.#retireKey();
    });
  }

  async hasCertifiedKey(): Promise<boolean> {
    const { tokenHash } = await this.pool.credentials.refreshCredential();
    const { key } = this.state;
    return key?.certificate !== undefined && key.tokenHash === tokenHash;
  }

  /** Returns the test of whether a write of `principal` has been delivered. */
  createDeliveryTest(principal: string): (write: PendingWrite) => boolean {
    const delivered = this.#listPendingBatches().filter(
      (batch) => batch.principal === principal && !batch.content,
    );
    return ({ sequence, outcome }) =>
      !outcome &&
      delivered.some((batch) => batch.firstSequence <= sequence && sequence <= batch.lastSequence);
  }

  /** The caller has closed the outbox, so no change is running. */
  close(): Promise<void> {
    return this.state.close();
  }

  /** `step` may return a longer delay than the usual one. */
  async #repeatStep(step: () => Promise<number | void>, notifier = new Notifier()): Promise<void> {
    while (!this.signal.aborted) {
      const delayMillis = await step().catch((error) => this.signal.aborted || this.onError(error));
      await notifier.wait(
        this.signal,
        typeof delayMillis === "number" ? delayMillis : POLL_INTERVAL_MILLIS,
      );
    }
  }

  /** A source that fails, as a renewal does during an outage, is no sign-out. */
  async #pollToken(): Promise<void> {
    await this.pool.credentials.refreshPrincipal();
    const isNew = await this.outbox.runExclusively(async () => {
      const { latest, suppliedToken } = this.pool.credentials;
      if (suppliedToken !== this.#signedOutToken) {
        this.#signedOutToken = undefined;
      }
      if (suppliedToken === undefined) {
        this.#keyToken = undefined;
        return false;
      }
      await this.#checkToken(latest);
      const principal = this.#findPrincipal();
      if (principal === undefined || this.state.key) {
        return false;
      }
      const key = await generateKey(principal, latest);
      await this.state.replaceState(key, this.#listPendingBatches());
      return true;
    });
    if (isNew) {
      void this.#certifyKey().catch((error) => this.signal.aborted || this.onError(error));
    }
  }

  /** Returns who is signed in. */
  #findPrincipal(): string | undefined {
    return this.#keyToken === this.#signedOutToken ? undefined : findSubject(this.#keyToken ?? "");
  }

  async #checkToken({ bearerToken, tokenHash }: Credential): Promise<void> {
    if (bearerToken !== this.#keyToken) {
      const { key } = this.state;
      if (key && key.tokenHash !== tokenHash) {
        await this.#retireKey();
      }
      this.#keyToken = bearerToken;
      this.#tokenChanges.notify();
    }
  }

  async #certifyKey(): Promise<void> {
    const { key } = this.state;
    const site = this.pool.currentSite;
    if (site && this.#lastSite && site !== this.#lastSite) {
      this.#nextCertificationMillis = 0;
    }
    this.#lastSite = site ?? this.#lastSite;
    if (!key || !this.#keyToken || performance.now() < this.#nextCertificationMillis) {
      return;
    }
    this.#nextCertificationMillis = Infinity;
    let delayMillis = 0;
    try {
      const reply = await new Exchange(this.pool, {
        target: "/v1/signing-keys",
        body: JSON.stringify({ public_key: key.publicKey }),
        hasNoEffect: true,
        bearerToken: this.#keyToken,
        serviceTimeMillis: SERVICE_TIME_MILLIS,
        signal: this.signal,
      })
        .fetchReply<{ certificate: string }>()
        .catch((error: unknown) => {
          const isLasting = error instanceof RefusedError && !error.problem.retry_safe;
          delayMillis = isLasting ? REFUSED_RETRY_MILLIS : 0;
        });
      const certifyingSite = this.pool.currentSite;
      await this.outbox.runExclusively(async () => {
        if (reply && this.state.key === key) {
          const { certificate } = reply;
          const certificatesBySite = {
            ...key.certificatesBySite,
            ...(certifyingSite && { [certifyingSite]: certificate }),
          };
          const certified = { ...key, certificate, certificatesBySite };
          await this.state.replaceState(certified, this.#listPendingBatches());
          delayMillis = RENEWAL_MILLIS;
        }
      });
    } finally {
      if (this.state.key?.publicKey === key.publicKey) {
        this.#nextCertificationMillis = performance.now() + delayMillis;
      }
    }
  }

  async #retireKey(): Promise<void> {
    const { key } = this.state;
    if (!key) {
      return;
    }
    const queue = this.outbox.queues.get(key.principal);
    let batches = this.#listPendingBatches();
    this.#hasFinishedRound = this.#isProbing = false;
    try {
      if (queue?.writes.size && key.certificate) {
        await queue.releaseWrites();
        batches = batches.filter((batch) => batch.principal !== key.principal);
        for (const chain of queue.state.chains) {
          batches = batches.concat(await this.#signChain(key, queue, chain));
        }
      }
      await this.state.replaceState(undefined, batches).catch(async () => {
        await this.outbox.releaseSigningSpace();
        await this.state.replaceState(undefined, batches);
      });
    } catch (error) {
      // The key must go. After a restart, the writes wait for their principal.
      this.onError(error);
      await this.state.eraseStore(batches);
    }
    this.#nextCertificationMillis = 0;
  }

  async #signChain(key: SigningKey, queue: WriteQueue, chain: ChainState): Promise<SignedBatch[]> {
    const signerId = findCredentialId(key.certificate!);
    const omittedFields = new Set(this.pool.unsupportedFields);
    // A signed write cannot be resent without a field that its site refuses.
    const certificates = [key.certificate!, ...Object.values(key.certificatesBySite ?? {})];
    if (!certificates.every(supportsSubmitter)) {
      omittedFields.add("submitted_with");
    }
    const groups: { writes: PendingWrite[]; texts: string[]; length: number }[] = [];
    for (let sequence = chain.finishedSequence + 1; sequence <= chain.lastSequence; sequence++) {
      const write = queue.writes.get(sequence);
      if (write && !write.outcome) {
        if (queue.findUnverifiedHash(sequence) !== undefined) {
          break;
        }
        const text = formatWrite(queue, chain, write, signerId, omittedFields);
        if ((groups.at(-1)?.length ?? Infinity) + text.length > MAX_BATCH_LENGTH) {
          groups.push({ writes: [], texts: [], length: 0 });
        }
        const group = groups.at(-1)!;
        group.writes.push(write);
        group.texts.push(text);
        group.length += text.length;
      }
    }
    const { tokens } = this.pool.getSessionTokens(key.principal).takeSnapshot();
    const others = Object.entries(key.certificatesBySite ?? {}).filter(
      ([, certificate]) => certificate !== key.certificate,
    );
    return Promise.all(
      groups.map(async ({ writes, texts }) => {
        const payload = `{"session_token":${JSON.stringify(tokens.join(","))},"writes":[${texts.join(",")}]}`;
        const signature = await signPayload(key, payload);
        const batch = {
          principal: key.principal,
          chain: chain.firstSequence,
          firstSequence: writes[0]!.sequence,
          lastSequence: writes.at(-1)!.sequence,
          session: writes.at(-1)!.session,
          signedAtMillis: Date.now(),
          content: { certificate: key.certificate!, payload, signature },
          otherCertificates: others.length > 0 ? Object.fromEntries(others) : undefined,
          signer: writes.every((write) => write.wasEverAcknowledged())
            ? undefined
            : { tokenHash: key.tokenHash, expiresAtMillis: key.expiresAtMillis ?? 0 },
        };
        this.#signingMillis.set(batch, performance.now());
        return batch;
      }),
    );
  }

  /** Tries each batch once, and leaves a chain at its first batch that is not accepted. */
  async #deliverBatches(): Promise<number | void> {
    const principal = this.#findPrincipal();
    const stoppedChains = new Set<string>();
    let wasAnswered = false;
    const bearerToken = this.#keyToken;
    for (const batch of this.#listDeliverableBatches(principal)) {
      const chain = `${batch.chain} ${batch.principal}`;
      if (stoppedChains.has(chain)) {
        continue;
      }
      const delivery = this.#sendBatch(batch, principal);
      const wasSiteReady =
        this.#isProbing && !this.#hasFinishedRound && (await this.#probeSite(delivery));
      const reply = await delivery;
      if (bearerToken !== this.#keyToken) {
        return;
      }
      this.#isProbing = !reply;
      if (!reply) {
        // Behind a proxy that drops only these requests, the current principal's writes stop waiting.
        this.#hasFinishedRound ||= wasSiteReady;
        return;
      }
      wasAnswered = true;

      if (reply instanceof RefusedError || reply.code) {
        stoppedChains.add(chain);
      } else if (reply.durability === "replicated") {
        const site = this.pool.currentSite;
        await this.outbox.runExclusively(() =>
          this.state.storeDelivery(batch, site).catch(this.onError),
        );
      }
    }
    this.#hasFinishedRound ||= wasAnswered && bearerToken === this.#keyToken;
    return wasAnswered ? ROUND_INTERVAL_MILLIS : undefined;
  }

  /** Returns undefined if no node has given a lasting answer. */
  async #sendBatch(
    batch: SignedBatch,
    principal: string | undefined,
  ): Promise<DeliveryReply | RefusedError | undefined> {
    const content = batch.content!;
    const selectCertificate = () =>
      batch.otherCertificates?.[this.pool.currentSite ?? ""] ?? content.certificate;
    const certificate = selectCertificate();
    // The larger of both clocks' ages, as in `PendingWrite.findResendAgeMillis`.
    const nowMillis = performance.now();
    const ageMillis = Math.max(
      Date.now() - batch.signedAtMillis,
      Math.floor(nowMillis - (this.#signingMillis.get(batch) ?? nowMillis)),
    );
    try {
      return await new Exchange(this.pool, {
        target: "/v1/writes/signed",
        body: JSON.stringify({ ...content, certificate, age_ms: ageMillis }),
        principal,
        serviceTimeMillis: SERVICE_TIME_MILLIS + content.payload.length / CHARACTERS_PER_MILLI,
        signal: this.signal,
      }).fetchReply<DeliveryReply>();
    } catch (error) {
      if (!(error instanceof RefusedError) || error.problem.retry_safe) {
        return undefined;
      }
      return certificate === selectCertificate() ? error : this.#sendBatch(batch, principal);
    }
  }

  /** Returns whether some node was ready at every probe until `delivery` has settled. */
  async #probeSite(delivery: Promise<unknown>): Promise<boolean> {
    const controller = new AbortController();
    void delivery.then(() => controller.abort());
    while (!controller.signal.aborted) {
      const answers = await Promise.all(
        this.pool.origins.map((_, index) => this.pool.probeReadiness(index, PROBE_TIMEOUT_MILLIS)),
      );
      if (!answers.includes(true)) {
        return false;
      }
      await sleep(controller.signal, POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  /** A delivered write lacks its observations, so a copy at another site would act for that site. */
  #isHeldElsewhere(principal: string, { sequence, observations }: PendingWrite): boolean {
    return (
      observations === undefined &&
      this.state
        .listBatches()
        .some(
          (batch) =>
            batch.principal === principal &&
            batch.firstSequence <= sequence &&
            sequence <= batch.lastSequence &&
            batch.holdingSite !== undefined &&
            batch.holdingSite !== this.pool.currentSite &&
            this.outbox.queues.get(principal)?.findSession(batch.lastSequence) === batch.session,
        )
    );
  }

  /** Returns whether the current principal's writes must let earlier principals' go first. */
  #awaitsDelivery(): boolean {
    const { principal, suppliedToken, latest } = this.pool.credentials;
    const { key } = this.state;
    // The next poll signs with another token's key.
    return (
      (key?.certificate !== undefined && key.tokenHash !== latest.tokenHash) ||
      (!this.#hasFinishedRound &&
        suppliedToken !== this.#signedOutToken &&
        this.#listDeliverableBatches(principal).length > 0)
    );
  }

  /**
   * Only its certificate shows a node that a write was submitted with a token that is now revoked. A node
   * would also reject the writes of an expired token, so those are left to their principal's next one.
   */
  #needsDelivery({ principal, signer }: SignedBatch, currentPrincipal: string): boolean {
    const { tokenHash } = this.pool.credentials.latest;
    return (
      principal !== currentPrincipal ||
      (signer !== undefined &&
        signer.tokenHash !== tokenHash &&
        Date.now() < signer.expiresAtMillis)
    );
  }

  /** A principal's own batches are among them only if they need it, or to keep their order. */
  #listDeliverableBatches(principal: string | undefined): SignedBatch[] {
    const batches = this.#listPendingBatches().filter((batch) => batch.content);
    return principal !== undefined && batches.some((batch) => this.#needsDelivery(batch, principal))
      ? batches
      : [];
  }

  /** A restored or reset outbox gives a batch's sequences to other sessions. */
  #listPendingBatches(): SignedBatch[] {
    return this.state
      .listBatches()
      .filter(({ principal, firstSequence, lastSequence, session }) => {
        const queue = this.outbox.queues.get(principal);
        for (let sequence = lastSequence; sequence >= firstSequence; sequence--) {
          if (queue?.writes.has(sequence)) {
            return queue.findSession(lastSequence) === session;
          }
        }
        return false;
      });
  }
}

/** Returns whether the site of `certificate` reads `submitted_with`. Release 0.7.0 omits the claim. */
function supportsSubmitter(certificate: string): boolean {
  return Number(readClaims(certificate)?.feature_version) >= SUBMITTER_FEATURE_VERSION;
}
