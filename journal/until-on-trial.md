# The window's end, tried by someone who did not build it

[The rule](until.md) says that no call's date ends a call that counts, and that every refusal says what to run. This entry records an attempt to break both on real processes, with default settings.

## What held

| Trial | Result |
|---|---|
| A first call and a move back, at once through two gateways, eight times | Exactly one got 200 each time, and both orders occurred |
| A call of today in a frozen gateway, while the window is moved back and filled | It got 422, and all 3,000 calls stayed |
| Four writers of random dates through two gateways and two replicas, during 20 moves, a freeze and a kill | Of 1,312 acknowledged calls, none that counts was missing. None within the window was among the 619 refused |
| A self-call, a mark, an expiry or a declaration dated 2096, and a used id with a later date | Stream time did not move |
| A full cluster whose window ends at a date | It ended no call. After the printed command it took the next one |
| Each of the three releases, resumed and restored: live, historic, quiet for two days, off for a month, and empty | The same edges. The next call was taken at once if the cluster was live or empty, and otherwise after the printed command |
| The two later releases with a waiting call, and with a leap held over a bulk import | The call waited until it was passed. The way back was copied to the store, and restored to the same edges |
| An earlier release's folder that is rebuilt before its first start, and a file that has grown since it imported it | Whole, and nothing counted twice |
| The README's first import with and without a window, `demo`, and `bench` with its own cluster or another | Only the import with a window needed a command, which it printed |

## What did not

**`trust_times=true` let history in unnoticed.** The last release told loaders to send it once they had checked their dates. It had been given the new meaning "take old calls".
So 3,000 calls of two months ago went into a window that ends now, with nothing in the answer, and one live call left one edge. That release would have had the live call wait.

| Option | Why not |
|---|---|
| Count such calls as `late` | They do count until the next live call, and a note is no cure |
| Forgive only calls that have aged a little | No limit suits both an import that races with an `advance` and `bench` |
| Refuse the parameter | The last release's Rust client sends it with every import, true or false |
| **Ignore it, and name the new meaning `take_old_calls`** | Chosen. A program that says this means it |

**An import could also get history in while a new cluster still waited for its second worker.** The clocks were in doubt, so the status said that the window ended in 1970. The importer found no row old, and asked for all to be taken.
The status now has no `window_end` until some time is known. An import then fails with the cause, and a feed waits.

**One stray row decided where an import's window was to end.** The advice for a file of history named its latest row. With one row 200 days after a week of 5,040 calls, following it imported that row alone, and the window could not go back.
`run` already doubted a window with under half of the calls of the fullest. The advice now uses the same code, and names the fullest.

**Other remedies that did not work:**

- A batch longer than the window was told to move the window to its old calls, then to its new ones, and so on for ever. It is now told to leave the old ones out.
- Python passed on the advice for one batch of 10,000. Whoever followed it and wrote again was refused at the second batch, and a third try would have doubled the first. The command now has the whole write's latest date.
- `tidewater up --until DATE` lacked `--window`, and would have resumed the same folder.
- The status told a cluster with waiting calls to advance to a date, even if its window ended now. `up` did the same for an `--until` that had been passed.

**Smaller faults:**

- The retry of a call that wrong clocks had let in got 422 once they were mended, though the call counted.
- `--until 2099-01-01` at an upgrade got past the refusal of dates in the future, and would have refused every punctual call for good.
- An upgraded graph whose calls all had the time 0 passed for empty, so a live call would have ended it.

## The tests that went with leaps

Each removed test was read beside its successor. The harm of wrong dates, of a trial call, of a rebuild after leaps and of wrong clocks is tested as strictly as before, or more so. There were two gaps:

- No test sent JSON with a date after the window's end any more. One does now.
- No test has real processes copy a *chunk* of a way back, since no new build can make a leap. It was tried by hand with two releases, as the table says.

The code that remains for leaps replays earlier logs, or keeps and copies their graphs. None of it was found to be unused.

## What remains

- A file of history with one row that is dated within today's window imports that row, and reports the rest as older than the window. The cluster then has a call, and cannot go back. Nothing tells it from a long file with a thin last week.
- While the clocks of a cluster that has known the time are in doubt, an importer judges by the last sure time. Rows that prove old once the doubt ends are then taken and not counted as old. They would have been left out anyway.
- A feed makes a dead letter of every call after a dated end, where it might wait. They apply after `advance` and a restart.
