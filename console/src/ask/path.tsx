// How two numbers are linked: the shortest chain of calls between them, drawn.

import { useState } from "preact/hooks";
import { findNumber, query, Refusal, withPin } from "../api";
import { count, counted } from "../format";
import { useOnce } from "../live";
import { Card, Empty, MarkBadge, Pending, SCORE_HIGH, SCORE_RAISED, toneOf, Written } from "../parts";
import { useWriter } from "../region";
import { go, linkTo, linkToPath } from "../route";
import type { Id, Profile } from "../shapes";
import { useTitle } from "../title";

const HOPS_MAX = 6;
const CONTACTS_MAX = 1024;

type Stop = Pick<Profile, "id" | "score" | "flagged" | "cleared">;

interface Path {
  superstep: number;
  stops: Stop[];
  /** By caller and callee, with a space between. */
  calls: Map<string, number>;
  /** The ends that the graph lacks. */
  unknown: Id[];
  /** Whether numbers with over `CONTACTS_MAX` contacts were left out of the search. */
  avoidsBusy: boolean;
}

function findPath(from: Id, to: Id): Promise<Path> {
  return withPin(async (pin) => {
    const walk = (contacts: number) =>
      query(
        `SELECT * FROM path(${from}, ${to}, max_hops => ${HOPS_MAX}, max_degree => ${contacts}) ORDER BY hops`,
        pin,
      );
    // A call centre links everyone, so a path through a busy number is the last resort, and may be too large to find.
    const quiet = await walk(CONTACTS_MAX);
    const orQuiet = (error: unknown) =>
      error instanceof Refusal && error.status === 422 ? quiet : Promise.reject(error);
    const found = quiet.rows.length > 0 ? quiet : await walk(2 ** 32).catch(orQuiet);
    const { superstep, columns, rows } = found;
    const avoidsBusy = found === quiet;
    const stops = rows.map((row) => {
      const { id, score, flagged, cleared } = Object.fromEntries(columns.map((name, at) => [name, row[at]]));
      return { id: id as Id, score: Number(score), flagged: flagged === true, cleared: cleared === true };
    });
    if (stops.length === 0) {
      const known = (await query(`SELECT id FROM subscribers WHERE id IN (${from}, ${to})`, pin)).rows.flat();
      return {
        superstep,
        stops,
        avoidsBusy,
        calls: new Map(),
        unknown: [from, to].filter((id) => !known.includes(id)),
      };
    }
    const ids = stops.map(({ id }) => id).join();
    const edges = await query(`SELECT src, dst, weight FROM edges WHERE src IN (${ids}) AND dst IN (${ids})`, pin);
    const calls = new Map(edges.rows.map(([src, dst, weight]) => [`${src} ${dst}`, Number(weight)]));
    return { superstep, stops, avoidsBusy, calls, unknown: [] };
  });
}

export function PathPage({ from, to }: { from?: Id; to?: Id }) {
  useTitle("Path");
  const write = useWriter();
  const once = useOnce(`${from} ${to}`, async () => (from && to ? findPath(from, to) : null));
  const [typed, setTyped] = useState<{ From?: string; To?: string }>({});
  const [trouble, setTrouble] = useState("");
  const texts = { From: from ? write(from) : "", To: to ? write(to) : "", ...typed };
  const submit = async (event: Event) => {
    event.preventDefault();
    setTrouble("");
    try {
      const find = (end: "From" | "To") =>
        findNumber(texts[end]).catch((error) => Promise.reject(new Error(`${end}: ${error.message}`)));
      const link = linkToPath(await find("From"), await find("To"));
      if (link === location.hash) once.again();
      else go(link);
    } catch (error) {
      setTrouble((error as Error).message);
    }
  };
  const path = trouble ? undefined : once.value;
  return (
    <main class="column">
      <form class="card ends" onSubmit={submit}>
        {(["From", "To"] as const).map((end) => (
          <label>
            {end}
            <input
              required
              value={texts[end]}
              onInput={({ currentTarget }) => setTyped({ ...typed, [end]: currentTarget.value })}
            />
          </label>
        ))}
        <button class="primary">Find the path</button>
        {trouble && (
          <p class="notice sentence" role="alert">
            {trouble}
          </p>
        )}
      </form>
      <Card
        name="Path"
        title={path?.stops.length ? `Linked in ${counted(path.stops.length - 1, "hop")}` : "Path"}
        aside={path && `as of superstep ${count(path.superstep)}`}
      >
        {to && !trouble ? (
          <Pending once={once} />
        ) : (
          <Empty>Give two numbers, to see the shortest chain of calls between them.</Empty>
        )}
        {path &&
          (path.stops.length > 0 ? (
            <Chain {...path} />
          ) : (
            <Empty>
              {path.unknown.length > 0
                ? `The graph has no calls of ${path.unknown.map(write).join(" or ")}.`
                : path.avoidsBusy
                  ? `No link within ${HOPS_MAX} hops was found, but there may be one through a busy number.`
                  : `These numbers are not linked within ${HOPS_MAX} hops.`}
            </Empty>
          ))}
        <footer class="legend">
          <span class="key flagged">flagged</span>
          <span class="key high">score {SCORE_HIGH}+</span>
          <span class="key raised">{SCORE_RAISED}+</span>
          <span class="key low">lower</span>
          <span class="faint">
            {!!path?.stops.length &&
              `Other paths may be as short. ${path.avoidsBusy ? "This avoids any" : "Each passes through a"} number with over ${count(CONTACTS_MAX)} contacts.`}
          </span>
        </footer>
      </Card>
    </main>
  );
}

function Chain({ stops, calls }: Path) {
  const write = useWriter();
  const arrow = (way: string, src: Id, dst: Id) => {
    const made = calls.get(`${src} ${dst}`);
    return (
      made && (
        <span class={`arrow ${way}`} title={`${write(src)} called ${write(dst)}`}>
          {counted(made, "call")}
        </span>
      )
    );
  };
  return (
    <ol class="chain">
      {stops.map((stop, at) => {
        const next = stops[at + 1];
        return (
          <li>
            <a class="id" href={linkTo(stop.id)}>
              <span class={`disc ${stop.flagged ? "flagged" : toneOf(stop.score)}`}>{stop.score}</span>
              <Written id={stop.id} />
            </a>
            <MarkBadge {...stop} />
            {next && (
              <div class="arrows">
                {arrow("forth", stop.id, next.id)}
                {arrow("back", next.id, stop.id)}
              </div>
            )}
          </li>
        );
      })}
    </ol>
  );
}
