// The community that a case is about.

import { count } from "../format";
import type { Live } from "../live";
import { Card, Figure, Profiles, Trouble } from "../parts";
import type { Id, Profile } from "../shapes";
import type { Case } from "./case";
import { Graph } from "./graph";

export function RingCard({ live, selected }: { live: Live<Case | undefined>; selected: Id }) {
  if (!live.value)
    return (
      <Card name="Case">
        <Trouble live={live} />
      </Card>
    );
  const { opened, now } = live.value;
  const { label, ring, members, truncated } = now;
  const stayed = members.filter(({ id }) => opened.members.some((member) => member.id === id)).length;
  const title = (
    <>
      {ring ? "Ring" : "Community"} <span class="id">{label}</span>
    </>
  );
  return (
    <Card name="Case" title={title} aside={`as of superstep ${count(now.superstep)}`}>
      <Trouble live={live} />
      <div class="figures">
        <Figure
          name="Ring score"
          value={ring?.score ?? 0}
          note={ring ? "evidence × cohesion" : "not on the ring list"}
        />
        <Figure
          name="Members"
          value={ring?.size ?? `${members.length}${truncated ? "+" : ""}`}
          note={truncated ? `the top ${members.length} are shown` : `${now.edges.length} edges among them`}
        />
        {ring && <Figure name="Evidence" value={`${ring.evidence / 10}%`} note={`${ring.flagged} flagged`} />}
        {ring && <Figure name="Cohesion" value={`${ring.cohesion / 10}%`} note="of calling stays inside" />}
      </div>
      {label !== opened.label && (
        <p class="notice">
          Its label was <span class="id">{opened.label}</span> when you opened it. Of the {opened.members.length}{" "}
          members then, {stayed} are still here.
        </p>
      )}
      <Graph community={now} selected={selected} />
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
