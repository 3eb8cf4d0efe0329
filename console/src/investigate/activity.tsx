// A number's handsets and cells, and its calls of the last hour. Only calls that come with fields give these.

import { query, read } from "../api";
import { clock, count, counted, dayAndMinute, days, minutesAndSeconds, moment } from "../format";
import { useOnce } from "../live";
import { Empty, Pending, Subscriber } from "../parts";
import { linkToQuery } from "../route";
import { Scroll } from "../scroll";
import type { Cell, Id, Status } from "../shapes";
import { useStep } from "../window";

/** The most that the cluster keeps of each caller. */
const KEPT = { handsets: 16, cells: 8, calls: 1024 };
/** No IMEI or cell's number has more digits, and all but one hash in two thousand do. */
const NUMBER_DIGITS_MAX = 16;

/** Opens the query for everyone else who has used a handset or a cell. */
const linkToUsers = (id: Id, kind: Cell, value: Cell) =>
  linkToQuery(
    `SELECT subscriber, time FROM links\nWHERE kind = '${kind}' AND value = ${value} AND subscriber <> ${id}\nORDER BY time_min DESC LIMIT 1000`,
  );

/** This scans every subscriber's handsets, so the number's own are shown without waiting for it. */
async function countOthers(id: Id, handsets: string) {
  if (!handsets) return { counts: new Map<Cell | undefined, number>(), isComplete: true };
  const condition = `kind = 'imei' AND value IN (${handsets}) AND subscriber <> ${id}`;
  const { rows, complete } = await query(`SELECT value, count(*) FROM links WHERE ${condition} GROUP BY value`);
  return { counts: new Map(rows.map(([handset, users]) => [handset, Number(users)])), isComplete: complete !== false };
}

export function Handsets({ id }: { id: Id }) {
  const own = useOnce(id, () =>
    query(`SELECT kind, value, time FROM links WHERE subscriber = ${id} ORDER BY time_min DESC`),
  );
  const [handsets, cells] = ["imei", "cell"].map((wanted) => own.value?.rows.filter(([kind]) => kind === wanted) ?? []);
  const step = useStep();
  const values = handsets!.map(([, value]) => value).join();
  const others = useOnce(values, () => countOthers(id, values));
  const users = ([kind, value]: Cell[]) => {
    const number = kind === "imei" && others.value ? (others.value.counts.get(value) ?? 0) : undefined;
    if (number === 0) return <span class="faint">{others.value?.isComplete ? "nobody" : "none known"}</span>;
    return (
      <a class="link" href={linkToUsers(id, kind!, value!)}>
        {number ? counted(number, "other") : "find"}
      </a>
    );
  };
  const section = (name: string, rows: Cell[][]) =>
    rows.length > 0 && (
      <tbody>
        <tr>
          <th>{name}</th>
          <th>Last used</th>
          <th class="number">Also by</th>
        </tr>
        {rows.map((row) => (
          <tr>
            <td>
              <LinkValue value={String(row[1])} />
            </td>
            <td
              class="faint"
              title={`Between ${dayAndMinute(Number(row[2]))} and ${dayAndMinute(Number(row[2]) + step)}`}
            >
              {days(Number(row[2]), step)}
            </td>
            <td class="number">{users(row)}</td>
          </tr>
        ))}
      </tbody>
    );
  return (
    <Scroll subject={`links ${id}`} class="contained">
      <Pending once={others.error ? others : own} />
      {own.value?.rows.length === 0 && <Empty>None of this number's calls has named a handset or a cell.</Empty>}
      <table>
        {section("Handset", handsets!)}
        {section("Cell", cells!)}
      </table>
      {handsets!.length >= KEPT.handsets && <p class="remark">Only its latest {KEPT.handsets} handsets are kept.</p>}
      {others.value?.isComplete === false && (
        <p class="remark">More numbers may have used these handsets, since some have had more than are kept.</p>
      )}
      {cells!.length >= KEPT.cells && <p class="remark">Only its latest {KEPT.cells} cells are kept.</p>}
      {!!own.value?.rows.length && <p class="remark">Numbers are shown without leading zeros.</p>}
    </Scroll>
  );
}

function LinkValue({ value }: { value: string }) {
  if (value.length <= NUMBER_DIGITS_MAX) return <>{value}</>;
  return (
    <span title={`Only a name's hash is kept, which is ${value}. In a query, key('NAME') gives it`}>
      hash {value.slice(0, 8)}…
    </span>
  );
}

/** A record without a duration is kept with 0, so an answered call of 0 seconds has no known length. */
function Length({ seconds }: { seconds: number }) {
  if (seconds > 0) return <>{minutesAndSeconds(seconds)}</>;
  return (
    <span class="faint" title="Its record had no duration, or one of less than a second">
      –
    </span>
  );
}

export function RecentCalls({ id }: { id: Id }) {
  const sql = `SELECT time, dst, kind, duration, answered FROM calls WHERE src = ${id} ORDER BY time DESC`;
  const once = useOnce(id, async () => {
    const [{ rows }, { stream_time }] = await Promise.all([query(sql), read<Status>("status")]);
    return { rows, until: dayAndMinute(stream_time) };
  });
  if (!once.value)
    return (
      <div class="scroll contained">
        <Pending once={once} />
      </div>
    );
  const { rows, until } = once.value;
  return (
    <>
      <Scroll subject={`calls ${id}`} class="contained">
        {rows.length === 0 ? (
          <Empty>It has made no call in that hour whose record has a duration or another field.</Empty>
        ) : (
          <table>
            <thead>
              <tr>
                <th>Time</th>
                <th>To</th>
                <th class="number">Length</th>
              </tr>
            </thead>
            <tbody>
              {rows.map(([time, dst, kind, duration, answered]) => (
                <tr>
                  <td class="faint" title={moment(1000 * Number(time))}>
                    {clock(1000 * Number(time))}
                  </td>
                  <td>
                    <Subscriber id={dst as Id} />
                  </td>
                  <td class="number">
                    {kind === "sms" ? "text" : answered ? <Length seconds={Number(duration)} /> : "unanswered"}
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
      </Scroll>
      <p class="remark">
        {counted(rows.length, "record")} in the hour up to {until}, which is the cluster's stream time.{" "}
        {rows.length >= KEPT.calls && `Only its latest ${count(KEPT.calls)} are kept. `}
        <button class="link" onClick={once.again}>
          Refresh
        </button>
      </p>
    </>
  );
}
