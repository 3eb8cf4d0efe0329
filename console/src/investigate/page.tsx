// From a number that looks odd to its ring, and why.

import { Card, Empty } from "../parts";
import type { Id } from "../shapes";
import { Alerts } from "./alerts";
import { useCase } from "./case";
import { SubscriberView } from "./subscriber";
import { Rankings } from "./rankings";
import { Members, RingCard } from "./ring";

export function Investigate({ subscriber }: { subscriber: Id | null }) {
  const live = useCase(subscriber);
  const members = live.value?.now.members;
  return (
    <main class="investigate">
      <div class="column lists">
        <Rankings label={live.value?.now.label} subscriber={subscriber} />
        <Alerts />
      </div>
      {subscriber === null ? (
        <Card name="Case">
          <Empty>Choose a ring or a suspect, or search for a number.</Empty>
        </Card>
      ) : (
        <>
          <div class="column case">
            <RingCard live={live} selected={subscriber} />
            {members && <Members members={members} selected={subscriber} />}
          </div>
          <SubscriberView key={subscriber} id={subscriber} />
        </>
      )}
    </main>
  );
}
