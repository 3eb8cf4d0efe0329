// Saved cases, and what has become of each one's ring.

import { get, read } from "../api";
import { count, counted, dayAndMinute } from "../format";
import { useOnce } from "../live";
import { AsOf, Card, Empty, Pending, Score, Subscriber, Written } from "../parts";
import { linkTo, linkToCase } from "../route";
import { Scroll } from "../scroll";
import type { CaseSummary, FollowedCase, Id, Profile, SavedCase } from "../shapes";
import { useTitle } from "../title";

export function CasesPage({ id }: { id?: string }) {
  useTitle(id ? `Case ${id}` : "Cases");
  const once = useOnce("cases", () => get<{ cases: CaseSummary[]; unreadable: string[] }>("cases"));
  const cases = once.value?.cases;
  return (
    <main class="sided">
      <Card name="Cases" aside="newest first">
        <Pending once={once} />
        {once.value?.unreadable.map((why) => (
          <p class="notice sentence">{why}</p>
        ))}
        {cases?.length === 0 && <Empty>No cases yet. Find a ring, and press “Open a case”.</Empty>}
        {!!cases?.length && (
          <Scroll subject="cases" class="choices">
            {cases.map((it) => (
              <a href={linkToCase(it.case)} aria-current={it.case === id}>
                <b>{it.note ?? `Case ${it.case}`}</b>
                <span class="faint">
                  {dayAndMinute(it.opened_at)}, {counted(it.size, "member")}
                </span>
              </a>
            ))}
          </Scroll>
        )}
      </Card>
      {id ? (
        <CaseView id={id} />
      ) : (
        <Card name="Saved case">
          <Empty>A case keeps a ring's evidence, and follows its members whatever the ring is called later.</Empty>
        </Card>
      )}
    </main>
  );
}

async function follow(id: string) {
  const followed = await read<FollowedCase>(`cases/${id}`);
  const ids = [...followed.kept, ...followed.joined, ...followed.left].map(BigInt);
  const { subscribers } = await read<{ subscribers: Profile[] }>("lookup", {}, { ids });
  return { ...followed, profiles: new Map(subscribers.map((profile) => [profile.id, profile])) };
}

function CaseView({ id }: { id: string }) {
  const once = useOnce(id, () => follow(id));
  if (!once.value)
    return (
      <div class="column">
        <Card name="Saved case" title={`Case ${id}`}>
          <Pending once={once} />
        </Card>
        {once.error && <AsSaved id={id} />}
      </div>
    );
  const { opened, state, label, kept, joined, left, truncated, profiles, superstep } = once.value;
  const doesContinue = state === "continues";
  const aside = (
    <span class="actions">
      <AsOf superstep={superstep} />
      <button class="plain" onClick={once.again}>
        Refresh
      </button>
    </span>
  );
  return (
    <div class="column">
      <Card name="Saved case" title={`Case ${id}`} aside={aside}>
        <Summary opened={opened} />
        {truncated && <p class="notice">Only the 1,024 members with the highest scores count.</p>}
        <footer>
          <span class={doesContinue ? "badge" : "badge cleared"}>{state}</span>
          <span>
            {label ? (
              <>
                {count(kept.length)} of its {counted(opened.size, "member")} {kept.length === 1 ? "is" : "are"} in the
                community <Written id={label} />
                {!doesContinue && ", and no other has more"}.
              </>
            ) : left.some((member) => profiles.has(member)) ? (
              "None of its members is in a ring now."
            ) : (
              "None of its members is in the graph any more."
            )}
          </span>
          {kept[0] && (
            <a class="link" href={linkTo(kept[0])}>
              See that community
            </a>
          )}
        </footer>
      </Card>
      <div class="standing">
        <People name="Still in it" ids={kept} profiles={profiles} />
        <People name="Joined" ids={joined} profiles={profiles} />
        <People name="Left" ids={left} profiles={profiles} />
      </div>
    </div>
  );
}

function Summary({ opened }: { opened: CaseSummary }) {
  return (
    <div class="summary">
      {opened.note && <p class="note">{opened.note}</p>}
      <p class="faint">
        Opened{" "}
        {opened.opened_by && (
          <>
            by <bdi>{opened.opened_by}</bdi>{" "}
          </>
        )}
        on {dayAndMinute(opened.opened_at)}, with {counted(opened.size, "member")}. This page's address lasts, so it can
        go in a ticket.
      </p>
    </div>
  );
}

/** What the file says, for a case that cannot be followed, as when its program no longer runs. */
function AsSaved({ id }: { id: string }) {
  const saved = useOnce(id, () => get<SavedCase>(`cases/${id}/members`)).value;
  if (!saved) return null;
  return (
    <Card name="Members when it was opened" aside={count(saved.members.length)}>
      <Summary opened={saved.opened} />
      <div class="scroll">
        <table>
          <tbody>
            {saved.members.map((member) => (
              <tr key={member}>
                <td>
                  <Subscriber id={member} />
                </td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </Card>
  );
}

function People({ name, ids, profiles }: { name: string; ids: Id[]; profiles: Map<Id, Profile> }) {
  const scoreOf = (id: Id) => profiles.get(id)?.score ?? -1;
  return (
    <Card name={name} aside={count(ids.length)}>
      <Scroll subject={`${location.hash} ${name}`}>
        {ids.length === 0 && <Empty>Nobody.</Empty>}
        <table>
          <tbody>
            {[...ids]
              .sort((one, other) => scoreOf(other) - scoreOf(one))
              .map((id) => (
                <tr key={id}>
                  <td>
                    <Subscriber id={id} {...profiles.get(id)} />
                  </td>
                  <td class="number">
                    {profiles.has(id) ? <Score {...profiles.get(id)!} /> : <span class="faint">no calls</span>}
                  </td>
                </tr>
              ))}
          </tbody>
        </table>
      </Scroll>
    </Card>
  );
}
