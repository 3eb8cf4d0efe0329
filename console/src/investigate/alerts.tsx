// Scores that cross a threshold, or numbers that begin or cease to match a rule, as they do.

import { useEffect, useRef, useState } from "preact/hooks";
import { alerts, Refusal } from "../api";
import { count, counted, moment } from "../format";
import { pause } from "../live";
import { Card, Subscriber, toneOf } from "../parts";
import { useKeptInTab } from "../remembered";
import { linkToQuery } from "../route";
import type { Alert, AlertEvent, Interest } from "../shapes";
import { Signal, useSignal } from "../signal";

const KEPT = 500;
const FEEDS_KEPT = 8;
const RETRY_MS = 1000;
/** An alert that arrives within this of its stream time needs no second time. */
const PROMPT_MS = 5000;

/** `arrived` is by this browser's clock, and `time` is the stream time of the crossing's superstep. */
type Entry = { key: string; arrived: number } & ({ alert: Alert; time: number } | { after: number; through: number });

/** All that one feed has told. */
interface Heard {
  /** The latest, newest first. */
  entries: Entry[];
  total: number;
  /** When it began, and where it is to go on. */
  since?: number;
  place?: string;
}

/** By interest, so that an analyst who returns to one finds its alerts, and is told those in between. */
const feeds = new Map<string, Heard>();

/** A condition that another page has asked the feed to watch. */
export const ruleToWatch = new Signal<string | undefined>(undefined);

function entriesOf(event: AlertEvent & { place: string }): Entry[] {
  const [key, arrived] = [event.place, Date.now()];
  if (event.type === "gap") return [{ key, arrived, after: event.after, through: event.superstep }];
  if (event.type !== "alerts") return [];
  const unscored = (event.unscored ?? []).map((alert) => ({ ...alert, scored: false }));
  const time = 1000 * event.time;
  return [...event.alerts, ...unscored].map((alert) => ({ key: `${key} ${alert.id}`, arrived, time, alert }));
}

/** A broken connection is resumed where it left off. */
function useFeed(interest: Interest) {
  const name = JSON.stringify(interest);
  const [list, setList] = useState<Heard>(feeds.get(name) ?? { entries: [], total: 0 });
  const [isConnected, setConnected] = useState(false);
  const [delay, setDelay] = useState<string>();
  const [refusal, setRefusal] = useState<string>();
  useEffect(() => {
    const stop = new AbortController();
    let heard = list;
    const hear = (event: AlertEvent & { place: string }) => {
      const [news, isFirst] = [entriesOf(event), heard.since === undefined];
      heard = {
        entries: [...news, ...heard.entries].slice(0, KEPT),
        total: heard.total + news.length,
        since: heard.since ?? Date.now(),
        place: event.place,
      };
      feeds.delete(name);
      feeds.set(name, heard);
      if (feeds.size > FEEDS_KEPT) feeds.delete(feeds.keys().next().value!);
      if (isFirst || news.length > 0) setList(heard);
    };
    (async () => {
      for (; !stop.signal.aborted; await pause(RETRY_MS)) {
        try {
          for await (const event of alerts(interest, heard.place ?? null, stop.signal)) {
            if (stop.signal.aborted) return;
            hear(event);
            setConnected(true);
            setDelay(event.type === "delayed" ? event.detail : undefined);
          }
        } catch (error) {
          setConnected(false);
          if (error instanceof Refusal && [400, 422].includes(error.status)) return setRefusal(error.message);
        }
      }
    })();
    return () => stop.abort();
  }, []);
  return { list, isConnected, delay, refusal };
}

