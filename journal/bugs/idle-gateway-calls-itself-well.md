# An idle gateway called itself well on a full disk

## How it showed

It was found by reading, and then reproduced: with the local log's disk filled, a gateway that had tried no write went on saying `running`.

## Cause

A gateway learnt that a log takes no appends only from one that failed, and an idle cluster's logs must not grow.

## Fix

The local log's `check_appends` asks how much room its disk has, and if the answer is none, tries a scratch file. A worker that is asked for a second opinion makes that check too. Its trial
alone could fit in the log's last block, and the gateway or leader that asked would then take the blame.

## Test

`full_disks::an_idle_gateway_knows_when_the_logs_disk_is_full`, which fails with the fix undone.

## Cost

One more system call in each probe of the local log, and one more question to Kafka in each second opinion.
