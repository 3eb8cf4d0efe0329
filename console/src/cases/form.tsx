// Saving the ring on the screen as a case.

import { useEffect, useRef, useState } from "preact/hooks";
import { openCase } from "../api";
import { go, linkToCase } from "../route";
import type { Id } from "../shapes";

const NOTE_LENGTH_MAX = 500;

export function CaseForm({ member, close }: { member: Id; close(): void }) {
  const field = useRef<HTMLInputElement>(null);
  const [isSaving, setSaving] = useState(false);
  const [trouble, setTrouble] = useState("");
  const [key] = useState(() => crypto.getRandomValues(new Uint32Array(4)).join("-"));
  useEffect(() => field.current!.focus(), []);
  const submit = async (event: Event) => {
    event.preventDefault();
    setSaving(true);
    try {
      go(linkToCase(await openCase(member, field.current!.value.trim(), key)));
      close();
    } catch (error) {
      setTrouble((error as Error).message);
      setSaving(false);
    }
  };
  return (
    <form class="strip" onSubmit={submit} onKeyDown={({ key }) => key === "Escape" && !isSaving && close()}>
      <input
        ref={field}
        aria-label="Note"
        placeholder="What is this case about?"
        required
        pattern={`(?=.*\\S).{1,${NOTE_LENGTH_MAX}}`}
        title={`Up to ${NOTE_LENGTH_MAX} characters`}
      />
      <button class="primary" disabled={isSaving}>
        {isSaving ? "Saving…" : "Save the case"}
      </button>
      <button type="button" class="plain" disabled={isSaving} onClick={close}>
        Cancel
      </button>
      {trouble && (
        <p class="notice sentence" role="alert">
          {trouble}
        </p>
      )}
    </form>
  );
}
