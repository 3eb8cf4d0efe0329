// A community, drawn, with the controls and the key around it. The table of members says the same to a screen reader.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { isMissing, read, subscriberPath } from "../../api";
import { count, counted } from "../../format";
import { useLive } from "../../live";
import { SCORE_HIGH, SCORE_RAISED } from "../../parts";
import { useWriter, type Writer } from "../../region";
import { useRemembered } from "../../remembered";
import type { Community, Contacts, Id } from "../../shapes";
import { identityOf } from "../identity";
import { type Arrangement, Canvas, type Listeners } from "./canvas";
import { type Pair, type Person, sceneOf } from "./scene";

/** The contacts that are drawn for one subscriber. The list beside the drawing has them all. */
const CONTACTS_MAX = 100;
const ZOOM_STEP = 1.5;
const NONE_OPENED = new Map<Id, Contacts>();

interface Props {
  community: Community;
  selected: Id;
  select(id: Id): void;
  isEnlarged: boolean;
  setEnlarged(is: boolean): void;
}

async function contactsOf(ids: Id[]): Promise<Map<Id, Contacts>> {
  const found = new Map<Id, Contacts>();
  for (const id of ids) {
    try {
      found.set(id, await read<Contacts>(subscriberPath(id, "contacts"), { limit: CONTACTS_MAX }));
    } catch (error) {
      if (!isMissing(error)) throw error;
    }
  }
  return found;
}

export function Graph({ community, selected, select, isEnlarged, setEnlarged }: Props) {
  const write = useWriter();
  // Back from another ring finds this one expanded and zoomed as it was.
  const [identity] = useState(() => identityOf(community));
  const [openedIds, setOpenedIds] = useRemembered<Id[]>(`opened ${identity}`, []);
  const [arrangement, keepArrangement] = useRemembered<Arrangement | undefined>(`arrangement ${identity}`, undefined);
  const [hovered, hover] = useState<Parameters<Listeners["hover"]>[0]>(null);
  const toggle = (id: Id) =>
    setOpenedIds(openedIds.includes(id) ? openedIds.filter((it) => it !== id) : [...openedIds, id]);

  // Those who were opened before stay drawn while the next one's contacts are fetched.
  const live = useLive(openedIds.join(), async () => (openedIds.length > 0 ? contactsOf(openedIds) : NONE_OPENED));
  const opened = useRef(NONE_OPENED);
  opened.current = live.value ?? opened.current;
  const scene = useMemo(() => sceneOf(community, opened.current), [community, opened.current]);

  const frame = useRef<HTMLDivElement>(null);
  const canvas = useRef<Canvas>(null);
  const latest = useRef({ select, toggle });
  latest.current = { select, toggle };
  useEffect(() => {
    const listeners: Listeners = {
      select: (id) => latest.current.select(id),
      open: (id) => latest.current.toggle(id),
      hover,
    };
    canvas.current = new Canvas(frame.current!, listeners, arrangement);
    return () => {
      keepArrangement(canvas.current!.arrangement());
      canvas.current!.destroy();
    };
  }, []);
  useEffect(() => canvas.current!.show(scene, selected, write), [scene, selected, write]);
  const wasEnlarged = useRef(isEnlarged);
  useEffect(() => {
    if (isEnlarged !== wasEnlarged.current) canvas.current!.fit();
    wasEnlarged.current = isEnlarged;
  }, [isEnlarged]);
  // The view makes room when contacts are asked for, and then holds still however they change.
  const openedCount = useRef(openedIds.length);
  useEffect(() => {
    if (!live.value) return;
    if (opened.current.size > openedCount.current) canvas.current!.fit();
    openedCount.current = opened.current.size;
  }, [scene]);

  const isDrawn = scene.people.some(({ id }) => id === selected);
  const own = opened.current.get(selected);
  return (
    <figure class="graph">
      <div class="tools" role="toolbar" aria-label="Drawing">
        <button class="plain" aria-label="Zoom in" onClick={() => canvas.current!.zoomBy(ZOOM_STEP)}>
          +
        </button>
        <button class="plain" aria-label="Zoom out" onClick={() => canvas.current!.zoomBy(1 / ZOOM_STEP)}>
          −
        </button>
        <button class="plain" onClick={() => canvas.current!.fit()}>
          Fit
        </button>
        <button class="plain" disabled={!isDrawn} onClick={() => canvas.current!.goToSelected()}>
          Go to selected
        </button>
        <button class="plain" disabled={!isDrawn} title="Or double-click anyone" onClick={() => toggle(selected)}>
          {openedIds.includes(selected) ? "Hide contacts" : "Show contacts"}
        </button>
        <button class="plain" onClick={() => setEnlarged(!isEnlarged)}>
          {isEnlarged ? "Shrink" : "Enlarge"}
        </button>
      </div>
      {live.error && <p class="notice">Contacts are not up to date: {live.error.message}</p>}
      <div class="frame">
        <div class="canvas" ref={frame} role="img" aria-label="Calls among the members" />
        {hovered && (
          <div class="tip" role="tooltip" style={{ "--x": `${hovered.at.x}px`, "--y": `${hovered.at.y}px` }}>
            <Tip subject={hovered.subject} write={write} />
          </div>
        )}
      </div>
      <figcaption>
        <p>
          <span class="key flagged">flagged</span>
          <span class="key high">score {SCORE_HIGH}+</span>
          <span class="key raised">{SCORE_RAISED}+</span>
          <span class="key low">lower</span>
          {scene.people.some(({ isMember }) => !isMember) && <span class="key outsider">not a member</span>}
          <span class="key line accent">calls out</span>
          <span class="key line risk">in</span>
          <span class="key line both">out / in</span>
        </p>
        <p class="faint">
          {scene.backbone.length < scene.pairs.length
            ? `The busiest ${count(scene.backbone.length)} of ${count(scene.pairs.length)} pairs are drawn, and all of the selected one's.`
            : "Arrows point at who was called, and thicker lines are more calls."}
          {own?.next && ` Of its ${count(own.degree)} contacts, the ${CONTACTS_MAX} lowest numbers are shown.`}
        </p>
      </figcaption>
    </figure>
  );
}

function Tip({ subject, write }: { subject: Person | Pair; write: Writer }) {
  if (!("key" in subject)) {
    return (
      <p>
        <b>{write(subject.id)}</b> {subject.scored === false ? "is not scored" : `scores ${subject.score}`}
        {subject.flagged ? ", and is flagged" : subject.cleared && ", and is cleared"}
      </p>
    );
  }
  const line = (caller: Id, callee: Id, calls: number) =>
    calls > 0 && (
      <p>
        {write(caller)} → {write(callee)}: <b>{counted(calls, "call")}</b>
      </p>
    );
  return (
    <>
      {line(subject.source, subject.target, subject.forth)}
      {line(subject.target, subject.source, subject.back)}
    </>
  );
}
