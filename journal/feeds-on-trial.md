# Feeds on trial

Someone who had not written them tried to break [a feed's judgement](feeds-judged-like-files.md) and [its marks](feed-marks-with-their-calls.md), on real processes with one broker and default settings.

## What held

- The last release fed three partitions, with junk and with records of several calls, some with a bad one. It was killed, and the cluster upgraded. The new feed was then killed 14 times at random moments, and the cluster once. All 15,925 calls counted once.
- Microseconds, and a misspelt kind or answer, stopped the feed before any call. A misspelt weight, and seconds read as milliseconds, made dead letters.
- Topics of only missed calls, or only calls of up to two hours, were applied.

## What did not

| Trial | What happened | Now |
|---|---|---|
| History, fed to an empty cluster with a wrong `--src` and then the right one | All 200 letters were dropped as old, and the log said that they were applied | Letters wait for the window as records do, and the log counts old ones apart. `--recover` keeps them while the window can still move |
| 300 calls of under a minute, in milliseconds | Each lasted for hours. The survey looked only for calls of over 18 hours | A file, frame or topic is refused if ten or more durations, and over half of them, are 10,000 or more |
| One call of 45,409 ms | It was applied after ten seconds | It waits until more calls have settled the doubt |
| A topic that begins before a dated window and ends after it | The feed waited for ever, and advised a window at the topic's start. So did a dry run | It goes on if most of a partition's latest calls are beyond the window |
| 50 calls after the window's end | The advised date was the first one's. The restart applied that one, and gave no more advice | The advice covers the batch, and is repeated when letters are tried |
| Only texts, with `--kind` and `--duration` | The feed stopped, though no text has a duration | A text is no evidence about the name of a duration or an answer |

Three more were found by reading.

- One stray date among a topic's latest calls decided where the window was to be moved, and it cannot move back. The advised window now has at least half as many calls as any other.
- A feed that was killed within five seconds of leaving calls out never said so. It now says so at the first batch, and when it ends.
- `--skip-imported-times` left calls out for an import that had died before its first row. The release before had waited, and its test had gone without a successor.

## Waiting for an import

| Option | Why not, or why |
|---|---|
| The log skips only for a finished file | It is exact, but changes what a logged record means |
| The feed keeps a list of finished spans, and leaves calls out itself | The list goes stale when a file gives up its span |
| Look at the imports before every batch | A live feed would pay a request a batch, for times that no file has |
| **Send the batch as one that is to be refused. If it is, wait until those files are whole, and send it as one to skip** | Chosen. Only a batch that meets a file pays |

A second import that begins between the look and the write, and then dies, can still have one batch left out. Running it again brings those calls.

## The tests that had gone

Each was held against its successor. Those about indexes, polling and matched rows went with their mechanisms, and their harms have scenes. The test of forged marks asserts the same count as before.
The one about an importer that dies had been weakened, and now has three endings: the import is run again, its rows are given up, or the topic supplies them.

## What is left

- After 1,900 calls in seconds, a producer changed to milliseconds, and 460 calls were applied before the feed stopped. A shorter stretch would stop sound feeds by chance: with 2% of calls left open, about one stretch of 100 in 200,000 has over a tenth. An import takes those rows too.
- A first call of under 10,000 ms, with no other for ten seconds, is applied as seconds.
- A cold copy that is put back between two requests of the first round after an upgrade, and skipped history that no file has, are as [the earlier entry](feed-marks-with-their-calls.md) leaves them. Neither was tried.
