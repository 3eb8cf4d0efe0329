# What is served, and what was

## The problem

Three ordinary actions changed scores with no word. `up` on the same folder without `--programs` put the built-in model in the place of a promoted one, because an empty list of options differed from the last.
The guide's `shadow start --programs suspicion` and `promote` ended `fraud` in a cluster that ran both. And after a promotion, `verify --cutoff` scored a past cutoff with the new model. A release with a new
built-in model would also have begun to serve it unasked.

## The settings

`programs` and `model` each ask for something only when given and different from the settings before (`control/asked_programs.rs`). What is not asked for is taken from what is served.

| Option | Why it lost |
|---|---|
| `up` remembers its options in the folder | Does nothing for coordinators on machines of their own, nor for upgrades. |
| The coordinator fills the gaps, and logs the result | The fold takes any change of the written options for an order, so a restart would still end a trial. |
| Change the fold's rule for all records | Release 0.1.0's claims are valid only under its own rule, so its logs would read as another history. Its records are converted to a variant that keeps that rule. |

That release logged the digest of the model's *file*, and the programs carry that of the model's canonical text. The first version of the rule matched the two, and at an upgrade would have taken
a hand-formatted file for a new order. It now compares the resolved models.

A rebuild of the logs goes through a restore, which begins with the settings' programs and so dropped a promotion. It now logs the old configuration and the served programs first.

## Shadows

Refusing a list that lacks a served program would have broken the guide's own command, and a warning comes too late for a script. So the programs that are not named go on, after the named ones, and `--drop` ends one.

## The past

The control state keeps a period for each set of programs, with the last superstep and cutoff that it had (`control/past_programs.rs`), and gives them to whoever takes a hold. A restart with a new model and no write between
leaves one cutoff with two sets of scores. Taking either would be wrong for somebody, so the command asks for the superstep.

Models are kept in the state up to 256 KiB, about ten. Keeping them in the store has no such limit, but needs its own rules for collection, backups and restores. Beyond the limit the refusal names the model's digest.
A backup does not carry the periods, and a snapshot of release 0.1.0 tells only that the programs once changed. Cutoffs before either are refused, and `--rescore` is the way on.
