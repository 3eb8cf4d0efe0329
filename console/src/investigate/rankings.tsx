// Where an investigation starts: the ring list, and the suspects whom nobody has flagged yet.

import { useEffect, useState } from "preact/hooks";
import { read } from "../api";
import { useFailure, useLive } from "../live";
import { Card, Empty, Profiles, Score, Tabs, Trouble, Written } from "../parts";
import { go, isUndecided } from "../route";
import type { Id, Profile, Ring } from "../shapes";
import { wayInto } from "./subject";

const LISTED = 50;

export function Rankings({ label, subscriber, isIdle }: { label?: Id; subscriber?: Id; isIdle: boolean }) {
  const [tab, setTab] = useState<"Rings" | "Suspects">("Rings");
  return (
    <Card
      name="Rankings"
      title={<Tabs names={["Rings", "Suspects"]} chosen={tab} choose={setTab} />}
      aside={tab === "Rings" ? "highest score first" : "not yet flagged"}
    >
      {tab === "Rings" ? <Rings shown={label} isIdle={isIdle} /> : <Suspects selected={subscriber} />}
    </Card>
  );
}

function Rings({ shown, isIdle }: { shown?: Id; isIdle: boolean }) {
  const live = useLive("rings", () => read<{ rings: Ring[] }>("rings", { limit: LISTED }));
  const [failure, setFailure] = useFailure();
  const rings = live.value?.rings;
  const open = (label: Id) =>
    wayInto(label).then((link) => {
      setFailure();
      go(link);
    }, setFailure);

  // With nothing chosen, show the top ring. If that fails, the next list brings another try.
  useEffect(() => {
    if (isIdle && rings?.[0])
      wayInto(rings[0].label).then(
        (link) => isUndecided() && location.replace(link),
        () => {},
      );
  }, [isIdle, rings]);

  return (
    <div class="scroll">
      <Trouble live={live} />
      {failure && <p class="notice">{failure.message}</p>}
      {rings?.length === 0 && (
        <Empty>
          No rings yet. Flags help to find them: search for a number that you know to be fraud, and flag it.
        </Empty>
      )}
      {!!rings?.length && (
        <table>
          <thead>
            <tr>
              <th>Label</th>
              <th class="number">Flagged</th>
              <th class="number">Score</th>
            </tr>
          </thead>
          <tbody>
            {rings.map(({ label, flagged, size, score }) => (
              <tr key={label} aria-current={label === shown}>
                <td>
                  <button class="id" onClick={() => open(label)}>
                    <Written id={label} />
                  </button>
                </td>
                <td class="number">
                  {flagged}
                  <span class="faint"> of {size}</span>
                </td>
                <td class="number">
                  <Score score={score} />
                </td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
    </div>
  );
}

function Suspects({ selected }: { selected?: Id }) {
  const live = useLive("suspects", () => read<{ suspects: Profile[] }>("suspects", { limit: LISTED }));
  const suspects = live.value?.suspects;
  return (
    <div class="scroll">
      <Trouble live={live} />
      {suspects?.length === 0 && <Empty>No unflagged subscriber scores above 0.</Empty>}
      {!!suspects?.length && <Profiles profiles={suspects} selected={selected} />}
    </div>
  );
}
