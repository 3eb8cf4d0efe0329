# One rule for phone numbers, and files as people save them

## The problems

With the region `DE`, a mobile that a switch wrote as 4915… became 494915…, and so did the id that Tidewater had just printed. A sample of every region's numbers showed the same in `ID`, `SE` and `XK`.
HTTP dropped a leading zero, commands ignored the cluster's region, fillers for withheld callers became subscribers, and a spreadsheet's dates landed in 1970. Of 46 small files in the forms that
switches, warehouses and spreadsheets write, 3 were read rightly or refused with their cause.

## Digits with two readings

Ids are printed as bare digits, and exports must keep that form. In a region, bare digits may also be a national number, so no rule on the text alone can read everything back.

| Option | Why not, or why |
|---|---|
| The national reading wins, as before | It misreads printed foreign numbers, and in four regions the region's own |
| The international reading wins | It misreads one valid ten-digit number in nine in `US` |
| Print a `+` where it is needed | JSON numbers and Parquet cannot have one |
| Infer a file's habit from its other rows | Rejected at first, and [added later](#a-files-convention). It would spare most users an option. But a feed has no other rows, a growing file could change its meaning, and a burst from one foreign range would be misread just when it matters |
| **Refuse ties, with one option to settle them, and ask the graph where there is one** | Nothing valid is misread |

The price is refusals. Of 2,000 random valid mobiles written as bare national digits, these were ambiguous: 227 in `US`, 247 in `IN`, 374 in `IT`, 376 in `BR`, 48 in `FR`, 19 in `ES` and none in `GB`.
In `DE` all of eleven digits were, since without their zero they have the shape of North American numbers.

The first rule let any valid reading beat one that only had a possible length. It took 33639981234 for a German fixed line, because the library does not know that French range. Now a national reading that
supposes a lost zero does not beat a foreign number of a mobile's length. One misreading remains: the printed id of an *invalid* foreign number, in a file, if it is a valid national one, as 2025550111 is in `US`.
Refusing those would refuse most of North America.

Programs send ids, and a synthetic id may look like a national number. Converting it would make a write depend on the region's tables, and refusing it always would stop the console from flagging what it shows.
So the gateway asks the graph about just those ids, and refuses one that is not there. That needs a parse, on a cluster with a region: see [its cost](#the-cost-to-writes).

## A file's convention

Refusing ties refused every ordinary file of an operator in `US`, `IN`, `IT` or `BR`, which 0.1.0 had promised to read as national, and would have sent a tenth of such a feed to dead letters after the upgrade.
So the first tie in a file now has the whole file read for clues. Files without ties pay nothing, and the order of rows cannot matter. The three objections above were met in turn.

- **A growing file.** A clue for one convention counts against the other, so growth can lead to a refusal but never to the other reading. An import's later passes keep what its first found, and half a last line is no clue.
- **A burst from one foreign range.** A file that writes foreign numbers bare has clear ones too, and is then of both kinds. An international file needs more clear numbers than ties, since all of a German file's own mobiles can be ties.
- **A feed** takes the national reading, as 0.1.0 did. Stopping at the first tie would let one caller stop the feed, and learning from earlier records would make a call depend on where the feed restarted. [It now sets ties aside](bugs/feed-reads-foreign-callers-as-national.md).
  But in `DE` that reading turns French mobiles into German fixed lines. One end of a call is the operator's own subscriber, so a bare 49… beside such a tie shows the switch's habit, and the record becomes a dead letter.

Two first attempts were too strict. Counting only national numbers that no export could hold found no clue in a file from area code 201, all of which has the length of Egyptian numbers; those then counted if they outnumbered the ties, and [now always do](bugs/ordinary-files-are-refused.md).
And a forged caller of ten digits is often valid abroad by chance, so one would have made any large American file mixed; a number with the length of a national one is no clue.
Testing on whole ranges also showed that "a valid number with the country's own code is international" misread Italian mobiles that begin with 390, so those are ties now.
A file in `US` with both 2125550111 and 12125550111 still needs the option, since it cannot be told from an export with lines added by hand.

## Numbers that are no Unix times

Refusing each row in the range of a spreadsheet's days would cut a hole in a graph that counts its times from 1. Judging a file by its first row failed too: a randomised test of imports, whose times are a counter, began a file in that range.
Days have a fraction or repeat, and a counter does neither, so that is the test. Other early times get a warning, because small times are documented and in use.
The same test now covers 260514, 202605, 2026134 and Julian days. Two forms landed in the future without even a warning, and are refused by the first row: 2605140815 (2052) and Diameter's seconds since 1900 (2096).
Days since 1970 still get only the warning, since 20000 is as likely the constant time of a made-up graph.

## Libraries

`encoding_rs_io` decodes by the byte-order mark or a named encoding, with no guessing. `jiff` reads the machine's zones, which are updated without a release of ours, where `chrono-tz` would compile them in.
Rust's `println!` panics on a closed pipe. Restoring `SIGPIPE` would kill an import in mid-flight and endanger every socket, so the binary uses `anstream`'s macros, which `clap` brings anyway.

## Speed

User CPU seconds of `import --dry-run` in the development profile on a busy machine, in three alternating runs.

| File | 0.1.0 | Now |
|---|---|---|
| 2,000,000 rows of ids | 0.42 to 0.64 | 0.41 to 0.56 |
| 1,000,000 with RFC 3339 times | 0.35 to 0.36 | 0.34 to 0.35 |
| 500,000 with local times | 0.30 to 0.32 | 0.26 to 0.29 |
| 200,000 of national numbers | 1.46 to 1.73 | 0.60 to 0.63 |
| 200,000 of bare international ones | 3.88 to 5.17 | 1.01 to 1.40 |

Local times were at first twice as slow as before, from copying each one and trying the patterns in a poor order.
Lines that are no rows are looked for only after a row has failed, so clean files do not pay for them.

Finding a file's convention costs more than reading it. `run` on 50,000 rows of bare American numbers took 0.79 to 1.13 s, against 0.35 to 0.40 s with `--if-ambiguous national`.

### The cost to writes

On a cluster with a region, every id of a text batch was parsed, to see whether a file would read it otherwise. An id that is the region's own code with a mobile's length after it now skips that.
Nanoseconds for one id, the best and worst of three alternating runs of 100,000. The machine had four times as many busy threads as cores, and with half that load a parse took 1,600 to 3,500.

| Id | Parsed | Now |
|---|---|---|
| Any, without a region | 20 to 72 | 21 to 32 |
| British, in `GB` | 4,850 to 11,497 | 151 to 896 |
| American, in `US` | 6,640 to 7,917 | 340 to 752 |
| German, in `DE` | 5,175 to 15,161 | 164 to 373 |
| French, in `GB` | 4,153 to 4,850 | 3,384 to 4,515 |
| Synthetic, of seven digits, in `GB` | 2,109 to 2,349 | 2,317 to 2,555 |

Foreign and synthetic ids still pay for the parse, since they are the ones that may be somebody's national number.
