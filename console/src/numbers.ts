// Subscribers' numbers as people write them. Only the gateway reads them, so a search cannot disagree with an import.

import { isSupportedCountry, parsePhoneNumberFromString } from "libphonenumber-js/min";
import type { Id } from "./shapes";

const ID_MAX = 2n ** 64n - 1n;

/** The id that these very digits are. */
export function toId(text: string): Id | null {
  return /^(0|[1-9]\d*)$/.test(text) && BigInt(text) <= ID_MAX ? text : null;
}

/** Writes an id as it would be dialled in a region. One that is no phone number stays as it is. */
export function writeNumber(id: Id, region: string | null): string {
  const number = region === "none" ? undefined : parsePhoneNumberFromString(`+${id}`);
  // The library mends what it can, and would give a mended id the same text as another subscriber's.
  if (!number?.isPossible() || number.number !== `+${id}`) return id;
  if (region !== null && isSupportedCountry(region)) {
    // Only a number that shares the region's calling code comes back from its national form.
    const national = number.formatNational();
    if (parsePhoneNumberFromString(national, region)?.number === number.number) return national;
  }
  return number.formatInternational();
}
