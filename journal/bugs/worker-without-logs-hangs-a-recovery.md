# A worker that reached no log hung any recovery in which it had to fall back

## How it showed

`worker_without_logs_hangs_a_recovery`: no update showed for 90 s, and nobody was left out.

## Cause

Before falling back to an older checkpoint, a worker asked the control log whether its epoch had ended, with no deadline. Only a leader's way to the logs is checked.

## Fix

It waits 5 s, and then falls back. The question only spares a false warning: a worker of an epoch that has ended can publish nothing, whatever it loads.

## Test

The simulator's `stranded-follower`, which fails without the deadline. The script exits 0.

## Cost

Such a worker adds 5 s to a recovery for each checkpoint that it cannot read.
