// Scores that cross a threshold, as they do.

import { useEffect, useState } from "preact/hooks";
import { alerts } from "../api";
import { clock, count } from "../format";
import { pause } from "../live";
import { Card, Empty, Subscriber, toneOf } from "../parts";
import type { Alert, AlertEvent } from "../shapes";

const KEPT = 100;
const RETRY_MS = 1000;

type Entry = { key: string; time: number } & ({ alert: Alert } | { after: number; through: number });

function entriesOf(event: AlertEvent & { place: string }): Entry[] {
  const [key, time] = [event.place, Date.now()];
  if (event.type === "gap") return [{ key, time, after: event.after, through: event.superstep }];
  return event.type === "alerts" ? event.alerts.map((alert) => ({ key: `${key} ${alert.id}`, time, alert })) : [];
}

/** The latest entries, newest first. A broken connection is resumed where it left off. */
function useFeed(threshold: number) {
  const [entries, setEntries] = useState<Entry[]>([]);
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
            setEntries((older) => [...entriesOf(event), ...older].slice(0, KEPT));
          }
        } catch {
          setConnected(false);
        }
      }
    })();
    return () => stop.abort();
  }, [threshold]);
  return { entries, isConnected, delay };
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
  const { entries, isConnected, delay } = useFeed(threshold);
  return (
    <div class="scroll">
      {!isConnected && <Empty>Connecting…</Empty>}
      {isConnected && delay && <p class="notice">Alerts may be late: {delay}.</p>}
      {isConnected && !delay && entries.length === 0 && <Empty>Watching. No score has crossed {threshold} yet.</Empty>}
      <table>
        <tbody>
          {entries.map((entry) => (
            <Row key={entry.key} entry={entry} />
          ))}
        </tbody>
      </table>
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
  const { id, score, previous_score } = entry.alert;
  const hasRisen = score > previous_score;
  return (
    <tr>
      <td class="faint">{clock(entry.time)}</td>
      <td>
        <Subscriber id={id} flagged={false} />
      </td>
      <td class="number">
        <span class="faint">{previous_score} → </span>
        <b class={`toned ${hasRisen ? toneOf(score) : "good"}`}>{score}</b>
      </td>
    </tr>
  );
}
