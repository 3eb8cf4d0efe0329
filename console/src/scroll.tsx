// A list that Back finds scrolled as it was left.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { recall, remember } from "./remembered";

interface Props {
  /** What it lists. Lists of the same subject share a position. */
  subject: string;
  class?: string;
  children: ComponentChildren;
}

export const Scroll = (props: Props) => <Scrolled key={props.subject} {...props} />;

function Scrolled({ subject, class: kind = "", children }: Props) {
  const [box, key] = [useRef<HTMLDivElement>(null), `scroll ${subject}`];
  const awaited = useRef(recall(key, 0));
  // Its rows may arrive later than it does.
  useLayoutEffect(() => {
    const { scrollHeight, clientHeight } = box.current!;
    if (awaited.current === 0 || scrollHeight <= clientHeight) return;
    box.current!.scrollTop = awaited.current;
    awaited.current = 0;
  });
  return (
    <div class={`scroll ${kind}`} ref={box} onScroll={({ currentTarget }) => remember(key, currentTarget.scrollTop)}>
      {children}
    </div>
  );
}
