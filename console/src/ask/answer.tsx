// A query's rows. A column's name says whether it holds subscribers, rings, scores or times.

import { download } from "../download";
import { count, counted, moment } from "../format";
import { AsOf, Card, Empty, Score, Subscriber, Written } from "../parts";
import { useRemembered } from "../remembered";
import { linkToRing } from "../route";
import { Scroll } from "../scroll";
import type { Cell, Rows } from "../shapes";

const PAGE = 100;
const SUBSCRIBER_COLUMNS = ["id", "src", "dst", "subscriber"];
const TIME_COLUMNS = ["set_at", ...["time", "first_time"].flatMap((name) => [name, `${name}_min`, `${name}_max`])];
const LEFT_ALIGNED = [...SUBSCRIBER_COLUMNS, "community", "set_by", "reason"];

/** The rows as a gateway writes them. */
function csvOf({ columns, rows, complete }: Rows): string {
  const quoted = (text: string) => (/^$|[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text);
  const written = (cell: Cell) => (typeof cell === "boolean" ? Number(cell) : cell === null ? "" : quoted(cell));
  const lines =
    complete === false ? [[...columns, "complete"], ...rows.map((row) => [...row, false])] : [columns, ...rows];
  // Readers of CSV skip an empty line.
  return lines.map((cells) => `${cells.map(written).join() || '""'}\n`).join("");
}

export function Answer({ sql, answer }: { sql: string; answer: Rows }) {
  const { columns, rows, superstep, complete, time_resolution_s: step } = answer;
  const [first, setFirst] = useRemembered(`rows ${superstep} ${sql}`, 0);
  const save = () => download(`query-superstep-${superstep}.csv`, csvOf(answer));
  const alignment = columns.map((name) => (LEFT_ALIGNED.includes(name) ? "" : "number"));
  const aside = (
    <span class="actions">
      <AsOf superstep={superstep} />
      <button class="plain" onClick={save}>
        Save as CSV
      </button>
    </span>
  );
  return (
    <Card name="Answer" title={counted(rows.length, "row")} aside={aside}>
      {complete === false && (
        <p class="remark">
          This answer may not be complete. A caller keeps only 16 handsets, 8 cells and 1,024 calls, each call for an
          hour and only if it came with fields. A duration stops at 65,535 s, and a walk at max_degree.
        </p>
      )}
      {step !== undefined && step > 1 && (
        <p class="remark">The times of edges and links are rounded down, by up to {count(step)} s.</p>
      )}
      <Scroll subject={`rows ${superstep} ${first} ${sql}`} class="answer">
        <table>
          <thead>
            <tr>
              {columns.map((name, at) => (
                <th class={alignment[at]}>{name}</th>
              ))}
              <th />
            </tr>
          </thead>
          <tbody>
            {rows.slice(first, first + PAGE).map((row) => (
              <tr>
                {row.map((cell, at) => (
                  <td class={alignment[at]}>
                    <Value column={columns[at]!} cell={cell} />
                  </td>
                ))}
                <td />
              </tr>
            ))}
          </tbody>
        </table>
        {rows.length === 0 && <Empty>Nothing matches.</Empty>}
      </Scroll>
      {rows.length > PAGE && (
        <footer>
          <button class="plain" disabled={first === 0} onClick={() => setFirst(first - PAGE)}>
            Previous
          </button>
          <button class="plain" disabled={first + PAGE >= rows.length} onClick={() => setFirst(first + PAGE)}>
            Next
          </button>
          <span class="faint">
            Rows {count(first + 1)} to {count(Math.min(rows.length, first + PAGE))}
          </span>
        </footer>
      )}
    </Card>
  );
}

function Value({ column, cell }: { column: string; cell: Cell }) {
  if (cell === true) return <b>yes</b>;
  if (typeof cell !== "string") return <span class="faint">{cell === null ? "null" : "no"}</span>;
  if (!/^\d+$/.test(cell)) return <bdi>{cell}</bdi>;
  if (SUBSCRIBER_COLUMNS.includes(column)) return <Subscriber id={cell} />;
  if (column === "community")
    return (
      <a class="id" href={linkToRing(cell)}>
        <Written id={cell} />
      </a>
    );
  if (column === "score" && Number(cell) <= 1000) return <Score score={Number(cell)} />;
  if (TIME_COLUMNS.includes(column) && cell.length === 10)
    return <span title={cell}>{moment(1000 * Number(cell))}</span>;
  return <>{cell}</>;
}
