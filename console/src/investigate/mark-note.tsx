// Who set a subscriber's mark, when and why.

import { read, subscriberPath } from "../api";
import { dayAndMinute } from "../format";
import { useLive } from "../live";
import type { Id, MarkDetails } from "../shapes";

export function MarkNote({ id, state }: { id: Id; state: string }) {
  const { value, error } = useLive(`${id} ${state}`, () =>
    read<{ mark: MarkDetails | null }>(subscriberPath(id, "mark")),
  );
  return (
    <div class={`mark-note ${state === "flagged" ? "flagged" : "good"}`} role="note">
      {value?.mark?.state === state ? (
        <MarkStory mark={value.mark} when={dayAndMinute} />
      ) : (
        <p class="faint sentence">{error?.message ?? "Loading…"}</p>
      )}
    </div>
  );
}

export function MarkStory({ mark, when }: { mark: MarkDetails; when(seconds: number): string }) {
  const { state, set_by, set_at, reason } = mark;
  return (
    <>
      <div class="sentence faint">
        {state}{" "}
        {set_by && (
          <>
            by <bdi>{set_by}</bdi>{" "}
          </>
        )}
        {set_at === null ? "before notes were kept; the audit log has more" : `on ${when(set_at)}`}
      </div>
      {reason && <div dir="auto">{reason}</div>}
    </>
  );
}
