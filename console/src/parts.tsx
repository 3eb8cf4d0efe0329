// The small pieces that every page is made of.

import type { ComponentChildren } from "preact";
import { count } from "./format";
import type { Live } from "./live";
import { useWriter } from "./region";
import { linkTo } from "./route";
import type { Id, Profile } from "./shapes";

interface CardProps {
  /** What screen readers call it. It is also the heading, unless there is a `title`. */
  name: string;
  title?: ComponentChildren;
  aside?: ComponentChildren;
  children: ComponentChildren;
}

export function Card({ name, title, aside, children }: CardProps) {
  return (
    <section class="card" aria-label={name}>
      <header>
        <h2>{title ?? name}</h2>
        <div class="aside">{aside}</div>
      </header>
      {children}
    </section>
  );
}

/** After a restart its number has 16 digits, of which the last are enough to tell two apart. */
export function Superstep({ number }: { number: number }) {
  const written = count(number);
  return number < 1e9 ? <>{written}</> : <span title={`Superstep ${written}`}>…{written.slice(-7)}</span>;
}

export const AsOf = ({ superstep }: { superstep: number }) => (
  <span>
    as of superstep <Superstep number={superstep} />
  </span>
);

export function Tabs<Name extends string>(props: { names: Name[]; chosen: Name; choose: (name: Name) => void }) {
  return (
    <span class="tabs" role="tablist">
      {props.names.map((name) => (
        <button role="tab" aria-selected={name === props.chosen} onClick={() => props.choose(name)}>
          {name}
        </button>
      ))}
    </span>
  );
}

export function Figure({ name, value, note }: { name: string; value: ComponentChildren; note?: string }) {
  return (
    <dl class="figure" aria-label={name}>
      <dt>{name}</dt>
      <dd class="value">{value}</dd>
      {note && <dd class="note">{note}</dd>}
    </dl>
  );
}

/** A bar that is `share` full. */
export function Bar({ share, tone = "accent" }: { share: number; tone?: string }) {
  return (
    <span class="bar">
      <span class={tone} style={{ width: `${100 * Math.min(1, share)}%` }} />
    </span>
  );
}

export const SCORE_HIGH = 500;
export const SCORE_RAISED = 200;

/** The class that gives a score its colour. */
export const toneOf = (score: number) => (score >= SCORE_HIGH ? "high" : score >= SCORE_RAISED ? "raised" : "low");

export function Score({ score, scored }: Pick<Profile, "score" | "scored">) {
  if (scored === false) return <span class="faint">not scored</span>;
  return (
    <span class="score">
      <Bar share={score / 1000} tone={toneOf(score)} />
      <b>{score}</b>
    </span>
  );
}

/** An id as people write it. */
export function Written({ id }: { id: Id }) {
  return <>{useWriter()(id)}</>;
}

export function MarkBadge({ flagged, cleared }: Partial<Profile>) {
  if (flagged) return <span class="badge">flagged</span>;
  return cleared ? <span class="badge cleared">cleared</span> : null;
}

export function Subscriber({ id, flagged, cleared }: Partial<Profile> & { id: Id }) {
  return (
    <span class="subscriber">
      <a class="id" href={linkTo(id)}>
        <Written id={id} />
      </a>
      <MarkBadge flagged={flagged} cleared={cleared} />
    </span>
  );
}

export function Empty({ children }: { children: ComponentChildren }) {
  return <p class="empty">{children}</p>;
}

/** Stands in for an answer that has not come, or warns that the one shown is old. */
export function Trouble({ live: { value, error } }: { live: Live<unknown> }) {
  if (value === undefined) return <Empty>{error?.message ?? "Loading…"}</Empty>;
  return error ? <p class="notice">Not up to date: {error.message}</p> : null;
}

/** Stands in for the answer to a question that is asked once, while that has not come. */
export function Pending({ once: { value, error, again } }: { once: Live<unknown> & { again(): void } }) {
  if (!error)
    return value === undefined ? (
      <p class="empty working" role="status">
        Asking…
      </p>
    ) : null;
  return (
    <p class="notice sentence" role="alert">
      {error.message}{" "}
      <button class="link" onClick={again}>
        Try again
      </button>
    </p>
  );
}

export function Profiles({ profiles, selected }: { profiles: Profile[]; selected?: Id }) {
  const hasRisk = profiles[0]?.risk !== undefined;
  return (
    <table>
      <thead>
        <tr>
          <th>Subscriber</th>
          {hasRisk && <th class="number">Risk</th>}
          <th class="number">Score</th>
        </tr>
      </thead>
      <tbody>
        {profiles.map((profile) => (
          <tr key={profile.id} aria-current={profile.id === selected}>
            <td>
              <Subscriber {...profile} />
            </td>
            {hasRisk && <td class="number">{profile.risk}</td>}
            <td class="number">
              <Score {...profile} />
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
