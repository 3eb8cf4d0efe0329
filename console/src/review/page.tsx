// The day's queue. It holds still while it is worked through, and each verdict is one press.

import { useState } from "preact/hooks";
import { read, subscriberPath } from "../api";
import { onlyReads, useIsReader } from "../bearer";
import { count, counted } from "../format";
import { type Decision, decide, decisions } from "../investigate/decisions";
import { useOnce } from "../live";
import { Card, Empty, Pending, Score, Subscriber, Tabs, Written } from "../parts";
import { useRemembered } from "../remembered";
import { Scroll } from "../scroll";
import type { Id, Reason, ReviewItem } from "../shapes";
import { Signal, useSignal } from "../signal";
import { useTitle } from "../title";

const PARTS = { top: "Top score", doubtful: "Doubtful", alert: "Other alert" };
const VIEWS = ["All", "Mass callers"];

type Verdict = "flagged" | "cleared";

/** The verdicts of this visit that the results have shown. */
const settled = new Signal(new Map<Id, Verdict>());

async function give({ id, mass_caller }: ReviewItem, to: Verdict) {
  const name = to === "flagged" ? "Flag as fraud" : "Clear as honest";
  const reason = to === "cleared" && mass_caller ? "Reviewed: a lawful mass caller" : "Reviewed";
  await decide(id, { name, from: "unmarked", to }, reason);
  const done = decisions.value.find((it) => it.id === id && it.stage === "done");
  if (!done) return;
  settled.set(new Map(settled.value).set(id, to));
  // Its row tells the outcome, and hundreds of notices would hide the queue.
  decisions.set(decisions.value.filter((it) => it !== done));
}

const isUnderWay = ({ stage }: Decision) => stage === "saving" || stage === "saved";

export function ReviewPage() {
  useTitle("Review");
  const once = useOnce("review", async () => {
    const answer = await read<{ queue: ReviewItem[] }>("review");
    settled.set(new Map());
    return answer;
  });
  const [view, setView] = useRemembered("review view", "All");
  const [queues, setQueues] = useRemembered("review queues", 0);
  const nextQueue = () => {
    setQueues(queues + 1);
    once.again();
  };
  const [chosen, choose] = useState<Id>();
  const verdicts = useSignal(settled);
  const waiting = new Set(useSignal(decisions).flatMap((it) => (isUnderWay(it) ? [it.id] : [])));
  const queue = once.value?.queue.filter((item) => view === "All" || item.mass_caller);
  const open = queue?.filter(({ id }) => !verdicts.has(id) && !waiting.has(id)) ?? [];
  const shown = open.find(({ id }) => id === chosen) ?? open[0];
  const aside = (
    <span class="actions">
      {queue && `${count(open.length)} of ${count(queue.length)} left`}
      <Tabs names={VIEWS} chosen={view} choose={setView} />
      <button class="plain" onClick={nextQueue}>
        Next queue
      </button>
    </span>
  );
  return (
    <main class="review">
      <Card name="To review" aside={aside}>
        <Pending once={once} />
        {queue?.length === 0 && <Empty>Nobody is waiting for a verdict.</Empty>}
        {!!queue?.length && (
          <Scroll subject={`review ${view} ${queues}`}>
            <table>
              <thead>
                <tr>
                  <th>Subscriber</th>
                  <th class="number">Score</th>
                  <th>Chosen as</th>
                  <th>Contacts</th>
                  <th>Verdict</th>
                </tr>
              </thead>
              <tbody>
                {queue.map((item) => (
                  <tr key={item.id} aria-current={item === shown} onFocusIn={() => choose(item.id)}>
                    <td>
                      <Subscriber id={item.id} />
                    </td>
                    <td class="number">
                      <Score {...item} />
                    </td>
                    <td>{PARTS[item.part]}</td>
                    <td>
                      {count(item.contacts)}, {counted(item.callers, "caller")}
                      {item.mass_caller && <span class="faint"> (a mass caller)</span>}
                    </td>
                    <td>
                      {verdicts.get(item.id) ??
                        (waiting.has(item.id) ? "Saving…" : <Choices item={item} explain={() => choose(item.id)} />)}
                    </td>
                  </tr>
                ))}
              </tbody>
            </table>
          </Scroll>
        )}
      </Card>
      {shown && <Why id={shown.id} />}
    </main>
  );
}

function Choices({ item, explain }: { item: ReviewItem; explain(): void }) {
  const barred = useIsReader() && { disabled: true, title: onlyReads("A verdict") };
  return (
    <span class="actions">
      <button class="plain" {...barred} onClick={() => give(item, "flagged")}>
        Fraud
      </button>
      <button class="plain" {...barred} onClick={() => give(item, "cleared")}>
        Honest
      </button>
      <button class="link" onClick={explain}>
        Why?
      </button>
    </span>
  );
}

function Why({ id }: { id: Id }) {
  const once = useOnce(`why ${id}`, () => read<{ reasons: Reason[] }>(subscriberPath(id, "explanation"), { limit: 1 }));
  return (
    <Card name="Reasons" title={<Written id={id} />}>
      <Pending once={once} />
      <div class="scroll">
        {once.value?.reasons.map(({ text, points }) => (
          <p class="summary">
            <b>{points > 0 ? `+${points}` : points}</b> {text}
          </p>
        ))}
      </div>
    </Card>
  );
}
