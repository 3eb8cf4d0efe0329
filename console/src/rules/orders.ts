// Changing a stored rule, but only as the analyst saw it.

import { get, order, Refusal } from "../api";
import type { Rule } from "../shapes";

export type Conditions = Pick<Rule, "when" | "until">;

export const readRules = () => get<{ rules: Rule[]; orders_revision: number }>("rules");

export const areSame = (one?: Conditions, other?: Conditions) =>
  one?.when.trim() === other?.when.trim() && one?.until?.trim() === other?.until?.trim();

/** Stores `wanted` under a name, or without it drops the rule. One that was `seen` there must still be as it was. */
export async function changeRule(name: string, seen: Conditions | undefined, wanted: Conditions | undefined) {
  for (;;) {
    const { rules, orders_revision } = await readRules();
    const found = rules.find((rule) => rule.name === name);
    if (seen && !areSame(found, seen) && !areSame(found, wanted))
      throw new Refusal(412, "nothing was changed, since somebody else has changed this rule meanwhile");
    try {
      if (wanted) return await order("rules/create", { name, ...wanted, replace: !!seen }, orders_revision);
      return await order("rules/drop", { name }, orders_revision);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 412)) throw error;
    }
  }
}
