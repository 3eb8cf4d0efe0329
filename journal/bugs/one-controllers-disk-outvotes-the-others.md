# A controller with an empty or old disk voted at once, and Kafka forgot its topics

## How it showed

`empty_controller_votes_at_once`. With a controller that had been down, the empty one made a majority that had never heard of the topics.

## Cause

`--new` gave a controller the disk id that it had at the founding, so Kafka took the empty disk for the old one. An old copy has that id too, so random ids alone would not have been a cure.

## Fix

A controller that waits to start answers on its own port how far its log reaches, behind the same TLS and login as Kafka. An empty disk founds a cluster only if every controller is there and none has known of an election.
Otherwise it gets a new identity, which votes once it has caught up. A formatted one starts when the other two have a leader and everything, or when it is one of the two that reach furthest.

If one stays away, the other two cannot tell by themselves whether it is lost or is the only one that remembers. So each broker notes on its disk how far it has seen the controllers' log committed, and tells the controllers that wait.
They go on after 30 s only if one of them reaches that far. See `crates/io/kafka/src/keeper/controller.rs`.

## Test

The three tests `disks::*_disk_erases_nothing` in `faults` take every controller through this. The one for an old disk ends by keeping the sound controller away for longer than the others would wait for a lost one.

## Cost

Founding needs all the controllers, where a majority used to do. After a full stop that loses one, Kafka is back 30 s later, and only once the brokers' commands run.
The same wait follows when a controller restarts while another is down. A broker syncs one small file whenever the controllers decide something.
