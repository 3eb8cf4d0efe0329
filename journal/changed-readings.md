# Knowing a file whose reading has changed

## The problem

A cluster knows a file by a hash of its good rows. Mending the reader changes which rows are good, and some weights. A file that was imported with `--rejects` would then be a new one: refused for its equal rows, or with `--anyway` counted twice.

## Options

| Option | Why not, or why |
|---|---|
| Never read a row differently | Ordinary files would stay refused for good |
| Refuse `--anyway` for a file that has all of another's sampled lines | A job that repeats an import would stop, and a small file may rightly be part of another |
| Go on reading such a file by the old rules | Its new rows would get the old mistakes |
| **Keep the old rules only to recognise a file** | An unchanged file ends as it did before, and no call is ever sent by the old rules |

## How it works

A file that has new rows, and also a sampled line of a known file, is read a second time under `Edition::Earlier`. If the cluster has that reading whole, nothing is left to do, and the rows that were bad then are reported again.
If it has a beginning of it, the file is compared like any other, but `--anyway` is refused. `--same-calls` takes today's reading and adds just the rows that the cluster lacks, after which the file is known by that reading.

A file that has merely grown is read the second time only under `--anyway`. If all that it has gained are rows that the old rules refuse, those may have been set aside and mended, so they go in only if no other file has them.

## The next change

Each release that reads rows differently adds an edition, and an import tries them in turn, the latest first. `Edition::Previous` has the rules from before [the silent misreadings](silent-misreadings.md) were mended.
Only what changes under the *same* options needs one. A new option, such as `--epoch local`, is another reading by the user's choice, which an import refuses for a file that it knows.
