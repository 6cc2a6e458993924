import type { Integer } from "./json.js";
import type { ProcedureCall } from "./protocol.js";

export interface OrderLine {
  /** Defaults to the write's partition. */
  partition?: string;
  sku: string;
  quantity: Integer;
}

/** A half-open interval at a dock. A string is an RFC 3339 time. */
export interface DockSlot<Time = Date | string> {
  dock: string;
  start: Time;
  end: Time;
}

export interface BookingRequest extends DockSlot {
  booking_id: string;
  alternatives?: DockSlot[];
}

export interface PalletRequest {
  pallet_id: string;
  holder: string;
  alternatives?: string[];
}

/** The value of `stock/{sku}`. */
export interface Stock {
  available: Integer;
}

/** The value of `pallet/{id}`. */
export interface Pallet {
  location: string;
  holder: string | null;
}

/** The value of `dock/{dock}/{YYYY-MM-DD}`. */
export interface DockDay {
  bookings: { booking_id: string; start: string; end: string }[];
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
  reserveStock(args: {
    sku: string;
    reservation_id: string;
    quantity: Integer;
    min_quantity?: Integer;
  }) {
    return this.#createCall<GrantedQuantity>("reserve_stock", args);
  }

  reserveOrder(args: { reservation_id: string; lines: OrderLine[] }) {
    return this.#createCall<GrantedLines>("reserve_order", args);
  }

  releaseStock(args: { reservation_id: string }) {
    return this.#createCall<GrantedQuantity | GrantedLines>("release_stock", args);
  }

  pickStock(args: { reservation_id: string }) {
    return this.#createCall<GrantedQuantity | GrantedLines>("pick_stock", args);
  }

  transferStock(args: { sku: string; quantity: Integer; to_partition: string }) {
    return this.#createCall<GrantedQuantity>("transfer_stock", args);
  }

  createPallet(args: { pallet_id: string; location: string }) {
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

  claimPallet(args: PalletRequest) {
    return this.#createCall<GrantedPallet>("claim_pallet", args);
  }

  releasePallet(args: PalletRequest) {
    return this.#createCall<GrantedPallet>("release_pallet", args);
  }

  bookDock(args: BookingRequest) {
    return this.#createCall<DockSlot<string>>("book_dock", args);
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
