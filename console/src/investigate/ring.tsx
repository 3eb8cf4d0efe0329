// The community that a case is about.

import { useState } from "preact/hooks";
import { count } from "../format";
import { Card, Figure, Profiles, Trouble, Written } from "../parts";
import type { Id, Profile } from "../shapes";
import type { OpenCase } from "./case";
import { Graph } from "./drawing/graph";
import { ExportEvidence } from "./evidence";

interface Props {
  live: OpenCase;
  selected: Id;
  isEnlarged: boolean;
  setEnlarged(is: boolean): void;
}

export function RingCard({ live, selected, ...size }: Props) {
  const [exportTrouble, setExportTrouble] = useState("");
  if (!live.value)
    return (
      <Card name="Case">
        <Trouble live={live} />
      </Card>
    );
  const { opened, now } = live.value;
  const { label, ring, members, truncated } = now;
  const present = new Set(members.map(({ id }) => id));
  const stayed = opened.members.filter(({ id }) => present.has(id)).length;
  const title = (
    <>
      {ring ? "Ring" : "Community"} <Written id={label} /> <small class="faint">superstep {count(now.superstep)}</small>
    </>
  );
  return (
    <Card name="Case" title={title} aside={<ExportEvidence member={members[0]!.id} report={setExportTrouble} />}>
      <Trouble live={live} />
      {exportTrouble && <p class="notice">{exportTrouble}</p>}
      <div class="figures">
        <Figure
          name="Ring score"
          value={ring?.score ?? 0}
          note={
            !ring
              ? "not on the ring list"
              : ring.evidence === undefined
                ? "from its members' scores"
                : "evidence × cohesion"
          }
        />
        <Figure
          name="Members"
          value={ring?.size ?? `${members.length}${truncated ? "+" : ""}`}
          note={truncated ? `the top ${count(members.length)} are shown` : `${count(now.edges.length)} edges`}
        />
        {ring?.evidence !== undefined ? (
          <Figure name="Evidence" value={`${ring.evidence / 10}%`} note={`${ring.flagged} flagged`} />
        ) : (
          ring && <Figure name="Flagged" value={ring.flagged} note="of its members" />
        )}
        {ring?.cohesion !== undefined && (
          <Figure name="Cohesion" value={`${ring.cohesion / 10}%`} note="of calling stays inside" />
        )}
      </div>
      {label !== opened.label && (
        <p class="notice">
          Its label was <Written id={opened.label} /> when you opened it. Of the {opened.members.length} members then,{" "}
          {stayed} are still here.
        </p>
      )}
      <Graph community={now} selected={selected} select={live.visit} {...size} />
      {live.leave && (
        <p class="notice">
          <Written id={selected} /> is not a member.{" "}
          <button class="link" onClick={live.leave}>
            Open its own community
          </button>
        </p>
      )}
    </Card>
  );
}

export function Members({ members, selected }: { members: Profile[]; selected: Id }) {
  return (
    <Card name="Members">
      <div class="scroll">
        <Profiles profiles={members} selected={selected} />
      </div>
    </Card>
  );
}
