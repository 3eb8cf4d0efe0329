// Whom an address names. The gateway reads a number in an address by the same rule as one in a search.

import { useEffect } from "preact/hooks";
import { findNumber, isMissing, read, Refusal } from "../api";
import { useLive } from "../live";
import { linkTo, type Route } from "../route";
import type { Community, Id } from "../shapes";
import { largestPart } from "./case";

const LABEL_IS_GONE = "no ring has this label now. Labels change, so search for one of its members";

export interface Subject {
  subscriber?: Id;
  /** What to say in its place. */
  message?: string;
}

type Resolution = Subject & { redirect?: string };

/** A link to the member who most deserves a look: the unflagged one with the highest score. */
export async function wayInto(label: Id): Promise<string> {
  const { members } = await read<Community>(`rings/${label}`).catch((error) => {
    throw isMissing(error) ? new Refusal(error.status, LABEL_IS_GONE) : error;
  });
  return linkTo((members.find(({ flagged }) => !flagged) ?? members[0]!).id);
}

/** Each address is read once. The graph has a say in how, and neither a refresh nor Back may find somebody else. */
const readings = new Map<string, Id>();

async function resolve(at: Route): Promise<Resolution> {
  try {
    if (at.kind === "ring") {
      const [member] = at.members.length > 0 ? await largestPart(at.members) : [];
      return { message: "Loading…", redirect: await wayInto(member?.community ?? at.label) };
    }
    if (at.kind === "number" && !readings.has(at.text)) readings.set(at.text, await findNumber(at.text));
    return {};
  } catch (error) {
    if (!(error instanceof Refusal && [404, 422].includes(error.status))) throw error;
    return { message: `This address names nobody: ${error.message}.` };
  }
}

export function useSubject(at: Route): Subject {
  const { value, error } = useLive<Resolution>(String(at.arrival), async (last) => last ?? resolve(at));
  useEffect(() => {
    if (value?.redirect && location.hash === at.hash) location.replace(value.redirect);
  }, [value]);
  if (at.kind === "start") return { message: "Choose a ring or a suspect, or search for a number." };
  if (at.kind === "unknown") return { message: "The console has no page at this address. Search for a number." };
  if (at.kind === "subscriber") return { subscriber: at.id };
  if (at.kind === "number" && readings.has(at.text)) return { subscriber: readings.get(at.text) };
  return value ?? { message: error?.message ?? "Loading…" };
}
