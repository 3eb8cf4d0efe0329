// One subscriber: the score, why it is what it is, who they talk to, and the flag.

import { useState } from "preact/hooks";
import { mark, read, Refusal } from "../api";
import { count, duration } from "../format";
import { useLive } from "../live";
import { Bar, Card, Empty, Score, Subscriber, Tabs, toneOf, Trouble } from "../parts";
import type { Contacts, Explanation, Id } from "../shapes";

const CONTRIBUTORS = 25;
const PAGE = 50;

export function SubscriberView({ id }: { id: Id }) {
  const live = useLive(id, () => read<Explanation>(`subscribers/${id}/explanation`, { limit: CONTRIBUTORS }));
  const [tab, setTab] = useState<"Contributors" | "Contacts">("Contributors");
  const parts = live.value;
  // Known fraud can be flagged before its first call.
  const isUnknown = live.error instanceof Refusal && live.error.status === 404;
  return (
    <div class="column subscriber-view">
      <Card
        name="Subscriber"
        title={<span class="id">{id}</span>}
        aside={parts?.flagged && <span class="badge">flagged</span>}
      >
        <Trouble live={live} />
        {parts && <Parts {...parts} />}
        {(parts || isUnknown) && <Flag id={id} flagged={parts?.flagged ?? false} />}
      </Card>
      {parts && (
        <Card
          name="Contacts"
          title={<Tabs names={["Contributors", "Contacts"]} chosen={tab} choose={setTab} />}
          aside={`${count(parts.live_ties)} of ${count(parts.degree)} contacts count`}
        >
          {tab === "Contributors" ? <Contributors {...parts} /> : <ContactPages id={id} />}
        </Card>
      )}
    </div>
  );
}

function Parts({ score, risk, ring_share, ring, flagged, exposure, inside, total }: Explanation) {
  const whyRisk = flagged
    ? "A flag is believed."
    : `Nearness to flagged subscribers: exposure ${count(exposure)} ÷ ${Math.max(total, 32)}, rounded down, × 4.`;
  const whyShare = ring
    ? `The ring's ${ring.score} × ${inside}/${total}, the part of this subscriber's contacts that stay in it.`
    : "Their community is not on the ring list.";
  return (
    <div class="parts">
      <p class="headline">
        <b class={`toned ${toneOf(score)}`} aria-label="Score">
          {score}
        </b>{" "}
        of 1000{risk + ring_share > score && ", capped"}
      </p>
      <span class="bar stacked">
        <span class="risk" style={{ width: `${risk / 10}%` }} />
        <span class="accent" style={{ width: `${(score - risk) / 10}%` }} />
      </span>
      <dl>
        <dt class="key risk">Risk</dt>
        <dd class="number" aria-label="Risk">
          {risk}
        </dd>
        <dd class="faint">{whyRisk}</dd>
        <dt class="key accent">Share of ring</dt>
        <dd class="number" aria-label="Share of ring">
          {ring_share}
        </dd>
        <dd class="faint">{whyShare}</dd>
      </dl>
    </div>
  );
}

function Flag({ id, flagged }: { id: Id; flagged: boolean }) {
  const [outcome, setOutcome] = useState("");
  const [isBusy, setBusy] = useState(false);
  // Results need not say who is cleared, so only a clearance that was made here can be offered for removal.
  const [clearedId, setClearedId] = useState<Id>();
  const isCleared = clearedId === id && !flagged;
  const act = async (op: Parameters<typeof mark>[0]) => {
    const began = performance.now();
    setBusy(true);
    try {
      await mark(op, id);
      setClearedId(op === "clear" ? id : undefined);
      const shown = await read("status").catch(() => null);
      const delay = duration(performance.now() - began);
      setOutcome(shown ? `In every score ${delay} later.` : "Saved. Scores will follow.");
    } catch (error) {
      setOutcome(`Not confirmed: ${(error as Error).message}`);
    }
    setBusy(false);
  };
  return (
    <footer>
      <button
        class={flagged ? "plain" : "primary danger"}
        disabled={isBusy}
        onClick={() => act(flagged ? "unflag" : "flag")}
      >
        {flagged ? "Remove flag" : "Flag as fraud"}
      </button>
      <button class="plain" disabled={isBusy} onClick={() => act(isCleared ? "unflag" : "clear")}>
        {isCleared ? "Remove clearance" : "Clear as honest"}
      </button>
      <span class="faint" role="status">
        {outcome}
      </span>
    </footer>
  );
}

function Contributors({ contributors }: Explanation) {
  const helpful = contributors.filter(({ points }) => points > 0);
  if (!helpful[0]) return <Empty>No contact adds to this score.</Empty>;
  const most = helpful[0].points;
  return (
    <div class="scroll">
      <table>
        <thead>
          <tr>
            <th>Contact</th>
            <th class="number">Calls</th>
            <th class="number">Points added</th>
          </tr>
        </thead>
        <tbody>
          {helpful.map((contact) => (
            <tr key={contact.id}>
              <td>
                <Subscriber {...contact} />
              </td>
              <td class="number">{count(contact.calls_made + contact.calls_received)}</td>
              <td class="number">
                <span class="score">
                  <Bar share={contact.points / most} />
                  <b>{contact.points.toFixed(1)}</b>
                </span>
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

function ContactPages({ id }: { id: Id }) {
  const [starts, setStarts] = useState<Id[]>(["0"]);
  const from = starts.at(-1)!;
  const live = useLive(from, () => read<Contacts>(`subscribers/${id}/contacts`, { from, limit: PAGE }));
  const next = live.value?.next;
  return (
    <>
      <div class="scroll">
        <Trouble live={live} />
        {live.value && (
          <table>
            <thead>
              <tr>
                <th>Contact</th>
                <th class="number">Out / in</th>
                <th class="number">Score</th>
              </tr>
            </thead>
            <tbody>
              {live.value.contacts.map((contact) => (
                <tr key={contact.id}>
                  <td>
                    <Subscriber {...contact} />
                  </td>
                  <td class="number">
                    {count(contact.calls_made)} / {count(contact.calls_received)}
                  </td>
                  <td class="number">
                    <Score score={contact.score} />
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
      </div>
      {(next || starts.length > 1) && (
        <footer>
          <button class="plain" disabled={starts.length === 1} onClick={() => setStarts(starts.slice(0, -1))}>
            Previous
          </button>
          <button class="plain" disabled={!next} onClick={() => setStarts([...starts, next!])}>
            Next
          </button>
          <span class="faint">Page {starts.length}</span>
        </footer>
      )}
    </>
  );
}
