// Marks on their way to the cluster. They live outside any component, so an outcome is told wherever the analyst has gone.

import { read, Refusal, reserveUpdateId, sendMark, subscriberPath, type UpdateId } from "../api";
import { duration } from "../format";
import { pause } from "../live";
import type { Id, MarkDetails, Profile } from "../shapes";
import { Signal } from "../signal";
import { CONTACTS_SEARCHED, type Grounds, haveGone, standingsOf } from "./grounds";

const RECHECK_MS = 1000;
const SUCCESS_SHOWN_MS = 15_000;

export type MarkState = "unmarked" | "flagged" | "cleared";

export interface Choice {
  name: string;
  /** The state that the analyst saw. The cluster changes nothing if the subscriber is in another by then. */
  from: MarkState;
  to: MarkState;
  /** If these are given, the number is read again first, and nothing is sent once they have gone. */
  seen?: Grounds;
  /** Whether a row tells its progress, so that only trouble needs a notice. */
  isToldInRow?: boolean;
}

export interface Decision {
  id: Id;
  choice: Choice;
  reason: string;
  /** `saved` is durable but not in the results yet. `doubtful` is not seen to be in effect, and not worth another try. */
  stage: "saving" | "saved" | "done" | "failed" | "doubtful";
  outcome: string;
  /** Kept for another try, so that the mark applies once even if the first try did arrive. */
  updateId?: UpdateId;
}

const OPS = { unmarked: "unflag", flagged: "flag", cleared: "clear" };

export const decisions = new Signal<Decision[]>([]);

export const stateOf = ({ flagged, cleared }: Partial<Profile>): MarkState =>
  flagged ? "flagged" : cleared ? "cleared" : "unmarked";

export const isTrouble = ({ stage }: Decision) => stage === "failed" || stage === "doubtful";

export const describeChange = (state: MarkState) =>
  state === "unmarked" ? "somebody else has removed its mark" : `somebody else has ${state} this number`;

export function dismiss(decision: Decision) {
  decisions.set(decisions.value.filter((other) => other !== decision));
}

addEventListener("beforeunload", (event) => {
  if (decisions.value.some(({ stage }) => stage === "saving")) event.preventDefault();
});

/** Sends a mark, and follows it until the results show what became of it. */
export async function decide(id: Id, choice: Choice, reason: string, updateId?: UpdateId) {
  const began = performance.now();
  let decision: Decision = { id, choice, reason, stage: "saving", outcome: "Saving…", updateId };
  const isSuperseded = (other: Decision) => other.id === id && other.stage !== "saving" && other.stage !== "saved";
  decisions.set([...decisions.value.filter((other) => !isSuperseded(other)), decision]);
  const tell = (stage: Decision["stage"], outcome: string) => {
    const told = decision;
    decision = { ...decision, stage, outcome, updateId };
    decisions.set(decisions.value.map((other) => (other === told ? decision : other)));
  };
  const mayHaveArrived = updateId !== undefined;
  try {
    if (choice.seen && haveGone(choice.seen, (await standingsOf([id], CONTACTS_SEARCHED)).get(id))) {
      const fate = mayHaveArrived ? "Not sent again" : "Not saved";
      return tell("doubtful", `${fate}: this number has lost calls or points since it was shown.`);
    }
    updateId ??= await reserveUpdateId();
    await sendMark(updateId, `${OPS[choice.to]}_if_${choice.from}`, id, reason);
  } catch (error) {
    // A 401 may come from a revocation that found the mark on its way.
    const isRefused = error instanceof Refusal && error.status >= 400 && error.status < 500 && error.status !== 401;
    if (isRefused && !mayHaveArrived) updateId = undefined;
    const cause = (error as Error).message;
    return tell(
      "failed",
      updateId ? `Not confirmed: ${cause}. It may have been saved or not.` : `Not saved: ${cause}.`,
    );
  }
  tell("saved", "Saved. Waiting for the results to show it…");
  const mark = await markAfterWrites(id);
  if (mark instanceof Refusal) return tell("doubtful", `Saved, but its effect cannot be shown: ${mark.message}.`);
  const state = mark?.state ?? "unmarked";
  if (state !== choice.to) return tell("doubtful", `Not in effect: ${describeChange(state)} meanwhile.`);
  if (mark && mark.reason !== reason.trim()) {
    return tell("doubtful", `Your reason was not kept: ${describeChange(state)} meanwhile.`);
  }
  tell("done", `Saved. In every score ${duration(performance.now() - began)} later.`);
  setTimeout(() => dismiss(decision), SUCCESS_SHOWN_MS);
}

/** It waits through any outage, and gives up only on a refusal that would be repeated. */
async function markAfterWrites(id: Id): Promise<MarkDetails | null | Refusal> {
  for (;;) {
    try {
      return (await read<{ mark: MarkDetails | null }>(subscriberPath(id, "mark"))).mark;
    } catch (error) {
      if (error instanceof Refusal && [409, 422].includes(error.status)) return error;
      await pause(RECHECK_MS);
    }
  }
}
