# A ring that an analyst can use

The console drew at most 120 members as SVG, scaled to fit, so a large ring was dust. It showed bare ids, took a flag without asking why, and could export nothing.

## The drawing

| Library | |
|---|---|
| Sigma | It is made for far larger graphs, but needs WebGL, which virtual desktops and the tests' browser may lack |
| force-graph | It has 15 dependencies of its own, and leaves more of the painting to us |
| **Cytoscape.js** | A plain canvas, no dependencies, and arrows, labels, zoom and picking built in |

Only the last was built. With the library for phone numbers it took the bundle from 125 to 700 KB. d3-force stays for the layout, since it can hold everyone still while newcomers find a place.

The library alone did not make a large ring legible. These did, and each came from looking at a screenshot:

- **Not every line is drawn.** Each member's busiest pair comes first, then each one's second, up to 1,500, and the caption says so. Taking the 1,500 busiest of all would leave quiet members with no line.
  The selected subscriber always has all of its own.
- **A line to a hub pulls little.** With the layout's default strengths, a ring around one organiser was an even disc.
- **What matters keeps its size.** From afar no text is drawn, except for the selected subscriber and those with far more contacts than the rest.
- **Both directions of a pair are one line** with an arrow at either end, which halves the lines of a ring whose members call each other back.

The processor time of the page's main thread, in headless Chromium without a GPU, on a machine with a load average over 100. Each figure includes half a second of waiting, and an idle page takes about 80 ms a second:

| Ring | Opening it | Selecting a member | Dragging, for each step | Exporting evidence, by the clock |
|---|--:|--:|--:|--:|
| 13 members | 0.37 s | | | 0.03 s |
| 500 members and 3,423 edges | 0.81 s | 0.17 s | 11 ms | 1.8 s, 1.1 MB |
| 500 members and 30,559 edges | 1.39 s | 0.24 s | 24 ms | 7.2 s, 3.0 MB |

Fetching so large a ring every second would be most of the page's work, so a slow answer is followed by a longer pause.

## Whose rules read a number

Reading is where two libraries could disagree, and then a search would find another subscriber than the import had made. So **the gateway reads** what is typed, with the importer's own code.
**The console only writes,** since asking the gateway for every number in every list would show bare ids first. It uses a national form only if that reads back as the same id, and a test has
the gateway read what the console writes for every region. The first version went by a number's country, and so showed Guernsey's mobiles in full among British ones. It now goes by the calling code.

## Reasons

A reason is a parameter of the request and not a field of each update, so JSON, CSV and binary batches all take it unchanged. It stays out of the update log, where free text about people would be
in every backup for ever. The price is that only the audit log of the gateway that took it has it, so evidence cannot quote it.

It is repeated on each mark's line, so that searching the file for a number finds it. One line for each request would be smaller, but the token's allowance bounds the file either way.
JSON already keeps a line feed from ending a line. It leaves U+0085, U+2028 and the marks that reverse text as they are, so all of those are refused.

## Evidence

The console could have asked for the ring and then for 500 explanations, but those would come from 500 supersteps. So one request explains every member from one pin, four at a time. With `fraud` each
explanation walks the ring again, which is why the dense ring is slow. A ring that takes over 30 s is refused, and sharing those walks would be the remedy.

## Files that we did not design for

Four public data sets went in as they were, or with the option that the first error named. Six invented carriers' files did not go in at all. Each had quoted headers with spaces, semicolons, decimal commas,
five ways of writing a number and withheld callers, none of which mattered. What stopped them:

| | Now |
|---|---|
| `01/03/2026 09:30:00` and `20260301093000` | `--time-format`. Guessing was rejected, since the first is January or March |
| `09:30:00+00` and `09:30:00 UTC`, as databases write them, and times without seconds | Understood as they are |
| A first line of `sep=;` | Passed over |
| UTF-16 | Still refused, with the remedy |

From starting a cluster to `tidewater rings` showing the planted ring then took under two seconds, for 28,500 rows. The rest of the five minutes is for reading errors and adding options.

A list of fraud with a second column is still refused too, and now says why: in the real one that we tried, that column marks 136 of the 316 as honest.
