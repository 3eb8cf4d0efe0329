// Scores that cross a threshold, as they do.

import { useEffect, useRef, useState } from "preact/hooks";
import { alerts } from "../api";
import { clock, count, counted } from "../format";
import { pause } from "../live";
import { Card, Subscriber, toneOf } from "../parts";
import type { Alert, AlertEvent } from "../shapes";

const KEPT = 500;
const RETRY_MS = 1000;

type Entry = { key: string; time: number } & ({ alert: Alert } | { after: number; through: number });

function entriesOf(event: AlertEvent & { place: string }): Entry[] {
  const [key, time] = [event.place, Date.now()];
  if (event.type === "gap") return [{ key, time, after: event.after, through: event.superstep }];
  if (event.type !== "alerts") return [];
  const unscored = (event.unscored ?? []).map((alert) => ({ ...alert, scored: false }));
  return [...event.alerts, ...unscored].map((alert) => ({ key: `${key} ${alert.id}`, time, alert }));
}

/** The latest entries, newest first. A broken connection is resumed where it left off. */
function useFeed(threshold: number) {
  const [list, setList] = useState({ entries: [] as Entry[], total: 0 });
  const [isConnected, setConnected] = useState(false);
  const [delay, setDelay] = useState<string>();
  useEffect(() => {
    const stop = new AbortController();
    (async () => {
      for (let after: string | null = null; !stop.signal.aborted; await pause(RETRY_MS)) {
        try {
          for await (const event of alerts(threshold, after, stop.signal)) {
            after = event.place;
            setConnected(true);
            setDelay(event.type === "delayed" ? event.detail : undefined);
            const news = entriesOf(event);
            if (news.length === 0) continue;
            setList(({ entries, total }) => ({
              entries: [...news, ...entries].slice(0, KEPT),
              total: total + news.length,
            }));
          }
        } catch {
          setConnected(false);
        }
      }
    })();
    return () => stop.abort();
  }, [threshold]);
  return { list, isConnected, delay };
}

export function Alerts() {
  const [threshold, setThreshold] = useState(300);
  const control = (
    <label>
      score crosses{" "}
      <input
        type="number"
        min={1}
        max={1000}
        required
        defaultValue={threshold}
        onChange={({ currentTarget: input }) => input.reportValidity() && setThreshold(input.valueAsNumber)}
      />
    </label>
  );
  return (
    <Card name="Alerts" aside={control}>
      <Feed key={threshold} threshold={threshold} />
    </Card>
  );
}

function Feed({ threshold }: { threshold: number }) {
  const { list, isConnected, delay } = useFeed(threshold);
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
      {!isConnected && <p class="notice">Connecting…</p>}
      {isConnected && delay && <p class="notice">Alerts may be late: {delay}.</p>}
      {isConnected && !delay && total === 0 && <p class="remark">Watching. No score has crossed {threshold} yet.</p>}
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
        <td colSpan={3} class="notice">
          Gap: alerts of supersteps {count(entry.after + 1)} to {count(entry.through)} are not known.
        </td>
      </tr>
    );
  }
  const { id, score, scored, previous_score } = entry.alert;
  const hasRisen = score > previous_score;
  return (
    <tr>
      <td class="faint">{clock(entry.time)}</td>
      <td>
        <Subscriber id={id} />
      </td>
      <td class="number">
        <span class="faint">{previous_score} → </span>
        {scored === false ? <b>not scored</b> : <b class={`toned ${hasRisen ? toneOf(score) : "good"}`}>{score}</b>}
      </td>
    </tr>
  );
}