export function Alerts() {
  const [threshold, setThreshold] = useKeptInTab("threshold", 300);
  const [isByRule, setByRule] = useKeptInTab("by-rule", false);
  const [rule, setRule] = useKeptInTab("rule", "");
  const asked = useSignal(ruleToWatch);
  useEffect(() => {
    if (asked === undefined) return;
    setByRule(true);
    setRule(asked);
    ruleToWatch.set(undefined);
  }, [asked]);
  const field = useRef<HTMLInputElement>(null);
  const watch = (event: Event) => {
    event.preventDefault();
    // The field drops line breaks, and a stored rule's comment ends at one.
    if (field.current!.value !== rule.replace(/[\r\n]/g, "")) setRule(field.current!.value.trim());
  };
  const [isRefused, setRefused] = useState(false);
  const choose = (input: HTMLInputElement) => {
    setRefused(!input.validity.valid);
    if (input.validity.valid) setThreshold(input.valueAsNumber);
    else input.valueAsNumber = threshold;
  };
  const control = (
    <span class="actions">
      <select aria-label="Alert when" onChange={({ currentTarget }) => setByRule(currentTarget.selectedIndex === 1)}>
        <option>score crosses</option>
        <option selected={isByRule}>rule matches</option>
      </select>
      {!isByRule && (
        <input
          type="number"
          aria-label="Threshold"
          min={1}
          max={1000}
          required
          defaultValue={threshold}
          onChange={({ currentTarget }) => choose(currentTarget)}
        />
      )}
    </span>
  );
  return (
    <Card name="Alerts" aside={control}>
      {isByRule && (
        <form class="strip rule" onSubmit={watch}>
          <input
            key={rule}
            ref={field}
            aria-label="Rule"
            placeholder="score >= 500 AND NOT flagged"
            required
            spellcheck={false}
            defaultValue={rule}
          />
          <button class="plain">Watch</button>
        </form>
      )}
      {!isByRule && isRefused && (
        <p class="notice">A threshold is a whole number from 1 to 1000, so it stays {threshold}.</p>
      )}
      {isByRule && !rule && <p class="remark">A rule is a condition in SQL on a subscriber's results.</p>}
      {isByRule ? (
        rule && <Feed key={rule} interest={{ where: rule }} />
      ) : (
        <Feed key={threshold} interest={{ threshold }} />
      )}
    </Card>
  );
}

/** Its interest never changes, since another one has another key. */
function Feed({ interest }: { interest: Interest }) {
  const { list, isConnected, delay, refusal } = useFeed(interest);
  const since = moment(list.since ?? Date.now());
  const quiet =
    "where" in interest ? (
      <>
        Nobody has begun or ceased to match since {since}.{" "}
        <a class="link" href={linkToQuery(`SELECT * FROM subscribers\nWHERE ${interest.where}\nLIMIT 1000`)}>
          Who matches now?
        </a>
      </>
    ) : (
      `No score has crossed ${interest.threshold} since ${since}.`
    );
  // Rows must not move under the pointer or the keyboard's focus, or a click would open another subscriber.
  const [isPointedAt, setPointedAt] = useState(false);
  const [isFocused, setFocused] = useState(false);
  const shown = useRef(list);
  if (!(isPointedAt || isFocused) || shown.current.total === 0) shown.current = list;
  const { entries, total } = shown.current;
  // The words are below the rows, where they push none aside.
  return (
    <div class="feed" onPointerEnter={() => setPointedAt(true)} onPointerLeave={() => setPointedAt(false)}>
      <div
        class="scroll"
        onFocusIn={({ target }) => setFocused((target as Element).matches(":focus-visible"))}
        onFocusOut={() => setFocused(false)}
      >
        <table>
          <tbody>
            {entries.map((entry) => (
              <Row key={entry.key} entry={entry} />
            ))}
          </tbody>
        </table>
      </div>
      {!isConnected && <p class="notice">{refusal ? `Not watching: ${refusal}` : "Connecting…"}</p>}
      {isConnected && delay && <p class="notice">Alerts may be late: {delay}.</p>}
      {isConnected && !delay && total === 0 && <p class="remark">Watching. {quiet}</p>}
      {list.total > total && (
        <p class="remark">{counted(list.total - total, "newer alert")} will show when you leave this list.</p>
      )}
      {total > entries.length && (
        <p class="remark">
          Only the latest {KEPT} of {count(total)} are kept.
        </p>
      )}
    </div>
  );
}

function Row({ entry }: { entry: Entry }) {
  if (!("alert" in entry)) {
    return (
      <tr>
        <td colSpan={3} class="notice" title={`Supersteps ${count(entry.after + 1)} to ${count(entry.through)}`}>
          Gap: some alerts from before {moment(entry.arrived)} may be missing here.
        </td>
      </tr>
    );
  }
  const { id, score, scored, previous_score, matches, complete } = entry.alert;
  const hasRisen = score > previous_score;
  return (
    <tr>
      <When {...entry} />
      <td>
        <Subscriber id={id} />
      </td>
      <td class="number">
        {matches === false && complete === false ? (
          <b>at a cap, may match</b>
        ) : matches !== undefined ? (
          <b class={`toned ${matches ? "high" : "good"}`}>{matches ? "matches" : "no longer"}</b>
        ) : (
          <>
            <span class="faint">{previous_score} → </span>
            {scored === false ? <b>not scored</b> : <b class={`toned ${hasRisen ? toneOf(score) : "good"}`}>{score}</b>}
          </>
        )}
      </td>
    </tr>
  );
}

/** No superstep has a time of day. With calls arriving, its stream time is one, however late its alerts come. */
function When({ time, arrived }: { time: number; arrived: number }) {
  const isPrompt = Math.abs(arrived - time) <= PROMPT_MS;
  return (
    <td class="faint when" title="The stream time of the crossing, which is that of the latest call that it includes">
      {time > 0 && <div>{isPrompt ? moment(time) : `calls to ${moment(time)}`}</div>}
      {!isPrompt && <div>arrived {moment(arrived)}</div>}
    </td>
  );
}
