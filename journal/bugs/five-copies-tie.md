# Five copies of a log could be left without a leader by the loss of one machine or zone

## How it showed

The rule's own test found it. In `? 12 12 111 111` nobody led until an operator forced it. And after a full stop, a start with a zone away could wait for that zone.

## Cause

Three things. Kafka [forgets who was eligible](kafka-elects-a-log-without-a-record.md). The last resort allowed for one absent replica only. And controllers that start again miss the dead brokers one at a time, so that only the last three
stay eligible though all five have everything. If two of those are in the absent zone, the third cannot show that its disk is not old.

## Fix

The holders break the tie. The last resort goes on without two of five if two holders are there. And keepers post which processes have ended: once too few are left to take a write, one of them takes all followers out of the
in-sync set in one step, in the leader's name, and Kafka keeps all five eligible (`keeper/full_stop.rs`). The order names the partition's version, so it is harmless if late.

## What else was tried

Counting all five as holders by those notes alone, with no order, was dropped on paper. A leader that is still alive can acknowledge a record at the moment that two laggards leave the set.

## Brokers that are stopped one at a time

Only the last three then have everything, and if two of those stayed away, the rest waited. Now a leader that is left with too few followers posts the epoch and offset of its last acknowledged record (`keeper/last_write.rs`).
A log that has that record is not old. The note is void once three are in sync again. `disks::brokers_that_were_stopped_one_at_a_time_start_without_the_zone_of_the_last_two` shows it on real brokers.

If only three were in sync and all end at once, no note is left. Two of them must then return: the third's disk looks just like an old one.

## Test

The rule's ranging test, and a unit test in `full_stop.rs`. By hand, five real brokers in three zones were killed with their controllers and started without a zone three times, and took writes after 43, 58 and 55 s on a crowded machine.

## Cost

One note for each broker that restarts before it is missed.
