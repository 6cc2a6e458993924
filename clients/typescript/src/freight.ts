import type { Integer, Json } from "./json.js";
import type { ProcedureCall } from "./protocol.js";

export interface OrderLine {
  /** Defaults to the write's partition. */
  partition?: string;
  sku: string;
  quantity: Integer;
}

/** A half-open interval at a dock. A string is an RFC 3339 time. */
export type DockSlot<Time = Date | string> = {
  dock: string;
  start: Time;
  end: Time;
};

export interface BookingRequest extends DockSlot {
  booking_id: string;
  alternatives?: DockSlot[];
}

export interface ReservationRequest extends ForSite, Expiry {
  sku: string;
  reservation_id: string;
  quantity: Integer;
  min_quantity?: Integer;
}

export interface PalletRequest {
  pallet_id: string;
  holder: string;
  alternatives?: string[];
}

export interface ShipmentRequest {
  pallet_id: string;
  shipment_id: string;
}

/** A reservation with `expires_at` is released after that time, unless its site has picked it. */
export interface Expiry {
  expires_at?: Date | string;
}

/** At headquarters, `for_site` gives a new holding to that site. */
export interface ForSite {
  for_site?: string;
}

/** The value of `stock/{sku}`. */
export interface Stock {
  available: Integer;
  addition_count?: number;
  count_id?: number;
  count_time_ms?: number;
  deferred_writes?: Record<string, number>;
}

/** The value of `pallet/{id}`. */
export interface Pallet {
  location: string;
  holder: string | null;
  holding_id?: number;
  holder_site?: string;
  holder_principal?: string;
  provisional_receipt?: { shipment_id: string; transit_partition: string };
}

/** The value of `dock/{dock}/{YYYY-MM-DD}`. */
export interface DockDay {
  bookings: { booking_id: string; start: string; end: string }[];
}

export interface Attributed {
  /** The application's own fields, which the record stores under this name. */
  attributes?: Record<string, Json>;
}

/** A single write's quantity is at most 10^12, so it is always a `number`. */
export type GrantedQuantity = { quantity: number };
export type GrantedLines = { lines: { partition: string; sku: string; quantity: number }[] };
export type GrantedPallet = { pallet_id: string };

/** Creates the calls of the freight procedures for one partition. It sends nothing. */
export class Freight {
  constructor(readonly partition: string) {}

  receiveStock(args: { sku: string; quantity: Integer }) {
    return this.#createCall<GrantedQuantity>("receive_stock", args);
  }

  /** With `min_quantity`, a partial quantity is granted if the whole is not available. */
  reserveStock(args: ReservationRequest & Attributed) {
    return this.#createCall<GrantedQuantity>("reserve_stock", args);
  }

  reserveOrder(
    args: { reservation_id: string; lines: OrderLine[] } & ForSite & Expiry & Attributed,
  ) {
    return this.#createCall<GrantedLines>("reserve_order", args);
  }

  releaseStock(args: { reservation_id: string }) {
    return this.#createCall<GrantedQuantity | GrantedLines>("release_stock", args);
  }

  /** With `quantity`, the rest of the reservation stays. */
  pickStock(args: { reservation_id: string; quantity?: Integer }) {
    return this.#createCall<GrantedQuantity | GrantedLines>("pick_stock", args);
  }

  /** `counted` is the number of unreserved units. */
  countStock(args: { sku: string; counted: Integer }) {
    return this.#createCall<{ counted: number; difference: Integer }>("count_stock", args);
  }

  transferStock(args: { sku: string; quantity: Integer; to_partition: string }) {
    return this.#createCall<GrantedQuantity>("transfer_stock", args);
  }

  createPallet(
    args: {
      pallet_id: string;
      location: string;
      sku?: string;
      received_at?: string | Date;
    } & Attributed,
  ) {
    return this.#createCall<GrantedPallet>("create_pallet", args);
  }

  movePallet(args: {
    pallet_id: string;
    from: string;
    to: string;
    holder?: string;
    to_partition?: string;
  }) {
    return this.#createCall<{ location: string }>("move_pallet", args);
  }

  /** Both sites must be able to write `transit_partition`, which lists the unmatched shipment. */
  shipPallet(args: ShipmentRequest & { to_partition: string; transit_partition: string }) {
    return this.#createCall<GrantedPallet>("ship_pallet", args);
  }

  /** The pallet cannot be claimed until its shipment has committed. */
  receivePallet(args: ShipmentRequest & { location: string; transit_partition: string }) {
    return this.#createCall<GrantedPallet>("receive_pallet", args);
  }

  /** Needs a supervisor, and this instance's partition to be the shipment's transit partition. */
  redirectShipment(args: ShipmentRequest & { to_partition: string; from_partition?: string }) {
    return this.#createCall<GrantedPallet>("redirect_shipment", args);
  }

  /** Needs a supervisor. No write can then claim or ship the pallet. */
  placeQuarantine(args: { pallet_id: string; reason: string }) {
    return this.#createCall<GrantedPallet>("place_quarantine", args);
  }

  /** Needs a supervisor. */
  liftQuarantine(args: { pallet_id: string; reason?: string }) {
    return this.#createCall<GrantedPallet>("lift_quarantine", args);
  }

  claimPallet(args: PalletRequest & ForSite) {
    return this.#createCall<GrantedPallet>("claim_pallet", args);
  }

  /** Claims the free pallet of `sku` that was received first. Needs the freight index. */
  reserveOldestPallet(args: { sku: string; holder: string } & ForSite) {
    return this.#createCall<GrantedPallet>("reserve_oldest_pallet", args);
  }

  releasePallet(args: PalletRequest) {
    return this.#createCall<GrantedPallet>("release_pallet", args);
  }

  /** Needs a supervisor. An empty list allows any dock. */
  setDocks(args: { docks: string[] }) {
    return this.#createCall<{ count: number }>("set_docks", args);
  }

  bookDock(args: BookingRequest & ForSite & Attributed) {
    return this.#createCall<DockSlot<string>>("book_dock", args);
  }

  /** Books the earliest free slot on one of `docks`, or without them on any listed dock. */
  bookNextSlot(
    args: {
      booking_id: string;
      earliest_start: string | Date;
      latest_end: string | Date;
      minutes: number;
      docks?: string[];
    } & ForSite &
      Attributed,
  ) {
    return this.#createCall<DockSlot<string>>("book_next_slot", args);
  }

  /** Replaces the application's own attributes of the record with `key`. */
  setAttributes(args: { key: string } & Required<Attributed>) {
    return this.#createCall<never>("set_attributes", args);
  }

  rescheduleBooking(args: BookingRequest) {
    return this.#createCall<DockSlot<string>>("reschedule_booking", args);
  }

  cancelBooking(args: { booking_id: string }) {
    return this.#createCall<DockSlot<string>>("cancel_booking", args);
  }

  #createCall<Result>(procedure: string, args: object): ProcedureCall<Result> {
    return { procedure, args: { partition: this.partition, ...args } };
  }
}
