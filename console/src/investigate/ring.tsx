// The community that a case is about.

import { useMemo, useState } from "preact/hooks";
import { onlyReads, useIsReader } from "../bearer";
import { CaseForm } from "../cases/form";
import { count } from "../format";
import type { Live } from "../live";
import { AsOf, Card, Figure, Profiles, Trouble, Written } from "../parts";
import { go, linkTo, linkToRing } from "../route";
import { Scroll } from "../scroll";
import type { Community, Id, Stamp } from "../shapes";
import { type Case, hasMember } from "./case";
import { Graph } from "./drawing/graph";
import { ExportEvidence, kindOf } from "./evidence";
import { identityOf } from "./identity";

const MEMBERS_IN_LINK = 7;

interface Props {
  live: Live<Case | undefined>;
  selected: Id;
  isEnlarged: boolean;
  setEnlarged(is: boolean): void;
}

export function RingCard({ live, selected, ...size }: Props) {
  const [exportTrouble, setExportTrouble] = useState("");
  const [isOpening, setOpening] = useState(false);
  const isReader = useIsReader();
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
  const isMember = present.has(selected);
  const member = isMember ? selected : members[0]!.id;
  const select = (id: Id) => go(hasMember(now, id) ? linkTo(id) : linkTo(id, member));
  const title = (
    <a
      href={linkToRing(label, [...present].slice(0, MEMBERS_IN_LINK))}
      title="Copy this link for the address of this community"
    >
      {kindOf(now)} <Written id={label} />
    </a>
  );
  const actions = (
    <span class="actions">
      <ExportEvidence member={member} report={setExportTrouble} />
      <button
        class="plain"
        disabled={isReader}
        title={isReader ? onlyReads("Opening a case") : undefined}
        onClick={() => setOpening(true)}
      >
        Open a case
      </button>
    </span>
  );
  return (
    <Card name="Case" title={title} aside={actions}>
      {isOpening && <CaseForm member={member} close={() => setOpening(false)} />}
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
      <Graph community={now} selected={selected} select={select} {...size} />
      {!isMember && (
        <p class="notice">
          <Written id={selected} /> {truncated ? "is not among the members shown" : "is not a member"}, so this evidence
          leaves it out.{" "}
          <button class="link" onClick={() => go(linkTo(selected))}>
            Open its own community
          </button>
        </p>
      )}
    </Card>
  );
}

export function Members({ community, selected }: { community: Community & Stamp; selected: Id }) {
  const identity = useMemo(() => identityOf(community), [community]);
  return (
    <Card name="Members" aside={<AsOf superstep={community.superstep} />}>
      <Scroll subject={`members ${identity}`}>
        <Profiles profiles={community.members} selected={selected} />
      </Scroll>
    </Card>
  );
}
