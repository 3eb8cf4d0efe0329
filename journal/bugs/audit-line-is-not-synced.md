# A power cut could lose the audit line of a flag that stood

## How it showed

The documents admitted it. `audit_line_is_not_synced` notes every file that a gateway syncs before it acknowledges a flag. The log's segment was among them, and the audit file was not.

## Cause

A line was written before its action, but left to the kernel, which may keep it in memory for half a minute.

## Fix

The lines of marks, exports, evidence and administration are synced before their actions, and so is the name of a new file. Lines that wait together share one sync. Counts, and the lines that
say what became of a mark, are not synced: the update log has the latter too.

## Test

`an_action_waits_for_its_line_to_be_synced_and_a_count_does_not` failed with actions' lines only written. The script now exits 0.

## Cost

A batch with a mark, an export and an order each wait for one more sync, and get 503 if it takes over ten seconds. A batch of calls waits for none.
