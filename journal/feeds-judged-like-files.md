# A feed judges records as an import judges rows

## The problem

A feed read each record by the rules for a row, but had none of the checks that an import makes of a whole file. With `--duration` misspelt, 200 missed calls counted as answered. With durations in
milliseconds, each call lasted 18 hours. A producer that gave Kafka its timestamp in seconds had its calls dated 1970, where they had no effect. A record whose time had another name than `time` was dated
by when it was sent. None of that was said, and none can be undone.

A file is judged at its end, before any row is sent. A topic has no end, and its first batch may be one record.

## The options

| Option | Why not, or why |
|---|---|
| Judge each record alone: one that lacks a named field is a dead letter | A text has no duration, and an import takes such rows. No record alone shows that 45,000 is milliseconds |
| Make letters of a batch that fails the survey | A feed tries its own letters again at once, and in other company they would pass. `--give-up-after` would also take them for junk |
| Survey the topic once, at the start | The topic is often empty then, and a producer may change its unit later |
| Give the verdict of a file on each batch, and stop | A restarted feed whose first record is a text would stop for good |
| **Survey each batch before it applies, with three verdicts: sound, wrong, or too few to say** | Chosen. In doubt the feed looks at other records of the topic, and then waits. Waiting loses nothing |

The survey is the import's own `Survey`, run over the last one or two stretches of 1,000 calls. Over all calls so far, a month of good ones would have hidden three days of milliseconds.
Letters pass through the same survey, since a wrong `--src` would otherwise be a way round it.

At first a refusal was final however few the calls. But three calls of under a second, just after a restart, look like a spreadsheet's fractions of a day. So under 100 calls are judged among their neighbours.

One doubt ends by itself. An import takes a file with one call of 3,600 s, and a feed cannot wait for ever on that, so it waits for ten seconds, once. A call of over 18 hours among mostly long ones waits without limit.

## Kafka's timestamp

The first plan was to require a time's field, or `--kafka-time`. That breaks every feed whose records have no time at all, for which the timestamp is the best there is. The harm is only where a record has a time that goes unread.
So the feed looks for one: a member whose name suggests a time and which has six digits, a text that parses as a time, or a number within a year before the timestamp. It stops if no record can be dated, and in a mixed topic makes a letter.
A ten-digit id can pass for such a number. That costs one option, and a wrong guess the other way costs every call's time.

A timestamp in seconds could have been a dead letter, but no option would then have recovered it. No count is a time after 1980 in two of the four usual units, so the feed reads it in the one that fits.

## Old calls

A backlog's oldest calls have left the window, and leaving them out is right. But a topic of last March, fed to a new cluster, would be left out whole, with its ids used. An import with no other rows fails.
The feed's equivalent is to wait while even the topic's latest calls are old, and to print the `advance` that lets them in.

## Several calls in one record

A call's id was its offset, so a second call in a record had none. Giving up the whole record for one bad row would lose the good ones for ever, since no mapping reads a withheld number.
Each row now has the id `offset * 2^20 + row` in the source `:rows`, and the record's own id is used once all its rows are good. The unused ids between records are closed in the same log record, so they leave no gaps.
How a record divides into rows depends only on its bytes, so two mappings agree on the ids. A topic without such records never makes that source.

## What is left

A field that a producer renames is not noticed once any record has had it, as in a file. A topic that begins with one call a minute, in milliseconds, has its first calls of under 66 s applied as seconds. [A later trial](feeds-on-trial.md) has lowered that to 10 s.
