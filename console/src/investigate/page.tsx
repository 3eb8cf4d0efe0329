// From a number that looks odd to its ring, and why.

import { useState } from "preact/hooks";
import { Card, Empty } from "../parts";
import type { Route } from "../route";
import { Alerts } from "./alerts";
import { useCase } from "./case";
import { Rankings } from "./rankings";
import { Members, RingCard } from "./ring";
import { useSubject } from "./subject";
import { SubscriberView } from "./subscriber";

export function Investigate({ at, isHidden }: { at: Route; isHidden: boolean }) {
  const { subscriber, message } = useSubject(at);
  const live = useCase(subscriber && ((at.kind === "subscriber" && at.beside) || subscriber), at.arrival);
  const { opened, now } = live.value ?? {};
  const [isEnlarged, setEnlarged] = useState(false);
  return (
    <main class={isEnlarged && now ? "investigate enlarged" : "investigate"} aria-hidden={isHidden}>
      <div class="column lists">
        <Rankings label={now?.label} subscriber={subscriber} isIdle={at.kind === "start"} />
        <Alerts />
      </div>
      {subscriber === undefined ? (
        <Card name="Case">
          <Empty>{message}</Empty>
        </Card>
      ) : (
        <>
          <div class="column case">
            <RingCard
              key={`${opened?.label} ${opened?.superstep}`}
              live={live}
              selected={subscriber}
              {...{ isEnlarged, setEnlarged }}
            />
            {now && <Members community={now} selected={subscriber} />}
          </div>
          <SubscriberView key={subscriber} id={subscriber} isHidden={isHidden} />
        </>
      )}
    </main>
  );
}
