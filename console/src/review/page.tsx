// Working through the day's queue. Each verdict is one press, and applies only to the number as it was shown.

import { useState } from "preact/hooks";
import { read, subscriberPath } from "../api";
import { onlyReads, useIsReader } from "../bearer";
import { count, counted } from "../format";
import { decide, decisions, isTrouble, stateOf } from "../investigate/decisions";
import { haveGone } from "../investigate/grounds";
import { useLive } from "../live";
import { Card, Empty, Pending, Score, Subscriber, Tabs, Trouble, Written } from "../parts";
import { useKeptInTab } from "../remembered";
import { Scroll } from "../scroll";
import type { Id, Reason } from "../shapes";
import { useSignal } from "../signal";
import { useTitle } from "../title";
import { type Row, useQueue } from "./queue";

const PARTS = { top: "Top score", doubtful: "Doubtful", alert: "Other alert" };
const VIEWS = ["All", "Mass callers"];

function give({ id, mass_caller, seen }: Row, to: "flagged" | "cleared") {
  const name = to === "flagged" ? "Flag as fraud" : "Clear as honest";
  const reason = to === "cleared" && mass_caller ? "Reviewed: a lawful mass caller" : "Reviewed";
  decide(id, { name, from: "unmarked", to, seen, isToldInRow: true }, reason);
}

export function ReviewPage() {
  useTitle("Review");
  const { nth, rows, once, live, next, lookAgain } = useQueue();
  const [view, setView] = useKeptInTab("review view", "All");
  const [chosen, choose] = useState<Id>();
  const own = new Map(useSignal(decisions).flatMap((it) => (isTrouble(it) ? [] : [[it.id, it]])));
  const standings = live.value;
  /** What stands in the place of a row's buttons, if it needs no verdict. */
  const outcomeOf = ({ id }: Row) => {
    const [decision, now] = [own.get(id), standings?.get(id)];
    if (decision && decision.stage !== "done") return "Saving…";
    if (standings && !now) return "No longer has calls";
    const state = decision?.choice.to ?? stateOf(now ?? {});
    return state === "unmarked" ? undefined : state;
  };
  const queue = rows?.filter((row) => view === "All" || row.mass_caller) ?? [];
  const open = queue.filter((row) => !outcomeOf(row));
  const fromChosen = queue.slice(
    Math.max(
      0,
      queue.findIndex(({ id }) => id === chosen),
    ),
  );
  const shown = fromChosen.find((row) => open.includes(row)) ?? open.at(-1);
  const aside = (
    <span class="actions">
      {rows && `${count(open.length)} of ${count(queue.length)} left`}
      <Tabs names={VIEWS} chosen={view} choose={setView} />
      <button class="plain" onClick={next}>
        Next queue
      </button>
    </span>
  );
  return (
    <main class="review">
      <Card name="To review" aside={aside}>
        {!rows?.length && <Pending once={once} />}
        {rows && once.value && queue.length === 0 && <Empty>Nobody is waiting for a verdict.</Empty>}
        {queue.length > 0 && (
          <Scroll subject={`review ${view} ${nth}`}>
            <table>
              <thead>
                <tr>
                  <th>Subscriber</th>
                  <th class="number">Score</th>
                  <th class="detail">Chosen as</th>
                  <th class="detail">Contacts</th>
                  <th>Verdict</th>
                </tr>
              </thead>
              <tbody>
                {queue.map((row) => {
                  const now = standings?.get(row.id);
                  const hasChanged = now && haveGone(row.seen, now);
                  const explain = () => {
                    choose(row.id);
                    if (now) lookAgain(row.id, now);
                  };
                  return (
                    <tr key={row.id} aria-current={row === shown} onFocusIn={() => choose(row.id)}>
                      <td>
                        <Subscriber id={row.id} />
                      </td>
                      <td class="number">{(now || !standings) && <Score {...(now ?? row)} />}</td>
                      <td class="detail">{PARTS[row.part]}</td>
                      <td class="detail">
                        {!standings || now?.degree === row.contacts ? <Contacts {...row} /> : count(now?.degree ?? 0)}
                      </td>
                      <td>{outcomeOf(row) ?? <Choices row={row} hasChanged={!!hasChanged} explain={explain} />}</td>
                    </tr>
                  );
                })}
              </tbody>
            </table>
          </Scroll>
        )}
        {live.error && <p class="notice">Not up to date: {live.error.message}</p>}
      </Card>
      {shown && <Why id={shown.id} />}
    </main>
  );
}

/** As they were when the queue was read. */
function Contacts({ contacts, callers, mass_caller }: Row) {
  return (
    <>
      {count(contacts)}, {counted(callers, "caller")}
      {mass_caller && <span class="faint"> (a mass caller)</span>}
    </>
  );
}

function Choices({ row, hasChanged, explain }: { row: Row; hasChanged: boolean; explain(): void }) {
  const isReader = useIsReader();
  const barred = { disabled: isReader || hasChanged, title: isReader ? onlyReads("A verdict") : undefined };
  return (
    <span class="actions">
      <button class="plain" {...barred} onClick={() => give(row, "flagged")}>
        Fraud
      </button>
      <button class="plain" {...barred} onClick={() => give(row, "cleared")}>
        Honest
      </button>
      <button class="link" onClick={explain}>
        {hasChanged ? "Changed: look again" : "Why?"}
      </button>
    </span>
  );
}

function Why({ id }: { id: Id }) {
  const live = useLive(`why ${id}`, () => read<{ reasons: Reason[] }>(subscriberPath(id, "explanation"), { limit: 1 }));
  return (
    <Card name="Reasons" title={<Written id={id} />}>
      <Trouble live={live} />
      <div class="scroll">
        {live.value?.reasons.map(({ text, points }) => (
          <p class="summary">
            <b>{points > 0 ? `+${points}` : points}</b> {text}
          </p>
        ))}
      </div>
    </Card>
  );
}
