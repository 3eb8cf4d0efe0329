// Flagging a subscriber, clearing it, and taking either back. Each asks why, and the mark keeps the answer.

import { useEffect, useRef, useState } from "preact/hooks";
import { onlyReads, useIsReader } from "../bearer";
import { Subscriber } from "../parts";
import { useRemembered } from "../remembered";
import type { Id } from "../shapes";
import { Signal, useSignal } from "../signal";
import {
  type Choice,
  decide,
  type Decision,
  decisions,
  describeChange,
  dismiss,
  isTrouble,
  type MarkState,
} from "./decisions";
import { type Grounds, haveGone } from "./grounds";

/** The gateway's limit. */
const REASON_BYTES_MAX = 500;

/** The subscriber whose own card is on the screen, and tells its outcomes. */
const toldOnCard = new Signal<Id | null>(null);

interface Draft {
  choice: Choice;
  reason: string;
  /** As the card showed them when the form was opened. */
  seen?: Grounds;
  /** Once they have gone, a new owner's calls do not bring them back. */
  isGroundless?: boolean;
}

function choicesFor(from: MarkState): Choice[] {
  return [
    from === "flagged" ? { from, to: "unmarked", name: "Remove flag" } : { from, to: "flagged", name: "Flag as fraud" },
    from === "cleared"
      ? { from, to: "unmarked", name: "Remove clearance" }
      : { from, to: "cleared", name: "Clear as honest" },
  ];
}

interface Props {
  id: Id;
  state: MarkState;
  /** A number without calls has none. */
  grounds?: Grounds;
  isHidden: boolean;
}

export function Marks({ id, state, grounds, isHidden }: Props) {
  const [draft, setDraft] = useRemembered<Draft | undefined>(`draft ${id}`, undefined);
  const own = useSignal(decisions).filter((decision) => decision.id === id);
  const isSaving = own.some(({ stage }) => stage === "saving");
  const isReader = useIsReader();
  const isGroundless = !!draft?.isGroundless || (!!draft?.seen && haveGone(draft.seen, grounds));
  useEffect(() => void (draft && isGroundless && setDraft({ ...draft, isGroundless })), [isGroundless]);
  const footer = useRef<HTMLElement>(null);
  useEffect(() => {
    toldOnCard.set(isHidden ? null : id);
    return () => void (toldOnCard.value === id && toldOnCard.set(null));
  }, [id, isHidden]);
  const close = () => {
    setDraft(undefined);
    footer.current!.focus();
  };
  const confirm = ({ choice, reason }: Draft) => {
    close();
    // A pasted tab would be refused as a control character.
    decide(id, choice, reason.replace(/\s+/g, " "));
  };
  return (
    <footer class="marks" ref={footer} tabIndex={-1}>
      {isReader ? (
        <span class="faint">{onlyReads("Flagging or clearing")}</span>
      ) : draft ? (
        <Why draft={draft} edit={setDraft} confirm={isGroundless ? undefined : () => confirm(draft)} cancel={close} />
      ) : (
        choicesFor(state).map((choice) => (
          <button
            class={choice.to === "flagged" ? "primary danger" : "plain"}
            disabled={isSaving}
            onClick={() => setDraft({ choice, reason: "", seen: grounds })}
          >
            {choice.name}
          </button>
        ))
      )}
      <div role="status">
        {draft && draft.choice.from !== state && (
          <p class="notice">Since you opened this form, {describeChange(state)}. Confirming will not undo that.</p>
        )}
        {isGroundless && (
          <p class="notice">
            Since you opened this form, this number has lost calls or points. Cancel, and look again.
          </p>
        )}
        {own.map((decision) => (
          <Outcome decision={decision} />
        ))}
      </div>
    </footer>
  );
}

/** Whoever sits down at a screen that has been signed out must not see whom it was about. */
export function OutcomesUnnamed() {
  const failed = useSignal(decisions).filter(isTrouble);
  return failed.map(({ choice, outcome }) => (
    <p class="notice" role="status">
      “{choice.name}”: {outcome}
    </p>
  ));
}

/** The outcomes for subscribers that the analyst has left. */
export function OutcomesElsewhere() {
  const shown = useSignal(toldOnCard);
  const others = useSignal(decisions).filter((it) => it.id !== shown && (isTrouble(it) || !it.choice.isToldInRow));
  // It keeps its room while it is pointed at, or else the page's buttons would come to be where Dismiss was.
  const [heldHeight, hold] = useState<number>();
  if (others.length === 0 && !heldHeight) return null;
  return (
    <div
      class="outcomes"
      role={others.some(isTrouble) ? "alert" : "status"}
      aria-label="Your marks"
      style={{ height: heldHeight && `${heldHeight}px` }}
      onPointerEnter={({ currentTarget }) => hold(currentTarget.offsetHeight)}
      onPointerLeave={() => hold(undefined)}
    >
      {others.map((decision) => (
        <Outcome key={decision.id} decision={decision} isNamed />
      ))}
    </div>
  );
}

function Outcome({ decision, isNamed }: { decision: Decision; isNamed?: boolean }) {
  const { id, choice, reason, stage, outcome, updateId } = decision;
  return (
    <p class={isTrouble(decision) ? "notice" : "faint"}>
      {isNamed && (
        <>
          <Subscriber id={id} />,{" "}
        </>
      )}
      “{choice.name}”: {outcome}{" "}
      {stage === "failed" && (
        <button class="link" onClick={() => decide(id, choice, reason, updateId)}>
          Try again
        </button>
      )}{" "}
      {isTrouble(decision) && (
        <button class="link" onClick={() => dismiss(decision)}>
          Dismiss
        </button>
      )}
    </p>
  );
}

function Why({
  draft,
  edit,
  confirm,
  cancel,
}: {
  draft: Draft;
  edit(draft: Draft): void;
  confirm?(): void;
  cancel(): void;
}) {
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => field.current!.focus(), []);
  useEffect(() => {
    field.current!.setCustomValidity(
      new Blob([draft.reason]).size > REASON_BYTES_MAX ? "This is too long to be kept." : "",
    );
  }, [draft.reason]);
  const submit = (event: Event) => {
    event.preventDefault();
    confirm?.();
  };
  return (
    <form onSubmit={submit} onKeyDown={({ key }) => key === "Escape" && cancel()}>
      <input
        ref={field}
        aria-label="Reason"
        placeholder="Why? Colleagues will see this"
        required
        pattern=".*\S.*"
        value={draft.reason}
        onInput={(event) => edit({ ...draft, reason: event.currentTarget.value })}
      />
      <button class={draft.choice.to === "flagged" ? "primary danger" : "primary"} disabled={!confirm}>
        {draft.choice.name}
      </button>
      <button type="button" class="plain" onClick={cancel}>
        Cancel
      </button>
    </form>
  );
}
