// Flagging a subscriber, clearing it, and taking either back. Each asks why, and the audit log keeps the answer.

import { useEffect, useRef, useState } from "preact/hooks";
import { mark, type Mark, read } from "../api";
import { duration } from "../format";
import type { Id } from "../shapes";

/** The gateway's limit. */
const REASON_BYTES_MAX = 500;

interface Choice {
  op: Mark;
  name: string;
}

export function Marks({ id, flagged, cleared }: { id: Id; flagged: boolean; cleared: boolean | undefined }) {
  const [chosen, choose] = useState<Choice>();
  const [outcome, setOutcome] = useState("");
  const [isBusy, setBusy] = useState(false);
  // Where the results do not say who is cleared, only a clearance that was made here can be offered for removal.
  const [wasClearedHere, setClearedHere] = useState(false);
  const isCleared = cleared ?? (wasClearedHere && !flagged);
  const choices: Choice[] = [
    flagged ? { op: "unflag", name: "Remove flag" } : { op: "flag", name: "Flag as fraud" },
    isCleared ? { op: "unflag", name: "Remove clearance" } : { op: "clear", name: "Clear as honest" },
  ];
  const act = async (op: Mark, reason: string) => {
    const began = performance.now();
    setBusy(true);
    try {
      await mark(op, id, reason);
      setClearedHere(op === "clear");
      choose(undefined);
      const shown = await read("status").catch(() => null);
      const delay = duration(performance.now() - began);
      setOutcome(shown ? `In every score ${delay} later.` : "Saved. Scores will follow.");
    } catch (error) {
      setOutcome(`Not confirmed: ${(error as Error).message}`);
    }
    setBusy(false);
  };
  return (
    <footer class="marks">
      {chosen ? (
        <Why choice={chosen} isBusy={isBusy} confirm={(why) => act(chosen.op, why)} cancel={() => choose(undefined)} />
      ) : (
        choices.map((choice) => (
          <button class={toneOf(choice)} disabled={isBusy} onClick={() => (setOutcome(""), choose(choice))}>
            {choice.name}
          </button>
        ))
      )}
      <span class="faint" role="status">
        {outcome}
      </span>
    </footer>
  );
}

const toneOf = ({ op }: Choice) => (op === "flag" ? "primary danger" : "plain");

function Why(props: { choice: Choice; isBusy: boolean; confirm(reason: string): void; cancel(): void }) {
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => field.current!.focus(), []);
  const submit = (event: Event) => {
    event.preventDefault();
    // A pasted tab would be refused as a control character.
    props.confirm(field.current!.value.replace(/\s+/g, " "));
  };
  const checkLength = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) =>
    input.setCustomValidity(new Blob([input.value]).size > REASON_BYTES_MAX ? "This is too long to be kept." : "");
  return (
    <form onSubmit={submit}>
      <input
        ref={field}
        aria-label="Reason"
        placeholder="Why? The audit log keeps this"
        required
        pattern=".*\S.*"
        onInput={checkLength}
      />
      <button class={props.choice.op === "flag" ? "primary danger" : "primary"} disabled={props.isBusy}>
        {props.choice.name}
      </button>
      <button type="button" class="plain" onClick={props.cancel}>
        Cancel
      </button>
    </form>
  );
}
