// How two numbers are linked: the shortest chain of calls between them, drawn.

import { useState } from "preact/hooks";
import { findNumber, query, Refusal, withPin } from "../api";
import { count, counted } from "../format";
import { useOnce } from "../live";
import { AsOf, Card, Empty, MarkBadge, Pending, SCORE_HIGH, SCORE_RAISED, toneOf, Written } from "../parts";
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
  /** Whether it passes through a number with over `CONTACTS_MAX` contacts, since no other path is as short. */
  needsBusy: boolean;
  /** False if the search through such numbers was too large, so that a shorter path may have been missed. */
  isShortest: boolean;
}

function findPath(from: Id, to: Id): Promise<Path> {
  return withPin(async (pin) => {
    const walk = (hops: number, contacts: number) =>
      query(`SELECT * FROM path(${from}, ${to}, max_hops => ${hops}, max_degree => ${contacts}) ORDER BY hops`, pin);
    // A call centre links everyone, so a path through a busy number is shown only if it is shorter than any other.
    const quiet = await walk(HOPS_MAX, CONTACTS_MAX);
    const hopsToBeat = quiet.rows.length > 0 ? quiet.rows.length - 1 : HOPS_MAX + 1;
    const unlessTooLarge = (error: unknown) =>
      error instanceof Refusal && error.status === 422 ? null : Promise.reject(error);
    const busy = hopsToBeat > 2 ? await walk(hopsToBeat - 1, 2 ** 32).catch(unlessTooLarge) : undefined;
    const found = busy?.rows.length ? busy : quiet;
    const { superstep, columns, rows } = found;
    const search = { needsBusy: found !== quiet, isShortest: busy !== null };
    const stops = rows.map((row) => {
      const { id, score, flagged, cleared } = Object.fromEntries(columns.map((name, at) => [name, row[at]]));
      return { id: id as Id, score: Number(score), flagged: flagged === true, cleared: cleared === true };
    });
    if (stops.length === 0) {
      const known = (await query(`SELECT id FROM subscribers WHERE id IN (${from}, ${to})`, pin)).rows.flat();
      return {
        superstep,
        stops,
        ...search,
        calls: new Map(),
        unknown: [from, to].filter((id) => !known.includes(id)),
      };
    }
    const ids = stops.map(({ id }) => id).join();
    const edges = await query(`SELECT src, dst, weight FROM edges WHERE src IN (${ids}) AND dst IN (${ids})`, pin);
    const calls = new Map(edges.rows.map(([src, dst, weight]) => [`${src} ${dst}`, Number(weight)]));
    return { superstep, stops, ...search, calls, unknown: [] };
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
        title={
          path?.stops.length
            ? `Linked in ${counted(path.stops.length - 1, "hop")}${path.isShortest ? "" : " or fewer"}`
            : "Path"
        }
        aside={path && <AsOf superstep={path.superstep} />}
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
                : !path.isShortest
                  ? `No link within ${HOPS_MAX} hops was found, but there may be one through a busy number.`
                  : `These numbers are not linked within ${HOPS_MAX} hops.`}
            </Empty>
          ))}
        <footer class="legend">
          <span class="key flagged">flagged</span>
          <span class="key high">score {SCORE_HIGH}+</span>
          <span class="key raised">{SCORE_RAISED}+</span>
          <span class="key low">lower</span>
          <span class="faint">{!!path?.stops.length && otherPaths(path)}</span>
        </footer>
      </Card>
    </main>
  );
}

function otherPaths({ needsBusy, isShortest }: Path): string {
  const busy = `number with over ${count(CONTACTS_MAX)} contacts`;
  if (!isShortest) return `A shorter path may pass through a ${busy}. The search for one was too large.`;
  return `Other paths may be as short. ${needsBusy ? "Each passes through a" : "This avoids any"} ${busy}.`;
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
