// One subscriber: the score, why it is what it is, who they talk to, and the flag.

import { useEffect } from "preact/hooks";
import { isMissing, read, subscriberPath } from "../api";
import { lastViewed } from "../ask/examples";
import { count, counted, signed } from "../format";
import { useLive } from "../live";
import { Bar, Card, Empty, MarkBadge, Score, Subscriber, Tabs, toneOf, Trouble, Written } from "../parts";
import { useWriter } from "../region";
import { useRemembered } from "../remembered";
import { linkToPath } from "../route";
import { Scroll } from "../scroll";
import type { Contacts, Explanation, FraudExplanation, Id } from "../shapes";
import { useTitle } from "../title";
import { Handsets, RecentCalls } from "./activity";
import { stateOf } from "./decisions";
import { MarkNote } from "./mark-note";
import { Marks } from "./marks";
import { Past } from "./past";

const CONTRIBUTORS = 25;
const CONTACTS_NAMED = 3;
const PAGE = 50;

const isOfFraud = (explanation: Explanation): explanation is FraudExplanation => "contributors" in explanation;

export function SubscriberView({ id, isHidden }: { id: Id; isHidden: boolean }) {
  const live = useLive(id, () => read<Explanation>(subscriberPath(id, "explanation"), { limit: CONTRIBUTORS }));
  const parts = live.value;
  // A number can be marked before its first call.
  const marked = parts ?? (isMissing(live.error) ? live.error.problem : undefined);
  const write = useWriter();
  useTitle(isHidden ? undefined : write(id));
  useEffect(() => lastViewed.set(id), [id]);
  const state = marked && stateOf(marked);
  const aside = (
    <span class="actions">
      <MarkBadge {...marked} />
      {parts && (
        <a class="link" href={linkToPath(id)}>
          Path to…
        </a>
      )}
    </span>
  );
  return (
    <div class="column subscriber-view">
      <Card name="Subscriber" title={<Written id={id} />} aside={aside}>
        {state && state !== "unmarked" && <MarkNote id={id} state={state} />}
        <Trouble live={live} />
        {parts && (isOfFraud(parts) ? <Parts {...parts} /> : <Reasons {...parts} />)}
        {state && <Marks id={id} state={state} grounds={parts} isHidden={isHidden} />}
      </Card>
      {parts && <Details parts={parts} />}
      {marked && !parts && (
        <Card name="Past">
          <Past id={id} />
        </Card>
      )}
    </div>
  );
}

function Details({ parts }: { parts: Explanation }) {
  const { id, degree } = parts;
  const names = [...(isOfFraud(parts) ? ["Contributors"] : []), "Contacts", "Handsets", "Calls", "Past"];
  const [tab, setTab] = useRemembered(`tab ${id}`, names[0]!);
  return (
    <Card name="Contacts" title={<Tabs names={names} chosen={tab} choose={setTab} />}>
      {tab === "Contributors" && isOfFraud(parts) && (
        <>
          <Contributors {...parts} />
          <p class="remark">
            {count(parts.live_ties)} of {count(degree)} contacts count
          </p>
        </>
      )}
      {tab === "Contacts" && <ContactPages id={id} degree={degree} />}
      {tab === "Handsets" && <Handsets id={id} />}
      {tab === "Calls" && <RecentCalls id={id} />}
      {tab === "Past" && <Past id={id} />}
    </Card>
  );
}

function Headline({ score, scored, isCapped }: Explanation & { isCapped?: boolean }) {
  if (scored === false) {
    return (
      <p class="headline">
        <b aria-label="Score">Not scored</b>
      </p>
    );
  }
  return (
    <p class="headline">
      <b class={`toned ${toneOf(score)}`} aria-label="Score">
        {score}
      </b>{" "}
      of 1000{isCapped && ", capped"}
    </p>
  );
}

function Reasons(explanation: Explanation) {
  const { reasons } = explanation;
  return (
    <div class="parts">
      <Headline {...explanation} />
      <ul class="reasons" aria-label="Reasons">
        {reasons.map(({ text, points, contacts }) => (
          <li key={text}>
            <b class="number">{signed(points)}</b>
            <span>
              {text}
              {contacts.length > 0 && <br />}
              {contacts.slice(0, CONTACTS_NAMED).map((contact) => (
                <Subscriber key={contact} id={contact} />
              ))}
              {contacts.length > CONTACTS_NAMED && <span class="faint">and others</span>}
            </span>
          </li>
        ))}
      </ul>
    </div>
  );
}

function Parts(explanation: FraudExplanation) {
  const { score, risk, ring_share, ring, flagged, exposure, inside, total } = explanation;
  const whyRisk = flagged
    ? "A flag is believed."
    : `Nearness to flagged subscribers: exposure ${count(exposure)} ÷ ${Math.max(total, 32)}, rounded down, × 4.`;
  const whyShare = ring
    ? `The ring's ${ring.score} × ${inside}/${total}, the part of this subscriber's contacts that stay in it.`
    : "Their community is not on the ring list.";
  return (
    <div class="parts">
      <Headline {...explanation} isCapped={risk + ring_share > score} />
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

function Contributors({ id, contributors, score }: FraudExplanation) {
  const helpful = contributors.filter(({ points }) => points > 0);
  if (!helpful[0]) return <Empty>No contact adds to this score.</Empty>;
  const most = helpful[0].points;
  const rest = helpful.reduce((left, { points }) => left - Number(points.toFixed(1)), score);
  return (
    <Scroll subject={`contributors ${id}`}>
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
        {Math.abs(rest) >= 0.05 && (
          <tfoot>
            <tr>
              <td colSpan={2} class="faint wide">
                Its own flag, contacts not listed, rounding and the cap
              </td>
              <td class="number">
                <b>{rest.toFixed(1)}</b>
              </td>
            </tr>
          </tfoot>
        )}
      </table>
    </Scroll>
  );
}

function ContactPages({ id, degree }: { id: Id; degree: number }) {
  const [starts, setStarts] = useRemembered<Id[]>(`pages ${id}`, ["0"]);
  const from = starts.at(-1)!;
  const live = useLive(from, () => read<Contacts>(subscriberPath(id, "contacts"), { from, limit: PAGE }));
  const next = live.value?.next;
  return (
    <>
      <Scroll subject={`contacts ${id} ${from}`}>
        <Trouble live={live} />
        {live.value && (
          <table>
            <thead>
              <tr>
                <th>{counted(degree, "contact")}</th>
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
                    <Score {...contact} />
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
      </Scroll>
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
