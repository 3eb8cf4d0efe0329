// One subscriber: the score, why it is what it is, who they talk to, and the flag.

import { useState } from "preact/hooks";
import { read, Refusal } from "../api";
import { count, signed } from "../format";
import { useLive } from "../live";
import { Bar, Card, Empty, Score, Subscriber, Tabs, toneOf, Trouble, Written } from "../parts";
import type { Contacts, Explanation, FraudExplanation, Id } from "../shapes";
import { Marks } from "./marks";

const CONTRIBUTORS = 25;
const CONTACTS_NAMED = 3;
const PAGE = 50;

const isOfFraud = (explanation: Explanation): explanation is FraudExplanation => "contributors" in explanation;

export function SubscriberView({ id }: { id: Id }) {
  const live = useLive(id, () => read<Explanation>(`subscribers/${id}/explanation`, { limit: CONTRIBUTORS }));
  const [tab, setTab] = useState<"Contributors" | "Contacts">("Contributors");
  const parts = live.value;
  // Known fraud can be flagged before its first call.
  const isUnknown = live.error instanceof Refusal && live.error.status === 404;
  return (
    <div class="column subscriber-view">
      <Card name="Subscriber" title={<Written id={id} />} aside={parts?.flagged && <span class="badge">flagged</span>}>
        <Trouble live={live} />
        {parts && (isOfFraud(parts) ? <Parts {...parts} /> : <Reasons {...parts} />)}
        {(parts || isUnknown) && <Marks id={id} flagged={parts?.flagged ?? false} cleared={parts?.cleared} />}
      </Card>
      {parts && !isOfFraud(parts) && (
        <Card name="Contacts" aside={`${count(parts.degree)} in all`}>
          <ContactPages id={id} />
        </Card>
      )}
      {parts && isOfFraud(parts) && (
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

function Reasons({ score, reasons }: Explanation) {
  return (
    <div class="parts">
      <p class="headline">
        <b class={`toned ${toneOf(score)}`} aria-label="Score">
          {score}
        </b>{" "}
        of 1000
      </p>
      <ul class="reasons" aria-label="Reasons">
        {reasons.map(({ text, points, contacts }) => (
          <li key={text}>
            <b class="number">{signed(points)}</b>
            <span>
              {text}
              {contacts.length > 0 && <br />}
              {contacts.slice(0, CONTACTS_NAMED).map((contact) => (
                <Subscriber key={contact} id={contact} flagged={false} />
              ))}
            </span>
          </li>
        ))}
      </ul>
    </div>
  );
}

function Parts({ score, risk, ring_share, ring, flagged, exposure, inside, total }: FraudExplanation) {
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

function Contributors({ contributors }: FraudExplanation) {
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
