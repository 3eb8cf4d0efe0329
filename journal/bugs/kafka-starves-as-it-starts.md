# On a crowded machine, Kafka took three minutes to start

## How it showed

The fault tests start sixteen clusters at once on 32 cores. On a virtual machine whose host withheld about half of its CPU time, those took about 170 s to come up, and three tests gave up soon after 180 s.
With builds and other clusters running beside them, most of the tests gave up. A single cluster of the build from before the keeper was no quicker to start under such load.

## Cause

Starting a cluster takes sixteen runs of Java. By the threads' CPU times, about half of the work was compiling and the main threads' loading of classes. Each Java also sized its pools of threads for all 32 cores.

## What was tried

Every Java runs with only its quick compiler, with threads for four cores, and without verifying classes. With those options, given through the environment, the clusters came up in 75 to 100 s on the same machine. That is one run.

It is not a whole cure. That run was ended after eleven minutes, when eight of the 31 tests had passed and `brokers_and_a_controller_come_back_with_empty_or_old_disks` had failed. In two earlier runs on a
starved machine that test gave up waiting for 1,500 batches, which needs eight a second. Whether the later fixes have lowered that rate, or only the want of CPU, has not been measured.

## Test

The fault tests, unchanged. None shows this bug on a machine with CPU to spare.

## Cost

A broker has no optimising compiler, and what that costs at a high rate was not measured. The jars are trusted to hold sound classes.
