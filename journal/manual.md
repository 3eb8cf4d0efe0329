# A manual that a newcomer can read

## The problem

The first manual retold every branch of the code, and grew to 75,000 words. It was then held to 33,000 by a check in `cargo xtask tidy`. That kept it short, and made it a riddle: each new fact squeezed another sentence, until a design review could not follow lines such as "With two leaps held, `rebuild` keeps the way back only from the first."
Its pages were also sorted by subject, so the first steps of an import stood beside the five signs of an edited file. Known issues filled half of the README.

## The options

| Option | Outcome |
|---|---|
| Keep the budget, and drop facts | Lost. The facts are promises and limits, and an audit reads them |
| Drop the budget, and lengthen the same pages | Lost. A newcomer would still meet the rare rules first |
| Sort pages by what the reader wants, and move the rare rules to a reference | Chosen. A task's page has the common way and links to its rules |

The model was timely dataflow's book: start, concepts, tasks, operating, reference and internals.

## The generated reference

Commands, settings, routes and metrics had no pages, since their descriptions were in `--help`, `/openapi.json` and `/metrics`. Tables written by hand would have gone stale within a day. So one test writes four pages from those sources, and otherwise fails if they differ. It takes about a second.

- A hidden command of the binary could have printed them, but would ship code that only we run.
- Metrics are taken from running processes, because most are registered anew at each scrape. So seven that appear only later, such as a feed's lag, are listed by hand.
- The first page of metrics showed that many descriptions leaned on the one before, as in "Its cutoff". Prometheus shows each alone, so they were wrong there too.

Nothing checks the sentences that are written by hand, except for the SQL, the rule, the program and the sizes, which tests read from their pages.

## The words

Older entries use the words on the left.

| Then | Now |
|---|---|
| seat | voter |
| witness | nothing: the voters keep the log itself |
| stand-in (of a worker) | replacement |
| meeting | consistency check |
| leap (of stream time; of a clock) | time jump; jump |
| leap (of superstep numbers; over cutoffs) | renumbering; skip |
| handover (of buckets; of a checkpoint's parts; of the list of coordinators) | sending buckets; redistribution; list change |
| hold | retention hold |
| term (of workers) | membership version |
| piece | nothing: a lost share is refilled from the store and a tail |

The code was renamed by a script, in one commit. Two words are only half gone. Inside the log, a *seat* is still a voter's fixed place, which is not the same as the process that holds it. And the type `Term` kept its name, since a script could not tell it from Raft's term and the coordinators'.

"Pin", a source's "hand-over", and "leap" in names that users or stored data have all stay. "Anchor" stays, because it is a folder in the store, and what it names is no longer a commit index.

## A newcomer's trial

A model that had read only the manual loaded a file of its own, screened a call, got a rule's alerts at a webhook, and deployed five coordinators with TLS on one machine. It finished all four.
Several things misled it, and each page now says what was missing: the rehearsal had no window or region, withheld callers are always bad rows, a file in Unix seconds counts as another zone, `--answered` reads no words, superstep numbers jump, and `curl` takes one gateway.
Three messages are still poor. `init` words its advice badly for `--settings-dir .`, the error for `999` suggests `--region none`, and `--dry-run` says that bad rows are left out where they would stop the import.
