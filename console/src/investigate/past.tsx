// What the snapshots say that a number scored.

import { useState } from "preact/hooks";
import { historyOf } from "../api";
import { dayAndMinute } from "../format";
import { useOnce } from "../live";
import { Empty, MarkBadge, Pending, Score } from "../parts";
import type { HistoryEntry, Id } from "../shapes";

const PAGE = 24;

export function Past({ id }: { id: Id }) {
  const [skip, setSkip] = useState(0);
  const once = useOnce(`${id} ${skip}`, async () => (await historyOf(id, skip, PAGE + 1)).reverse());
  const entries = once.value ?? [];
  return (
    <>
      <div class="scroll contained">
        <Pending once={once} />
        {once.value?.length === 0 && (
          <Empty>
            No snapshots have been taken. An operator can have <code>tidewater snapshot</code> take one every hour.
          </Empty>
        )}
        {entries.length > 0 && (
          <table>
            <thead>
              <tr>
                <th>Snapshot</th>
                <th class="number">Score</th>
              </tr>
            </thead>
            <tbody>
              {entries.slice(0, PAGE).map((entry, at) => (
                <Row entry={entry} before={entries[at + 1]} />
              ))}
            </tbody>
          </table>
        )}
      </div>
      {(skip > 0 || entries.length > PAGE) && (
        <footer>
          <button class="plain" disabled={skip === 0} onClick={() => setSkip(skip - PAGE)}>
            Later
          </button>
          <button class="plain" disabled={entries.length <= PAGE} onClick={() => setSkip(skip + PAGE)}>
            Earlier
          </button>
        </footer>
      )}
    </>
  );
}

function Row({ entry: { time, model, min_score, row }, before }: { entry: HistoryEntry; before?: HistoryEntry }) {
  return (
    <tr>
      <td>
        {dayAndMinute(time)} <MarkBadge {...row} />
        {before && before.model !== model && <div class="faint">with a new model</div>}
      </td>
      <td class="number">
        {row ? <Score {...row} /> : <span class="faint">{min_score > 0 && `below ${min_score}, or `}no calls</span>}
      </td>
    </tr>
  );
}
