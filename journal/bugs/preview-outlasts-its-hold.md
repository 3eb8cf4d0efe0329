# A trickling import kept a replica in its preview for minutes

## How it showed

At `61b3c2ee`, `storm-fields --seed 1` failed its check `collected`. For 90 s after the last fault nothing was logged, a base was not committed, and a worker was not taken back.

## Cause

The coordinator was at work throughout. The leader of replica 0 was previewing an import that had been declared and never ended, and the check's own writes, 11 s apart, brought it new rows: 247 in all, into a graph of 4 edges.
Such an import is waited for five minutes. So replica 0 ran no superstep, by which it would have committed its base. Replica 1 had one worker and so no preview, answered the check, and as the last replica in step was not resized.

The preview also took every graph for empty. It could hold one of up to 50,000 edges back for five minutes for a few rows, where the limit is 15 s.

## Fix

The preview compares the import with the graph, as a full run does.

## Test

`a_trickling_import_holds_results_back_for_minutes_only_if_it_outweighs_the_graph`.

## The simulator's check

That seed's import did outweigh its graph, so the fix does not change it. The cluster did what its manual says, and the check was wrong. A storm now ends its imports before the recovery is checked.
