# The witnesses' new rules, tried by someone else

**Superseded by [without-witnesses](without-witnesses.md).**

[The rules](witnesses-that-cannot-know.md) make a coordinator wait where it used to guess. The risk of such a rule is that it waits for ever, so they were tried on real processes with default settings.
Each trial read back every acknowledged write after each step.

## What was tried

| Trial | Outcome |
|---|---|
| Each of one, two and three coordinators loses its disk: while the others run, at a full restart, and with a new address, twice | No operator was needed |
| The list goes through 1, 3, 5, 3, 2 and 1 coordinators, and one loses its disk after each change | No operator was needed |
| Under `up` and a stream of writes, two coordinators lose their disks 4, 2 and 1 s apart | It went on |
| `up` on other ports with one disk lost, then a rebuild, then a cold copy | It went on |
| A first start by hand, on a folder and on an S3 bucket, also with the bucket made late | It started, but see below |
| A return to a cold copy, a restore, two rebuilds, and a store that is gone for good | Each documented step and printed remedy worked |
| An upgrade from each of the three earlier builds, under `up`, and by hand with the standbys first | See below |

## What was found

**A store that came late had no mark.** A coordinator marks the store once, before it waits for that store. If the store was still starting then, and the coordinators crashed before anything else was saved, they waited for an operator for ever.
A coordinator now marks a new cluster's store again once it has seen it. Counting anchors as a trace would not do, since a first write may be acknowledged before there are any.

**A newcomer could stand in for a lost disk.** This was found by reading. A coordinator that had never voted did not wait for the others' memory. It synced the logs on trust, and until its enrolment was logged, it and the store passed for a majority of the two that had lost their disks.
A newcomer now waits like them.

**Two messages misled.** While coordinators waited for the store, a refused write said only that they were down. And at an upgrade from 0.1.0 or `f19da5bc`, a standby with an unchanged file waits for the coordinator that was active, and said that its settings differed. Both now name the other cause.

**Only part of a machine was left out for a slow link.** This is older than the new rules, whose further requests to the store shifted seed 16 of `slow-link` onto it. A worker timed only a peer that it waited for, or that a worker of its machine suspected, if it waited for that one.
So one whose route did not use the link never timed it, and stayed. A worker that finds a link to another machine slow, and is to give way, now asks the others of its machine once to time theirs.
Leaving them all out unasked would be wrong, since the fault may lie between just two processes. The test is unchanged.

## The tests that the rules changed

Each of these changes is forced, and none checks less otherwise. Most had a coordinator start while its store was out, and go on.
One looked needless: `a_lost_write_is_missed_though_the_store_goes_back_too...` no longer makes `anchors/` unreadable. With that put back it fails, since a rebuild leaves its word in that folder.
The simulator accepts a loss whenever most disks are empty, which includes every first start. So only the tests on real processes show that a first start needs no operator.

## What is left

A list that shrinks, and later takes back most of its old addresses with empty disks, needs `--accept-loss`, though they have voted on nothing since. The control log never forgets an enrolment.
