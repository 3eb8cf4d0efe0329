// Subscribers' numbers as people write them. Only the gateway reads them, so a search cannot disagree with an import.

import { isSupportedCountry, parsePhoneNumberFromString } from "libphonenumber-js/max";
import type { Id } from "./shapes";

/** Libraries disagree on which shorter numbers are whole, and such digits are more likely to be a plain id. */
const PHONE_DIGITS_MIN = 9;

/** An id in the form that the gateway never reads as a phone number. */
export const exactly = (id: Id) => `id:${id}`;

/** Writes an id as it would be dialled in a region, in a form that the gateway reads back as that id. */
export function writeNumber(id: Id, region: string | null): string {
  if (region === "none") return id;
  const number = parsePhoneNumberFromString(`+${id}`);
  // The library mends what it can, and would give a mended id the same text as another subscriber's.
  if (number?.number !== `+${id}` || !number.isPossible() || id.length < PHONE_DIGITS_MIN) {
    // In a region, bare digits might be taken for a national number.
    return region === null ? id : exactly(id);
  }
  if (region !== null && isSupportedCountry(region)) {
    const national = number.formatNational();
    // Without its leading zero a national number may pass for an international one, unless it is valid and grouped.
    // And only a number that shares the region's calling code comes back from its national form.
    const isPlainlyNational = /^\(?0[1-9]/.test(national) || (number.isValid() && /\D/.test(national));
    if (isPlainlyNational && parsePhoneNumberFromString(national, region)?.number === number.number) return national;
  }
  return region === null || number.isValid() ? number.formatInternational() : exactly(id);
}
