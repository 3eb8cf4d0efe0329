# The console found the wrong subscriber, and its alerts could mislead

## How it showed

By reading. A search for `447700900123.0` became `4477009001230`, which could then be flagged. The alerts said "Watching" for as long as a frozen gateway kept their
connection open. And a read could come from before an alert that the page had shown.

## Cause

The search dropped all punctuation. The feed had no time limit, and only answers' headers raised the page's floor.

## Fix

The search had already been mended: the gateway reads the number, by the rules of an import. The feed now reconnects after 15 s without a byte, and each event
of the page's own cluster raises its floor.

## Test

In `console/test/console.test.ts`, "no read is from before an alert that the page has shown" and "the alerts do not claim to be watching through a gateway that has
fallen silent" failed before the fix. "search refuses what a spreadsheet has made of a number, and finds nobody else" failed with the old rule put back.

## Cost

None.
