// From a number that looks odd to its ring, and why.

import { useState } from "preact/hooks";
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
  const [isEnlarged, setEnlarged] = useState(false);
  return (
    <main class={isEnlarged && members ? "investigate enlarged" : "investigate"}>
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
            <RingCard key={live.first} live={live} selected={subscriber} {...{ isEnlarged, setEnlarged }} />
            {members && <Members members={members} selected={subscriber} />}
          </div>
          <SubscriberView key={subscriber} id={subscriber} />
        </>
      )}
    </main>
  );
}
