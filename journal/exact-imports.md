# Comparing imported rows exactly

What this says about other options and corrected records is superseded by [refusing imports](refusing-imports.md).

## The problem

Samples, runs, stretches and extremes each caught one more way for two files to overlap, and each left a narrower one. [Three rows from the middle of a file](bugs/rows-from-the-middle-count-twice.md) still counted twice with exit 0.
No threshold can be right, since one call exported twice and two calls in one second are the same bytes. So the importer now finds every equal row, and the user says what they are.

## The index

A row's key is its time and 96 bits of a hash of its ends. A plain 128-bit hash would have scattered an hour over the whole week's index. Only rows of one second can collide, so little is lost.

| How to cut it into objects | Why not, or why |
|---|---|
| In the order of the rows, as before | A file that is sorted by caller has the whole week in every object |
| Sorted as a whole | A first import would wait for an external sort of 120 GB |
| One object for each hour of each batch | 168 small objects for each batch of a week's file |
| **Runs of 2M rows, each sorted in memory and cut into 64 leaves** | An hour meets one or two leaves of each run, about 2% of the index |

A file that grows makes its last run again, so the number of runs follows its rows and not its versions. Ids have a tree of their own. They are not ordered by time, since a record that comes again with a corrected time is
still the same record. An id that is a number is its own key, so counters meet few leaves. Other ids meet all, and we know no way round that.

Rows that are left out are sent as calls from a number to itself. Closing their ids instead would have opened a gap for each, and a source may have 100,000.

## Two importers

An importer stores a run's index, logs a *claim* to its rows, and then sends them. The claim has no effect if any file has changed since the importer read the list. The three steps overlap, so the first rows wait only for the first run.
A row that another file has claimed and not applied is neither in nor out, and these were the ways to decide it.

| Option | Why not, or why |
|---|---|
| Count it as applied | If that import is abandoned, `--same-calls` loses the row |
| Go ahead after a silence | A paused importer wakes, and the row counts twice |
| Send it under the other file's id | Exact, but scattered rows pass that source's budget of gaps |
| **After a silence, close the other's ids** | The fold notes how many rows had come in time, and shifts the ids of the rest. The reference and the checker know closings already |

Only a source's owner may close its ids, so another token's stopped import is a refusal, if the two share a row. Taking turns whenever times meet was rejected: every killed import would have cost each later one the
whole silence. It is kept only for files of several runs, whose claims would otherwise have each other compared again and again.

Two mistakes were found on paper. A run that leaves out rows of an earlier file of the same command must not be claimed until those are applied, or a kill between the two loses them.
And an acknowledgement no longer shows that a row applied, so the importer reads the list once more. It does that before it ends the import, since the leader then answers nothing until it has planned the graph.

## What is not exact

- **Other options.** A line that is read as another call has another key. An index of lines cannot be ordered by time, so every import would read all of it. We keep 66 lines with what was read from them, and one that differs is a refusal.
- **Feeds and the API.** Their calls have no index, and the graph keeps no call's time, so nothing can say that a row is one of them. An index would put the store on the path of every write. Refusing a file whose times meet theirs would refuse every late file of another switch. [Most of this was mended later](bugs/imported-row-is-also-streamed.md).
- **Files of release 0.1.0** have 31 bits a row. Two files of 10M rows over one week would match in about 46,000 rows by chance. So a match is a refusal, and importing the old file again makes an exact index.
- **An index that was lost and made again** cannot know which rows were left out, so it has them all. That matters only to a call that a later file repeats, and `--same-calls` is then refused.

## Cost

Three files went into two workers with `--bulk`, three times with each binary in turn: 10M rows in random order over a week, 10M others over the same week, and 60,000 of one hour.
This build had the development profile, and both ran on three cores of a machine with a load of about 100, so the seconds are only a guide.

| | 0.1.0, seconds | Now | 0.1.0, importer's CPU | Now | 0.1.0, peak MB | Now |
|---|--:|--:|--:|--:|--:|--:|
| The first file | 22.6, 8.9, 9.1 | 18.8, 13.0, 19.6 | 6.6 to 8.1 | 7.1 to 8.4 | 221 | 536 |
| The second | 24.1, 20.5, 17.9 | 42.7, 34.3, 27.4 | 10.9 to 12.3 | 12.4 to 13.3 | 272 | 631 |
| The hour | 3.4, 4.0, 1.9 | 0.5, 0.6, 0.5 | 1.6 to 2.0 | 0.1 to 0.2 | 117 | 75 |

Without `--bulk`, in one run each, they took 18.5, 27.3 and 2.9 s before, and 20.1, 21.4 and 0.3 now. The indexes took 386 MB, where they took 77.
So large bulk imports end later. Five times the index is stored, and each claim waits until the leader has read the rows before it, which the command used not to wait for. We did not measure the two apart.
Nothing larger was run. Files of one command whose times meet are still sorted through temporary files before the first row is sent, unless `--anyway` is given.

The leader keeps a file's runs after they have left the window, at about 200 bytes each, and a token may have 250,000.

The gateway does not hash the rows itself. That would have put a put on the path of every batch, and it would stop only a writer who lies about its own rows, and who can expire any edge anyway.
